// A line's open defects. Every read and write goes to the replica on this train, so a tunnel changes nothing here.

import { byId, COLLECTION, DANGEROUS, drawCards, entered, form, idPrefix, line, MOST_SHOWN, newId, noteBelow } from "./cards.js";
import { completed, contentOf, disputesOf, isDisputed, severityOf, tagsToSettle } from "./disputes.js";
import { fieldFor } from "./photos.js";
import { call, DOUBT_MILLIS, evenIfPartial, Refusal, send, ticketUrl, watch } from "./replica.js";
import { demandSignIn, showUser } from "./session.js";

const POLL_MILLIS = 1000;
const PROBLEM_MILLIS = 5000;

const idsOnLine = () => ({ _id: { $gte: `${idPrefix(line())}.`, $lt: `${idPrefix(line())}/` } });
const pathOf = (id) => `records/${COLLECTION}/${encodeURIComponent(id)}`;
/**
 * A defect is open if any crew says so, whichever value the record shows. A scoped train is asked for the line's ids, and
 * refuses if it lacks them. With within=scope it would answer that nothing is open.
 */
const openDefects = (conditions) => ({
  collection: COLLECTION,
  selector: { line: line(), status: "open", ...conditions, ...(isScoped && idsOnLine()) },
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
let isScoped = false;
let user;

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

function draw() {
  const listed = drawCards({ recent: newest?.records ?? [], dangerous, disputed }, actions);
  byId("incomplete").hidden = !isRestoring;
  byId("note").textContent = isListWhole() && isRestoring === false ? noteBelow(newest, listed) : "";
}

const isListWhole = () => isFresh && polled?.isRecent && dangerousLine === line();

const actions = {
  set,
  // A counter needs no condition: the bolts that other crews use meanwhile count too.
  useBolt: ({ id }) => attempt(() => save({ op: "update", id, body: { $inc: { bolts_used: 1 } } })),
  urlOfPhoto: (id, field) => ticketUrl(evenIfPartial(`${pathOf(id)}/files/${encodeURIComponent(field)}`)),
};

const savePhoto = (path, photo) => call("PUT", `${path}/files/${fieldFor(photo)}`, photo);

/**
 * The crew's choice settles these fields, so the write names every concurrent value that the crew was shown. It is
 * conditional, since it would also replace a rating that has just arrived, and that nobody here has seen.
 */
function set(seen, fields) {
  return attempt(async () => {
    const answer = await send("GET", evenIfPartial(pathOf(seen.id)));
    if (contentOf(await answer.json()) !== contentOf(seen)) throw new Refusal("", 412);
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
async function attempt(saving, what = "That") {
  try {
    await saving();
    byId("problem").hidden = true;
    refresh();
    return true;
  } catch (error) {
    Object.assign(byId("problem"), { hidden: false, textContent: explain(error, what) });
    problemUntil = Date.now() + PROBLEM_MILLIS;
    return false;
  }
}

function explain(error, what) {
  if (!(error instanceof Refusal)) return `${what} may not have been saved. Check it once the database answers.`;
  // This does not say "not saved", since a browser may resend a write unseen, and the copy then fails its condition.
  if (error.status === 412) return "This defect has just changed. Look at it again.";
  return `${what} was not saved. ${error.message}`;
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
    refused: "Not signed in",
    elsewhere: "This train does not hold this line. You can still log a defect",
    busy: "This train's database cannot answer yet",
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
    const status = await call("GET", "me");
    if (isUnreachable) watchAfresh();
    isUnreachable = false;
    return status;
  } catch (error) {
    isUnreachable = true;
    doubtNewest();
    throw error;
  }
}

/** The number counts everybody's writes, so only a token that may read everything is told it. */
async function unsentIn(me) {
  if (!me.has_unsent) return 0;
  if (!me.read.includes("*")) return "changes";
  const status = await call("GET", "status");
  return status.unsent_writes + status.unsent_files;
}

async function refresh() {
  const askedMillis = performance.now();
  try {
    const status = await askStatus();
    // The list that is shown was made while it was restoring, and a new one may not be due yet.
    if (isRestoring && status.state !== "restoring") watchLine();
    isRestoring = status.state === "restoring";
    user = status.user ?? undefined;
    const wasScoped = isScoped;
    isScoped = !status.scope.some((range) => range === "*" || range === COLLECTION);
    if (isScoped !== wasScoped) watchLine();
    const conflicted = await allPages((after) =>
      call("GET", evenIfPartial("conflicts", { collection: COLLECTION, within: "scope", ...(after && { after }) })),
    );
    const query = openDefects({ severity: { $gte: DANGEROUS } });
    dangerous = await allPages((bookmark) => call("POST", evenIfPartial("query"), { ...query, bookmark }));
    dangerousLine = query.selector.line;
    disputed = conflicted.filter((record) => disputesOf(record).length).sort((a, b) => severityOf(b) - severityOf(a));
    showUser(user);
    showSync(status.state, await unsentIn(status), askedMillis);
    // The list now shows what was saved, so a complaint that there has been time to read is out of date.
    if (Date.now() > problemUntil) byId("problem").hidden = true;
  } catch ({ status }) {
    dangerousLine = undefined;
    if (status === 401) demandSignIn("Sign in");
    if (status === 403) demandSignIn(`${user ?? "This token"} may not see the defects. Sign in as somebody who may`);
    showSync({ 401: "refused", 403: "refused", 421: "elsewhere", 503: "busy" }[status] ?? "unreachable", 0, askedMillis);
  }
}

async function poll() {
  await refresh();
  setTimeout(poll, POLL_MILLIS);
}

/**
 * The ids of the defects that may or may not have been saved, by what was entered. Pressing again for the same defect
 * cannot log it twice, and another defect never takes its id.
 */
const unconfirmed = new Map();

async function logOnce(key, defect) {
  if (!unconfirmed.has(key)) unconfirmed.set(key, `${idPrefix(defect.line)}.${newId()}`);
  const id = unconfirmed.get(key);
  const open = { ...defect, status: "open" };
  const put = { op: "put", id, body: { ...open, logged_at: new Date().toISOString(), logged_by: user } };
  try {
    await save({ ...put, if_none_match: "*" });
  } catch (error) {
    // A train cannot check a condition on a line that it does not hold.
    if (error.status === 421) return save(put);
    if (error.status !== 412) throw error;
    // An earlier press has made it. If it has since been fixed or rated anew, the crew is reporting it again.
    const { body } = await call("GET", evenIfPartial(pathOf(id))).catch(({ message }) => {
      throw new Error(message);
    });
    if (Object.keys(open).every((field) => body[field] === open[field])) return;
    unconfirmed.delete(key);
    await logOnce(key, defect);
  }
}

async function logEntered(event) {
  event.preventDefault();
  const defect = entered();
  const key = JSON.stringify(defect);
  const [photo] = form.photo.files;
  // The defect goes first, so that other crews are warned even if its photo cannot be saved.
  const isLogged = await attempt(() => logOnce(key, defect));
  if (isLogged && (!photo || (await attempt(() => savePhoto(pathOf(unconfirmed.get(key)), photo), "The photo")))) {
    unconfirmed.delete(key);
    // The crew may have begun on the next defect meanwhile.
    if (JSON.stringify(entered()) === key) form.reset();
  }
}

export function startOnTrain() {
  form.onsubmit = logEntered;
  byId("line").onchange = () => {
    watchLine();
    refresh();
  };
  watchLine();
  poll();
}
