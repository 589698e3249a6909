// The page on a tablet that leaves its train. It reads and writes only its own copy, which syncs whenever it can.

import { byId, COLLECTION, DANGEROUS, drawCards, entered, form, fromTemplate, idPrefix, line, MOST_SHOWN, nameOf, newId, noteBelow, textOf } from "./cards.js";
import { completed, disputesOf, isDisputed, severityOf } from "./disputes.js";
import { fieldFor } from "./photos.js";
import { offline, ownToken, url } from "./replica.js";
import { demandSignIn, showUser } from "./session.js";

/** Before the first sync the crew can still log defects, and the page says that its list is incomplete. */
const AS_HELD = { within: "scope", allowPartial: true };
const WORDS = {
  current: "Up to date",
  "catching-up": "Catching up",
  offline: "The train has no signal. Carry on as usual",
  disconnected: "No signal. Carry on as usual",
};

let tablet;
let defects;
let drawnSetAside;
let drawing = Promise.resolve();

const actions = {
  // With its line, a defect that the office deletes meanwhile still comes back on the list.
  set: (seen, fields) =>
    attempt(() => defects.resolveAll(seen, { ...(!isDisputed(seen, "line") && { line: seen.body.line }), ...completed(seen, fields) })),
  useBolt: ({ id }) => attempt(() => defects.apply(id, { $inc: { bolts_used: 1 } })),
  // A browser goes by an image's bytes. With its own type, an uploaded SVG could run as a page of this origin.
  urlOfPhoto: async (id, field) => URL.createObjectURL(new Blob([await defects.file(id, field).get()], { type: "image/jpeg" })),
};

/** One at a time, so that an older list is never drawn over a newer one. */
const redraw = () => (drawing = drawing.then(draw).catch(({ message }) => complain(message)));

async function draw() {
  const status = await tablet.status();
  const open = (more) => ({ selector: { line: line(), status: "open", ...more }, conflicts: "any" });
  const newest = await defects.query({ ...open(), sort: [{ logged_at: "desc" }], limit: MOST_SHOWN }, AS_HELD);
  const dangerous = await defects.query({ ...open({ severity: { $gte: DANGEROUS } }), limit: 10_000 }, AS_HELD);
  const all = await Array.fromAsync(defects.scan(AS_HELD));
  const disputed = all.filter((record) => disputesOf(record).length).sort((a, b) => severityOf(b) - severityOf(a));
  // This is refused unless the copy has the line.
  const isWhole = await defects.get(`${idPrefix(line())}.`).then(() => true, () => false);

  const listed = drawCards({ recent: newest.records, dangerous: dangerous.records, disputed }, actions);
  drawSetAside(await tablet.setAside(), all);
  byId("incomplete").hidden = isWhole;
  byId("note").textContent = isWhole ? `${noteBelow(newest, listed)} ${ageOf(status)}` : "";
  drawStatus(status);
}

const ageOf = ({ state, syncedAtMillis }) =>
  state === "disconnected" ? `This list is from ${new Date(syncedAtMillis).toLocaleString()}.` : "";

function drawStatus({ user, state, pending, trouble }) {
  byId("sync").dataset.state = state;
  byId("sync").textContent = (trouble?.name === "NotStored" ? trouble.message : WORDS[state]) + (pending ? ` · ${pending} to send` : "");
  byId("resync").hidden = !trouble?.message.includes("behind that checkpoint");
  if (trouble?.status === 401) demandSignIn("Sign in");
  else if (trouble?.status === 403) demandSignIn(`${user ?? "This token"} may not see the defects. Sign in as somebody who may`);
  else showUser(user);
}

function drawSetAside(edits, records) {
  const content = edits.map(({ sequence }) => sequence).join();
  if (drawnSetAside === content) return;
  drawnSetAside = content;
  byId("set-aside").replaceChildren(...edits.map((edit) => setAsideCard(edit, records.find(({ id }) => id === edit.id))));
}

function setAsideCard(edit, record) {
  const card = fromTemplate("conflict");
  const [heading, detail, choices] = card.children;
  const inWords = ({ field, mine, theirs }) =>
    `You set its ${field} to ${textOf(mine)}, but it is now ${theirs.map(textOf).join(" or ") || "gone"}.`;
  heading.textContent = nameOf(record ?? { body: { note: edit.changes.find(({ field }) => field === "note")?.value } });
  detail.textContent = edit.clashes.map(inWords).join(" ") || `Your change was refused. ${edit.message}`;
  const choice = (text, choose) => {
    const button = fromTemplate("choice");
    button.firstChild.textContent = text;
    button.onclick = () => attempt(choose);
    return button;
  };
  choices.append(choice("Save my change", () => tablet.retry(edit)), choice("Drop my change", () => tablet.discard(edit)));
  return card;
}

async function attempt(saving, what = "That") {
  try {
    await saving();
    byId("problem").hidden = true;
    return true;
  } catch ({ message }) {
    complain(`${what} was not saved. ${message}`);
    return false;
  }
}

const complain = (textContent) => Object.assign(byId("problem"), { hidden: false, textContent });

/** The id of a defect whose photo could not be saved, by what was entered, so that another press does not log it twice. */
const logged = new Map();

async function logEntered() {
  const defect = entered();
  const key = JSON.stringify(defect);
  const [photo] = form.photo.files;
  const id = logged.get(key) ?? `${idPrefix(defect.line)}.${newId()}`;
  const put = async () =>
    defects.put(id, { ...defect, status: "open", logged_at: new Date().toISOString(), logged_by: (await tablet.status()).user });
  if (!logged.has(key) && !(await attempt(put))) return;
  logged.set(key, id);
  if (photo && !(await attempt(() => defects.file(id, fieldFor(photo)).put(photo), "The photo"))) return;
  logged.delete(key);
  if (JSON.stringify(entered()) === key) form.reset();
}

export async function startOnTablet() {
  const button = Object.assign(form.querySelector("button"), { disabled: true });
  byId("incomplete").textContent = "This list is incomplete. The tablet does not have this line's earlier defects.";
  try {
    const { Tideline } = await import("./client/tideline-client.js");
    tablet = await new Tideline({ url, token: ownToken }).offline(offline);
  } catch ({ message }) {
    return complain(`This tablet cannot keep defects. ${message}`);
  }
  // Browsers allow this only over HTTPS, or from localhost.
  navigator.serviceWorker?.register("keep-page.js").then(({ active }) => active?.postMessage("renew"), () => {});
  defects = tablet.collection(COLLECTION);
  byId("line").onchange = redraw;
  byId("resync").onclick = () => attempt(() => tablet.resync());
  button.disabled = false;
  form.onsubmit = (event) => {
    event.preventDefault();
    button.disabled = true;
    logEntered().finally(() => (button.disabled = false));
  };
  const redrawAtEach = async (changes) => {
    for await (const _ of changes) await redraw();
  };
  redrawAtEach(tablet.liveStatus());
  redrawAtEach(defects.live({ selector: { status: "open" }, conflicts: "any", limit: 10_000 }, AS_HELD));
}
