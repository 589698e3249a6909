// The other replicas, as this one sees them. A square stands for each, but the table holds only those that most
// need a look, so that it stays short with thousands.

import { byId, element } from "./dom.js";
import { METHODS, count, duration, place } from "./format.js";

const MOST_ROWS = 50;
const MOSAIC_FROM_REPLICAS = 25;
const LARGE_SQUARES_BELOW_REPLICAS = 300;
const SOON_SECONDS = 1800;

/** Most urgent first. */
const TONES = { silent: "bad", behind: "busy", current: "good", elsewhere: "idle", spare: "idle" };
const STANDINGS = Object.keys(TONES);
const HEADINGS = [...document.querySelectorAll("#fleet th")].map((heading) => heading.textContent);
const names = new Intl.Collator("en", { numeric: true });

let replicas = [];
let chosenStanding = null;

const filters = STANDINGS.map((standing) => element("button", { className: `dot ${TONES[standing]}`, onclick: () => choose(standing) }));
byId("fleet-filters").append(...filters);
byId("fleet-search").oninput = draw;
byId("mosaic").onclick = ({ target }) => {
  byId("fleet-search").value = target.title;
  draw();
};

export function showFleet(status, writers) {
  const known = [
    ...writers.filter((name) => name !== status.name).map((name) => ({ name, standing: "elsewhere", detail: "not linked to this depot" })),
    ...status.absent.map(absent),
    ...status.links.filter((link) => !link.up).map((link) => unlinked(link, status)),
    ...status.links.filter((link) => link.up).map((link) => linked(link, status)),
  ];
  // A replica may be in several of those lists. The later ones know more.
  const byName = new Map();
  for (const facts of known) byName.set(facts.name, { ...byName.get(facts.name), ...facts });
  replicas = [...byName.values()].sort((a, b) => names.compare(a.name, b.name));
  byId("fleet-title").textContent = status.role === "depot" ? "Fleet" : status.links.some(isNeighbour) ? "Depots and neighbours" : "Depots";
  draw();
}

const isNeighbour = (link) => link.role === "train";

/** Which way the writes go, where that is not plain. */
function flow(link, status) {
  if (link.peer === status.source && isNeighbour(link)) return "this train's writes come from it";
  if (link.peer_follows) return `gets its writes from ${link.peer_follows === status.name ? "this train" : link.peer_follows}`;
  return link.streaming ? "" : "standing by";
}

function linked(link, status) {
  const current = link.peer_state === "current";
  const queued = status.uplink?.backlogs.find((backlog) => backlog.peer === link.peer && backlog.queue_place);
  const timeLeft = queued ? `, ${place(queued)}` : link.peer_eta_seconds ? `, ${duration(link.peer_eta_seconds)} left` : "";
  return {
    name: link.peer,
    standing: current ? "current" : "behind",
    detail: current || !link.streaming ? flow(link, status) : `${METHODS[link.peer_method ?? "delta"]}${timeLeft}`,
    silentSeconds: link.silent_millis / 1000,
    lacks: link.peer_missing_writes,
    unsafe: link.peer_unsent_writes,
  };
}

/** A train needs one depot at a time, so the others on its list are no worry while it has one. */
function unlinked(link, status) {
  const spare = status.role === "train" && status.links.some((other) => other.up && !isNeighbour(other));
  return { name: link.peer, standing: spare ? "spare" : "silent", detail: spare ? "" : `no link: ${link.down_reason ?? "dialling"}` };
}

function absent({ peer, silent_seconds, seconds_until_snapshot }) {
  return { name: peer, standing: "silent", detail: "", silentSeconds: silent_seconds, secondsLeft: seconds_until_snapshot };
}

function choose(standing) {
  chosenStanding = chosenStanding === standing ? null : standing;
  draw();
}

function draw() {
  const search = byId("fleet-search").value.trim();
  const matches = (replica) => replica.name.includes(search) && (chosenStanding ?? replica.standing) === replica.standing;
  const matching = replicas.filter(matches).sort(byUrgency);

  STANDINGS.forEach((standing, index) => {
    const total = replicas.filter((replica) => replica.standing === standing).length;
    filters[index].textContent = `${count(total)} ${standing}`;
    filters[index].hidden = !total && TONES[standing] === "idle" && standing !== chosenStanding;
    filters[index].ariaPressed = String(standing === chosenStanding);
  });
  drawMosaic(matches);
  byId("fleet-rows").replaceChildren(...matching.slice(0, MOST_ROWS).map(row));
  byId("fleet-note").textContent = note(matching.length);
}

function note(matching) {
  if (matching > MOST_ROWS) return `The ${MOST_ROWS} most urgent of ${count(matching)}. Search or filter for the others.`;
  if (matching > 0) return "";
  return replicas.length ? "No replica matches." : "No other replica has linked to this one yet.";
}

function byUrgency(a, b) {
  // A train that needs a snapshot anyway is less urgent than one that could still be spared it.
  const timeLeft = (replica) => replica.secondsLeft || Number.MAX_SAFE_INTEGER;
  return STANDINGS.indexOf(a.standing) - STANDINGS.indexOf(b.standing) || timeLeft(a) - timeLeft(b) || (b.lacks ?? 0) - (a.lacks ?? 0);
}

/** Reuses the squares, so that a tooltip outlives the next refresh. */
function drawMosaic(matches) {
  const mosaic = byId("mosaic");
  mosaic.className = replicas.length < LARGE_SQUARES_BELOW_REPLICAS ? "few" : "";
  mosaic.hidden = replicas.length < MOSAIC_FROM_REPLICAS;
  if (mosaic.childElementCount !== replicas.length) mosaic.replaceChildren(...replicas.map(() => element("i", {})));
  [...mosaic.children].forEach((square, index) => {
    const replica = replicas[index];
    Object.assign(square, { title: replica.name, className: TONES[replica.standing] + (matches(replica) ? "" : " unmatched") });
  });
}

function row({ name, standing, detail, silentSeconds, lacks, unsafe, secondsLeft }) {
  const number = (value, show, tone = "") =>
    element("td", { className: `number ${tone} ${value == null ? "unknown" : ""}` }, value == null ? "–" : show(value));
  const cells = [
    element("td", {}, name),
    element("td", {}, element("span", { className: `dot ${TONES[standing]}` }, standing), element("span", { className: "quiet" }, detail && ` · ${detail}`)),
    number(silentSeconds, (seconds) => (seconds < 2 ? "now" : `${duration(seconds)} ago`)),
    number(lacks, count),
    number(unsafe, count),
    number(secondsLeft, (seconds) => (seconds ? `in ${duration(seconds)}` : "needs a snapshot"), secondsLeft < SOON_SECONDS ? "bad" : ""),
  ];
  // On a narrow screen there is no heading row, and each figure carries its own.
  cells.forEach((cell, index) => (cell.dataset.heading = HEADINGS[index]));
  return element("tr", {}, ...cells);
}
