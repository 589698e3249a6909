// Switches between the views, and keeps the status fresh.

import { get, onSignIn, Refusal } from "./api.js";
import { byId } from "./dom.js";
import { showFleet } from "./fleet.js";
import { openRecords } from "./records.js";
import { showNoAnswer, showStatus } from "./status.js";

const REFRESH_MILLIS = 1000;
const WRITERS_REFRESH_MILLIS = 30_000;

const writers = { names: [], readAt: -Infinity };

function route() {
  const view = ["#records", "#conflicts"].includes(location.hash) ? location.hash : "#status";
  for (const link of document.querySelectorAll("nav a")) link.ariaCurrent = String(link.hash === view);
  byId("status-view").hidden = view !== "#status";
  byId("records-view").hidden = view === "#status";
  if (view !== "#status") openRecords(view === "#conflicts");
}

/** Every replica whose writes have reached this one. The list is long and seldom changes. */
async function knownWriters() {
  if (performance.now() - writers.readAt > WRITERS_REFRESH_MILLIS) {
    const { newest } = await get("v1/clocks");
    Object.assign(writers, { names: newest.map((tag) => tag.split(":")[0]), readAt: performance.now() });
  }
  return writers.names;
}

async function refresh() {
  try {
    const status = await get("v1/status");
    showStatus(status);
    showFleet(status, status.role === "depot" ? await knownWriters() : []);
    document.body.classList.remove("stale");
  } catch (error) {
    showNoAnswer(error instanceof Refusal ? error.message : "The replica does not answer. The page keeps trying.");
    document.body.classList.add("stale");
  }
  setTimeout(refresh, REFRESH_MILLIS);
}

addEventListener("hashchange", route);
onSignIn(route);
route();
refresh();
