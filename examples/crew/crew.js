// A line's open defects. Every read and write goes to the replica on this train, so a tunnel changes nothing here.

import { completed, contentOf, dangerOf, disputesOf, isDisputed, jsonOf, severityOf, tagsToSettle, valuesOf } from "./disputes.js";
import { call, DOUBT_MILLIS, evenIfPartial, parse, Refusal, send, watch } from "./replica.js";

const COLLECTION = "line-defects";
const MOST_SHOWN = 50;
const DANGEROUS = 4;
const POLL_MILLIS = 1000;
const PROBLEM_MILLIS = 5000;

const byId = (id) => document.getElementById(id);
const fromTemplate = (id) => byId(id).content.firstElementChild.cloneNode(true);
const form = byId("log");

const line = () => Number(byId("line").value);
const textOf = (value) => (typeof value === "string" ? value : jsonOf(value));
const nameOf = (record) => textOf(record.body.note ?? "A defect with no description");
const kmOf = (record) => `km ${textOf(record.body.km ?? "unknown")}`;
const labelOf = (severity) => [...form.severity.options].find(({ value }) => value === textOf(severity))?.text ?? textOf(severity);
const writerOf = (write) => write.tag.split(":")[0];
const timeOf = (write) =>
  new Date(write.written_at_millis).toLocaleString([], {
    day: "numeric",
    month: "short",
    hour: "numeric",
    minute: "2-digit",
  });

/** A defect is open if any crew says so, whichever value the record shows. */
const openDefects = (conditions) => ({
  collection: COLLECTION,
  selector: { line: line(), status: "open", ...conditions },
  conflicts: "any",
});

let stopWatching = () => {};
let newest;
/** Whether `newest` came over a connection that still seems to work. If not, it is shown, but not vouched for. */
let isFresh = false;
let isUnreachable = false;
/** What the last poll found. */
let polled;
let doubtTimer;
let dangerous = [];
/** The line that they were fetched for, unless a poll has failed since. */
let dangerousLine;
let disputed = [];
let problemUntil = 0;
/** Unknown until the replica has said. */
let isRestoring;

function watchLine() {
  newest = undefined;
  watchAfresh();
}

function watchAfresh() {
  stopWatching();
  doubtNewest();
  const show = (page) => {
    newest = page;
    isFresh = true;
    draw();
  };
  stopWatching = watch({ ...openDefects(), sort: [{ logged_at: "desc" }], limit: MOST_SHOWN }, show, doubtNewest);
}

function doubtNewest() {
  isFresh = false;
  draw();
  drawSync();
}

/** The list has the newest defects, and above them any other that is dangerous or disputed, however old. */
function draw() {
  const recent = newest?.records ?? [];
  const others = new Map([...dangerous, ...disputed].map((record) => [record.id, record]));
  recent.forEach((record) => others.delete(record.id));
  const listed = [...others.values(), ...recent].filter((record) => valuesOf(record, "line").includes(line()));

  redraw("defects", listed, defectCard);
  redraw("conflicts", disputed, (record) => disputesOf(record).map((writes) => conflictCard(record, writes)));
  byId("incomplete").hidden = !isRestoring;
  byId("note").textContent = isListWhole() && isRestoring === false ? noteBelow(listed) : "";
}

const isListWhole = () => isFresh && polled?.isRecent && dangerousLine === line();

function noteBelow(listed) {
  if (newest.bookmark) return `These are the newest ${MOST_SHOWN}, and all that are urgent or worse.`;
  return listed.length ? "" : "Nothing is open on this line.";
}

const drawn = new Map();

/** Drawing the same records again would take a button from under a finger. */
function redraw(id, records, cardsOf) {
  const content = records.map(contentOf).join();
  if (drawn.get(id) === content) return;
  drawn.set(id, content);
  byId(id).replaceChildren(...records.flatMap(cardsOf));
}

function defectCard(record) {
  const card = fromTemplate("defect");
  const [heading, detail, menu, fixed] = card.children;
  const origin = disputesOf(record).length ? "crews disagree, see above" : `${writerOf(record)}, ${timeOf(record)}`;
  card.dataset.severity = severityOf(record);
  heading.textContent = nameOf(record);
  detail.textContent = `${kmOf(record)} · ${origin}`;
  menu.append(...[...form.severity.options].map(({ text, value }) => new Option(text, value)));
  menu.value = severityOf(record);
  menu.onchange = async () => {
    if (!(await set(record, { severity: Number(menu.value) }))) menu.value = severityOf(record);
  };
  fixed.onclick = () => set(record, { status: "fixed" });
  return card;
}

