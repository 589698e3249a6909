// The replica's own state, and its progress in both directions.

import { byId, element } from "./dom.js";
import { METHODS, bytes, count, counted, duration, place, rate } from "./format.js";

const STATES = {
  current: { tone: "good", title: "Current", meaning: "It holds what its peers have announced." },
  "catching-up": { tone: "busy", title: "Catching up", meaning: "Reads and writes work, but some writes have yet to arrive." },
  offline: { tone: "bad", title: "Offline", meaning: "Reads and writes work. New writes are sent once a depot answers." },
  restoring: { tone: "busy", title: "Restoring", meaning: "Its disk was empty or old, so it lists no records until it has caught up." },
};

const CLOCK_TOLERANCE_MILLIS = 60_000;

/** Each direction's backlog since it was last empty: its largest size, and when it last had that size anew. */
const backlogs = { receiving: { peak: 0, since: 0 }, sending: { peak: 0, since: 0 } };

const largest = (links, field) => links.reduce((most, link) => Math.max(most, link[field] ?? 0), 0);

export function showStatus(status) {
  const { tone, title, meaning } = STATES[status.state];
  const links = status.links.filter((link) => link.up);
  document.title = `${status.name}: ${status.state}`;
  byId("name").textContent = status.name;
  byId("role").textContent = `${status.role} · ${status.version}`;
  showSummary(tone, title, [meaning, scope(status), asOf(status), source(status)].join(" "), warnings(status));

  showTransfer("receiving", "To receive", {
    writes: largest(links, "missing_writes"),
    eta: largest(links, "eta_seconds"),
    links,
    unknown: status.state !== "current",
    how: method(links),
  });
  showTransfer("sending", "To send", {
    writes: Math.max(status.unsent_writes, largest(links, "peer_missing_writes")),
    eta: largest(links, "peer_eta_seconds"),
    links,
    unknown: false,
    how: "",
  });
  showFigures(status);
}

export function showNoAnswer(reason) {
  document.title = "Tideline: no status";
  showSummary("idle", "No status", reason, []);
}

function showSummary(tone, title, meaning, problems) {
  Object.assign(byId("summary"), { className: `card ${tone}`, hidden: false });
  // A screen reader announces every change to this heading.
  if (byId("state").textContent !== title) byId("state").textContent = title;
  byId("state-meaning").textContent = meaning;
  byId("warnings").replaceChildren(...problems.map((problem) => element("p", { className: "problem" }, problem)));
}

function scope({ scope: { held, wanted } }) {
  if (held.includes("*")) return "";
  const fetching = wanted.includes("*") ? "every record" : wanted.join(", ");
  return `It holds only ${held.join(", ") || "the users and indexes"}${String(held) === String(wanted) ? "" : `, and is to hold ${fetching}`}.`;
}

function asOf({ current_as_of_millis: millis }) {
  if (millis == null) return "";
  const then = new Date(millis);
  return `Complete as of ${then.toDateString() === new Date().toDateString() ? then.toLocaleTimeString() : then.toLocaleString()}.`;
}

function source({ source: peer, links }) {
  if (!peer) return "";
  const isNeighbour = links.some((link) => link.peer === peer && link.role === "train");
  return `It gets its writes from ${isNeighbour ? "its neighbour " : ""}${peer}.`;
}

/** How the largest backlog is coming, and why. */
function method(links) {
  const queued = links.find((link) => link.queue_place);
  if (queued) return `${queued.peer} is serving others first: ${place(queued)}.`;
  const streams = links.filter((link) => link.streaming);
  const most = largest(streams, "missing_writes");
  const link = streams.find((each) => each.method && each.missing_writes === most);
  return most && link ? `Coming ${METHODS[link.method]} from ${link.peer}: ${link.method_reason}.` : "";
}

