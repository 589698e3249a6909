// On a depot, the whole fleet. On a train, its own links. A square stands for each replica, but the table holds only
// those that most need a look, so that it stays short with thousands.

import { byId, element } from "./dom.js";
import { METHODS, count, duration, place } from "./format.js";

const MOST_ROWS = 50;
const MOSAIC_FROM_REPLICAS = 25;
const LARGE_SQUARES_BELOW_REPLICAS = 300;
const SOON_SECONDS = 1800;

/** Most urgent first. */
const TONES = { silent: "bad", uncertain: "idle", behind: "busy", current: "good", spare: "idle" };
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

export function showFleet(fleet, status) {
  const links = new Map(status.links.filter((link) => link.up).map((link) => [link.peer, link]));
  const met = new Set(fleet.replicas.map((replica) => replica.name));
  show("Fleet", [
    ...status.links.filter((link) => !met.has(link.peer) && !link.up).map((link) => unlinked(link, status)),
    ...fleet.replicas.map((replica) => member(replica, links.get(replica.name), status)),
  ]);
  const releases = [...Map.groupBy(fleet.replicas, (replica) => replica.version ?? "unknown")].sort(([a], [b]) => names.compare(b, a));
  byId("fleet-releases").textContent = releases.map(([version, running]) => `${count(running.length)} on ${version}`).join(" · ");
  const warnings = [
    fleet.unreported_depots.length && `There is no news from ${fleet.unreported_depots.join(", ")}, so any trains there may be missing or shown as last heard.`,
    fleet.stragglers.length && `Stragglers: ${fleet.stragglers.join(", ")}. They answer so late that this depot does not wait for their writes.`,
  ].filter(Boolean);
  byId("fleet-warning").hidden = !warnings.length;
  byId("fleet-warning").textContent = warnings.join(" ");
}

export function showLinks(status) {
  // For a moment a peer can be listed twice, and then the link that is up counts.
  const byName = new Map(status.links.toSorted((a, b) => a.up - b.up).map((link) => [link.peer, link]));
  const known = [...byName.values()].map((link) => (link.up ? linked(link, status) : unlinked(link, status)));
  show(status.links.some(isNeighbour) ? "Depots and neighbours" : "Depots", known);
}

function show(title, known) {
  replicas = known.sort((a, b) => names.compare(a.name, b.name));
  byId("fleet-title").textContent = title;
  byId("fleet").classList.toggle("links-only", title !== "Fleet");
  draw();
}

/** Only the depot that has the link knows how a backlog is being sent. */
function member(replica, link, status) {
  const current = replica.state === "current";
  const how = replica.follows ? `gets its writes from ${replica.follows}` : !current && link?.streaming ? transfer(link, status) : "";
  return {
    name: replica.name,
    standing: replica.linked ? (current ? "current" : "behind") : replica.uncertain ? "uncertain" : "silent",
    detail: [replica.linked ? how : replica.uncertain && "no news from its depot", scope(replica)].filter(Boolean).join(" · "),
    warning: replica.warnings.join(", ").replaceAll("-", " "),
    depot: replica.role === "train" ? replica.depot : null,
    release: replica.version,
    silentSeconds: replica.last_seen_seconds,
    lacks: replica.linked ? replica.missing_writes : null,
    unsafe: replica.unsent_writes,
    secondsLeft: replica.seconds_until_snapshot,
  };
}

const scope = ({ health }) => health && !health.scope.includes("*") && `holds only ${health.scope.join(", ") || "the users and indexes"}`;

const isNeighbour = (link) => link.role === "train";

/** Which way the writes go, where that is not plain. */
function flow(link, status) {
  if (link.peer === status.source && isNeighbour(link)) return "this train's writes come from it";
  if (link.peer_follows) return `gets its writes from ${link.peer_follows === status.name ? "this train" : link.peer_follows}`;
  return link.streaming ? "" : "standing by";
}

function transfer(link, status) {
  const queued = status.uplink?.backlogs.find((backlog) => backlog.peer === link.peer && backlog.queue_place);
  const timeLeft = queued ? `, ${place(queued)}` : link.peer_eta_seconds ? `, ${duration(link.peer_eta_seconds)} left` : "";
  return `${METHODS[link.peer_method ?? "delta"]}${timeLeft}`;
}

function linked(link, status) {
  const current = link.peer_state === "current";
  return {
    name: link.peer,
    standing: current ? "current" : "behind",
    detail: current || !link.streaming ? flow(link, status) : transfer(link, status),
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

function choose(standing) {
  chosenStanding = chosenStanding === standing ? null : standing;
  draw();
}

function draw() {
  const search = byId("fleet-search").value.trim();
  const isSought = ({ name, depot, release, warning }) => name.includes(search) || warning?.includes(search) || depot === search || release === search;
  const matches = (replica) => isSought(replica) && (chosenStanding ?? replica.standing) === replica.standing;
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
  return (
    STANDINGS.indexOf(a.standing) - STANDINGS.indexOf(b.standing) ||
    isAtRisk(b) - isAtRisk(a) ||
    Boolean(b.warning) - Boolean(a.warning) ||
    timeLeft(a) - timeLeft(b) ||
    (b.lacks ?? 0) - (a.lacks ?? 0)
  );
}

/** Whether it went away with writes that no depot had. */
const isAtRisk = ({ secondsLeft, unsafe }) => secondsLeft != null && unsafe > 0;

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

function row(replica) {
  const { name, standing, detail, warning, depot, release, silentSeconds, lacks, unsafe, secondsLeft } = replica;
  const text = (value) => element("td", { className: `whole-fleet ${value ? "" : "unknown"}` }, value ?? "–");
  const number = (value, show, tone = "") =>
    element("td", { className: `number ${tone} ${value == null ? "unknown" : ""}` }, value == null ? "–" : show(value));
  const cells = [
    element("td", {}, name),
    element(
      "td",
      {},
      element("span", { className: `dot ${TONES[standing]}` }, standing),
      element("span", { className: "quiet" }, detail && ` · ${detail}`),
      element("span", { className: "problem" }, warning ? ` · ${warning}` : ""),
    ),
    text(depot),
    text(release),
    number(silentSeconds, (seconds) => (seconds < 2 ? "now" : `${duration(seconds)} ago`)),
    number(lacks, count),
    number(unsafe, count, isAtRisk(replica) ? "bad" : ""),
    number(secondsLeft, (seconds) => (seconds ? `in ${duration(seconds)}` : "needs a snapshot"), secondsLeft != null && secondsLeft < SOON_SECONDS ? "bad" : ""),
  ];
  // On a narrow screen there is no heading row, and each figure carries its own.
  cells.forEach((cell, index) => (cell.dataset.heading = HEADINGS[index]));
  return element("tr", {}, ...cells);
}