function conflictCard(record, writes) {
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

/**
 * The crew's choice settles these fields, so the write names every concurrent value that the crew was shown. It is
 * conditional, since it would also replace a rating that has just arrived, and that nobody here has seen.
 */
function set(seen, fields) {
  return attempt(async () => {
    const answer = await send("GET", evenIfPartial(`records/${COLLECTION}/${encodeURIComponent(seen.id)}`));
    if (contentOf(parse(await answer.text())) !== contentOf(seen)) throw new Refusal("", 412);
    const chosen = completed(seen, fields);
    // With its line, a defect that the office deletes meanwhile still comes back on the list. But that would
    // settle a dispute about the line, which is a question of its own.
    const body = isDisputed(seen, "line") ? chosen : { line: seen.body.line, ...chosen };
    // A patch would otherwise remove a field whose chosen value is null.
    const nulls = Object.keys(body).filter((field) => body[field] === null);
    await save({
      op: "patch",
      id: seen.id,
      body,
      ...(nulls.length && { nulls }),
      resolves: tagsToSettle(seen, Object.keys(chosen)),
      // A proxy that compresses marks it as weak, and it would then match nothing.
      if_match: answer.headers.get("ETag").replace(/^W\//, ""),
    });
  });
}

const save = (write) => call("POST", evenIfPartial("batch"), [{ collection: COLLECTION, ...write }]);

/** Returns whether it is known to have been saved. */
async function attempt(saving) {
  try {
    await saving();
    byId("problem").hidden = true;
    refresh();
    return true;
  } catch (error) {
    Object.assign(byId("problem"), { hidden: false, textContent: explain(error) });
    problemUntil = Date.now() + PROBLEM_MILLIS;
    return false;
  }
}

function explain(error) {
  if (!(error instanceof Refusal)) return "That may not have been saved. Check it once the database answers.";
  // This does not say "not saved", since a browser may resend a write unseen, and the copy then fails its condition.
  if (error.status === 412) return "This defect has just changed. Look at it again.";
  return `That was not saved. ${error.message}`;
}

/** A poll may hang or be slow for 15 s and more, and what it found must not vouch for so long. */
function showSync(state, unsent, askedMillis) {
  if (askedMillis < polled?.askedMillis) return;
  const leftMillis = askedMillis + DOUBT_MILLIS - performance.now();
  polled = { state, unsent, askedMillis, isRecent: leftMillis > 0 };
  clearTimeout(doubtTimer);
  doubtTimer = setTimeout(() => {
    polled.isRecent = false;
    draw();
    drawSync();
  }, leftMillis);
  draw();
  drawSync();
}

function drawSync() {
  if (!polled) return;
  const { unsent } = polled;
  const state = polled.state === "current" && !isListWhole() ? "catching-up" : polled.state;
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

/** Follows a listing's `next`, or a query's `bookmark`, to the end. */
async function allPages(fetchPage) {
  const records = [];
  let place;
  do {
    const page = await fetchPage(place);
    records.push(...page.records);
    place = page.next ?? page.bookmark;
  } while (place);
  return records;
}

/** Whatever kept one call from the replica may have ended the live query too, without a sign. */
async function askStatus() {
  try {
    const status = await call("GET", "status");
    if (isUnreachable) watchAfresh();
    isUnreachable = false;
    return status;
  } catch (error) {
    isUnreachable = true;
    doubtNewest();
    throw error;
  }
}

async function refresh() {
  const askedMillis = performance.now();
  try {
    const status = await askStatus();
    // The list that is shown was made while it was restoring, and a new one may not be due yet.
    if (isRestoring && status.state !== "restoring") watchLine();
    isRestoring = status.state === "restoring";
    const conflicted = await allPages((after) =>
      call("GET", evenIfPartial("conflicts", { collection: COLLECTION, ...(after && { after }) })),
    );
    const query = openDefects({ severity: { $gte: DANGEROUS } });
    dangerous = await allPages((bookmark) => call("POST", evenIfPartial("query"), { ...query, bookmark }));
    dangerousLine = query.selector.line;
    disputed = conflicted.filter((record) => disputesOf(record).length).sort((a, b) => severityOf(b) - severityOf(a));
    showSync(status.state, status.unsent_writes, askedMillis);
    // The list now shows what was saved, so a complaint that there has been time to read is out of date.
    if (Date.now() > problemUntil) byId("problem").hidden = true;
  } catch {
    dangerousLine = undefined;
    showSync("unreachable", 0, askedMillis);
  }
}

async function poll() {
  await refresh();
  setTimeout(poll, POLL_MILLIS);
}

/** Random, so that crews who cannot reach each other never choose the same. */
const newId = () => [...crypto.getRandomValues(new Uint32Array(3))].map((part) => part.toString(36)).join("-");

const entered = () => ({
  line: line(),
  note: form.note.value,
  km: form.km.valueAsNumber,
  severity: Number(form.severity.value),
});

/**
 * The ids of the defects that may or may not have been saved, by what was entered. Pressing again for the same defect
 * cannot log it twice, and another defect never takes its id.
 */
const unconfirmed = new Map();

async function logOnce(key, defect) {
  if (!unconfirmed.has(key)) unconfirmed.set(key, newId());
  const id = unconfirmed.get(key);
  const open = { ...defect, status: "open" };
  try {
    await save({ op: "put", id, body: { ...open, logged_at: new Date().toISOString() }, if_none_match: "*" });
  } catch (error) {
    if (error.status !== 412) throw error;
    // An earlier press has made it. If it has since been fixed or rated anew, the crew is reporting it again.
    const { body } = await call("GET", evenIfPartial(`records/${COLLECTION}/${id}`)).catch(({ message }) => {
      throw new Error(message);
    });
    if (Object.keys(open).every((field) => body[field] === open[field])) return;
    unconfirmed.delete(key);
    await logOnce(key, defect);
  }
}

form.onsubmit = async (event) => {
  event.preventDefault();
  const defect = entered();
  const key = JSON.stringify(defect);
  if (await attempt(() => logOnce(key, defect))) {
    unconfirmed.delete(key);
    // The crew may have begun on the next defect meanwhile.
    if (JSON.stringify(entered()) === key) form.reset();
  }
};
byId("line").onchange = () => {
  watchLine();
  refresh();
};
watchLine();
poll();