function warnings(status) {
  return [
    status.disk_full && "The disk is full: writes are refused until there is room.",
    status.scrub.store_damaged && "The store is damaged, and waits for a peer that can refill it.",
    status.scrub.last_divergence && `Some records were found to differ between here and ${status.scrub.last_divergence.peer}.`,
    status.depot_cut_off && "The depot is itself cut off from the other depots.",
    ...status.waiting_for.filter(({ reason }) => reason !== "depot").map(({ message }) => `Held up: ${message}.`),
    status.security_warning && `It has ${status.security_warning}.`,
    status.network_warning && `Its ${status.network_warning}.`,
    status.stamps_ahead_millis > CLOCK_TOLERANCE_MILLIS &&
      `Some replica's clock is ${duration(status.stamps_ahead_millis / 1000)} ahead of this one's.`,
  ].filter(Boolean);
}

function showTransfer(direction, title, { writes, eta, links, unknown, how }) {
  const { tone, amount, outlook, done } = describe(writes, eta, links.length > 0, unknown, shareDone(backlogs[direction], writes, eta));
  const bar = element("div", {});
  bar.style.width = `${100 * done}%`;
  byId(direction).className = `transfer ${tone}`;
  byId(direction).replaceChildren(
    element("h3", {}, title),
    element("strong", {}, amount),
    element("div", { className: "track" }, bar),
    element("p", { className: "quiet" }, outlook),
    element("p", { className: "quiet" }, how),
  );
}

function shareDone(backlog, writes, eta) {
  if (!writes || writes > backlog.peak) Object.assign(backlog, { peak: writes, since: performance.now() });
  if (writes < backlog.peak) return 1 - writes / backlog.peak;
  // A snapshot's writes all count at its end, so until then only the time shows progress.
  const seconds = (performance.now() - backlog.since) / 1000;
  return eta ? seconds / (seconds + eta) : 0;
}

function describe(writes, eta, linked, unknown, done) {
  if (!writes && !unknown) return { tone: "good", amount: "Nothing", outlook: "No writes are waiting", done: 1 };
  const amount = writes ? counted(writes, "write") : "Not known yet";
  if (!linked) return { tone: "idle", amount, outlook: "Waiting for a link", done: 0 };
  return { tone: "busy", amount, outlook: eta ? `About ${duration(eta)} left` : "Under way", done };
}

function queue({ backlogs, stated_bytes_per_second: stated }) {
  const waiting = backlogs.filter((backlog) => backlog.queue_place);
  return [
    stated && `of ${rate(stated)}`,
    `sending ${counted(backlogs.length - waiting.length, "backlog")}`,
    waiting.length && `${count(waiting.length)} waiting for up to ${duration(largest(waiting, "starts_in_seconds"))}`,
  ]
    .filter(Boolean)
    .join(", ");
}

function showFigures({ role, unsent_writes, unsettled_writes, parked_writes, unsent_files, unsent_file_bytes, received, sent, log, clock_map_entries, uplink }) {
  const figure = (title, value, note) =>
    element("div", { className: "card" }, element("dt", {}, title), element("dd", {}, value), element("dd", { className: "quiet" }, note));
  const traffic = ({ writes, snapshots, compacted }) =>
    `${counted(writes, "write")}, ${counted(snapshots, "snapshot")}${compacted ? `, ${count(compacted)} compacted` : ""}`;
  byId("figures").replaceChildren(
    figure("Not yet safe", count(unsent_writes), `own writes that no ${role === "train" ? "depot" : "peer"} has confirmed`),
    figure("Unsettled", count(unsettled_writes), `kept until two depots have them${parked_writes ? `, ${count(parked_writes)} parked` : ""}`),
    ...(unsent_files ? [figure("Unsent files", count(unsent_files), `${bytes(unsent_file_bytes)} not yet on two depots`)] : []),
    figure("Received since start", bytes(received.bytes), traffic(received)),
    figure("Sent since start", bytes(sent.bytes), traffic(sent)),
    ...(uplink ? [figure("This depot's link", rate(uplink.bytes_per_second), queue(uplink))] : []),
    figure("Log", duration(log.oldest_age_seconds), `${counted(log.writes, "write")} in ${bytes(log.bytes)}`),
    figure("Writers", count(clock_map_entries), "entries in the clock map"),
  );
}
