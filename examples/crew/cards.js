// The form and the cards, which are the same whether the page calls a replica or keeps a copy of its own.

import { contentOf, dangerOf, disputesOf, jsonOf, severityOf, valuesOf } from "./disputes.js";
import { photosOf } from "./photos.js";

export const COLLECTION = "line-defects";
export const MOST_SHOWN = 50;
export const DANGEROUS = 4;

export const byId = (id) => document.getElementById(id);
export const fromTemplate = (id) => byId(id).content.firstElementChild.cloneNode(true);
export const form = byId("log");

export const line = () => Number(byId("line").value);
/** A defect's id starts with its line, so that a train can be given a scope of some lines. */
export const idPrefix = (number) => `L${String(number).padStart(3, "0")}`;

/** Random, so that crews who cannot reach each other never choose the same. */
export const newId = () => [...crypto.getRandomValues(new Uint32Array(3))].map((part) => part.toString(36)).join("-");

export const entered = () => ({
  line: line(),
  note: form.note.value,
  km: form.km.valueAsNumber,
  severity: Number(form.severity.value),
});

export const textOf = (value) => (typeof value === "string" ? value : jsonOf(value));
export const nameOf = (record) => textOf(record.body.note ?? "A defect with no description");
const kmOf = (record) => `km ${textOf(record.body.km ?? "unknown")}`;
const labelOf = (severity) => [...form.severity.options].find(({ value }) => value === textOf(severity))?.text ?? textOf(severity);
const writerOf = (write) => write.written_by ?? (write.tag.split(":")[0] || "this tablet");
const timeOf = (write) =>
  new Date(write.written_at_millis).toLocaleString([], {
    day: "numeric",
    month: "short",
    hour: "numeric",
    minute: "2-digit",
  });

/** The list has the newest defects, and above them any other that is dangerous or disputed, however old. */
export function drawCards({ recent, dangerous, disputed }, actions) {
  const others = new Map([...dangerous, ...disputed].map((record) => [record.id, record]));
  recent.forEach((record) => others.delete(record.id));
  const listed = [...others.values(), ...recent].filter((record) => valuesOf(record, "line").includes(line()));

  redraw("defects", listed, (record) => defectCard(record, actions));
  redraw("conflicts", disputed, (record) => disputesOf(record).map((writes) => conflictCard(record, writes, actions)));
  return listed;
}

export function noteBelow(newest, listed) {
  if (newest.bookmark) return `These are the newest ${MOST_SHOWN}, and all that are urgent or worse.`;
  return listed.length ? "" : "Nothing is open on this line.";
}

const drawn = new Map();

/** Drawing the same records again would take a button from under a finger. */
function redraw(id, records, cardsOf) {
  const content = records.map((record) => contentOf(record) + record.pending).join();
  if (drawn.get(id) === content) return;
  drawn.set(id, content);
  byId(id).replaceChildren(...records.flatMap(cardsOf));
}

/** The replica vouches for `written_by`, which is the latest writer. The first one is kept in a field of this page's own. */
function historyOf(record) {
  const logger = record.body.logged_by;
  if (logger === undefined) return writerOf(record);
  return `logged by ${textOf(logger)}` + (logger === record.written_by ? "" : ` · changed by ${writerOf(record)}`);
}

function defectCard(record, { set, useBolt, urlOfPhoto }) {
  const card = fromTemplate("defect");
  const [heading, detail, menu, fixed, bolts, photos] = card.children;
  const origin = disputesOf(record).length ? "crews disagree, see above" : `${historyOf(record)}, ${timeOf(record)}`;
  card.dataset.severity = severityOf(record);
  heading.textContent = nameOf(record);
  detail.textContent = `${kmOf(record)} · ${origin}` + (record.pending ? " · not yet sent" : "");
  menu.append(...[...form.severity.options].map(({ text, value }) => new Option(text, value)));
  menu.value = severityOf(record);
  menu.onchange = async () => {
    if (!(await set(record, { severity: Number(menu.value) }))) menu.value = severityOf(record);
  };
  photos.append(...photosOf(record, urlOfPhoto));
  fixed.onclick = () => set(record, { status: "fixed" });
  bolts.textContent = `Use a bolt (${textOf(record.body.bolts_used ?? 0)} so far)`;
  bolts.onclick = () => useBolt(record);
  return card;
}

function conflictCard(record, writes, { set }) {
  const card = fromTemplate("conflict");
  const [heading, detail, choices] = card.children;
  const about = writes.some(({ fields }) => fields.status === "fixed") ? "" : Object.keys(writes[0].fields)[0];
  const isFixed = valuesOf(record, "status").every((status) => status === "fixed");
  const aside = isFixed && about === "severity" ? "It is marked fixed, and a rating opens it again. " : "";
  heading.textContent = nameOf(record);
  detail.textContent = `Line ${textOf(record.body.line ?? "unknown")}, ${kmOf(record)}. Crews out of touch with each other disagree. ${aside}Which ${about} is right?`;
  for (const write of writes) {
    const button = fromTemplate("choice");
    const [what, when] = button.children;
    button.dataset.severity = dangerOf(record, write);
    what.textContent = `${writerOf(write)} ${inWords(record, write.fields)}`;
    when.textContent = timeOf(write);
    button.onclick = () => set(record, write.fields);
    choices.append(button);
  }
  return card;
}

function inWords(record, fields) {
  if (fields.status === "fixed") return "marked it fixed";
  if ("severity" in fields) return `rated it ${labelOf(fields.severity)}`;
  if (fields.status === "open") return `kept it open, at ${labelOf(severityOf(record))}`;
  const [[field, value]] = Object.entries(fields);
  return `set its ${field} to ${jsonOf(value)}`;
}
