// A line's open defects. Every read and write goes to the replica on this train, so a tunnel changes nothing here.

import { call, watch } from "./replica.js";

const COLLECTION = "line-defects";
const MOST_SHOWN = 50;
const POLL_MILLIS = 1000;

const byId = (id) => document.getElementById(id);
const fromTemplate = (id) => byId(id).content.firstElementChild.cloneNode(true);
const form = byId("log");

let stopWatching = () => {};
let conflictsShown;

function watchLine() {
  stopWatching();
  const selector = { line: Number(byId("line").value), status: "open" };
  stopWatching = watch({ collection: COLLECTION, selector, sort: [{ logged_at: "desc" }], limit: MOST_SHOWN }, showDefects);
}

function showDefects({ records, bookmark }) {
  byId("defects").replaceChildren(...records.map(defectCard));
  byId("note").textContent = bookmark ? `These are the newest ${MOST_SHOWN}.` : records.length ? "" : "Nothing is open on this line.";
}

function defectCard(record) {
  const { note, km, severity } = record.body;
  const card = fromTemplate("defect");
  const [heading, detail, menu, fixed] = card.children;
  const time = new Date(record.written_at_millis).toLocaleTimeString([], { timeStyle: "short" });
  card.dataset.severity = severity;
  heading.textContent = note;
  detail.textContent = `km ${km} · ${record.tag.split(":")[0]} at ${time}`;
  menu.append(...[...form.severity.options].map(({ text, value }) => new Option(text, value)));
  menu.value = severity;
  menu.onchange = () => set(record, "severity", Number(menu.value));
  fixed.onclick = () => set(record, "status", "fixed");
  return card;
}

/** The crew's choice settles the field, so the write names every concurrent value that the record held. */
function set(record, field, value) {
  const resolves = (record.conflicts[field] ?? []).map((conflict) => conflict.tag);
  return save({ op: "patch", id: record.id, body: { [field]: value }, resolves });
}

async function save(write) {
  try {
    await call("POST", "batch", [{ collection: COLLECTION, ...write }]);
    byId("problem").hidden = true;
    return true;
  } catch (error) {
    Object.assign(byId("problem"), { hidden: false, textContent: `That may not have been saved. ${error.message}` });
    return false;
  }
}

function showConflicts(records) {
  // Drawing them again would take a button from under a finger.
  if (JSON.stringify(records) === conflictsShown) return;
  conflictsShown = JSON.stringify(records);
  const cards = records.flatMap((record) =>
    Object.entries(record.conflicts).flatMap(([field, others]) => {
      const values = new Set([record.body[field], ...others.map((other) => other.value)]);
      return values.size > 1 ? [conflictCard(record, field, [...values].sort())] : [];
    }),
  );
  byId("conflicts").replaceChildren(...cards);
}

function conflictCard(record, field, values) {
  const card = fromTemplate("conflict");
  const [heading, detail, choices] = card.children;
  heading.textContent = record.body.note;
  detail.textContent = `Crews out of touch with each other set different values. Which ${field} is right?`;
  for (const value of values) {
    const button = Object.assign(document.createElement("button"), { textContent: value });
    button.onclick = () => set(record, field, value);
    choices.append(button);
  }
  return card;
}

function showSync(state, unsent) {
  const words = {
    current: "Up to date",
    "catching-up": "Catching up",
    restoring: "Fetching everything",
    offline: "No signal. Carry on as usual",
    unreachable: "This train's database does not answer",
  };
  byId("sync").dataset.state = state;
  byId("sync").textContent = words[state] + (unsent ? ` · ${unsent} to send` : "");
}

async function poll() {
  try {
    const status = await call("GET", "status");
    showSync(status.state, status.unsent_writes);
    showConflicts((await call("GET", `conflicts?collection=${COLLECTION}`)).records);
  } catch {
    showSync("unreachable");
  }
  setTimeout(poll, POLL_MILLIS);
}

/** Random, so that crews who cannot reach each other never choose the same. */
const newId = () => [...crypto.getRandomValues(new Uint32Array(3))].map((part) => part.toString(36)).join("-");

// The id is chosen beforehand, so pressing again after a lost answer cannot log the defect twice.
let nextId = newId();
form.onsubmit = async (event) => {
  event.preventDefault();
  const body = {
    line: Number(byId("line").value),
    status: "open",
    logged_at: new Date().toISOString(),
    note: form.note.value,
    km: form.km.valueAsNumber,
    severity: Number(form.severity.value),
  };
  if (await save({ op: "put", id: nextId, body })) {
    nextId = newId();
    form.reset();
  }
};
byId("line").onchange = watchLine;
watchLine();
poll();
