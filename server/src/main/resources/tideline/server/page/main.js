// Switches between the views, and keeps the status fresh.

import { get, onSignIn, Refusal } from "./api.js";
import { byId } from "./dom.js";
import { showFleet, showLinks } from "./fleet.js";
import { openRecords } from "./records.js";
import { showNoAnswer, showStatus } from "./status.js";

const REFRESH_MILLIS = 1000;

/** A whole fleet's list is half a megabyte. */
const FLEET_REFRESH_MILLIS = 2000;

const fleet = { view: null, readAt: -Infinity };

function route() {
  const view = ["#records", "#conflicts"].includes(location.hash) ? location.hash : "#status";
  for (const link of document.querySelectorAll("nav a")) link.ariaCurrent = String(link.hash === view);
  byId("status-view").hidden = view !== "#status";
  byId("records-view").hidden = view === "#status";
  if (view !== "#status") openRecords(view === "#conflicts");
}

async function recentFleet() {
  if (performance.now() - fleet.readAt > FLEET_REFRESH_MILLIS) {
    Object.assign(fleet, { view: await get("v1/fleet"), readAt: performance.now() });
  }
  return fleet.view;
}

function explain(error) {
  if (error.status === 403) return "This token may not read the status, which takes the right to read every record.";
  return error instanceof Refusal ? error.message : "The replica does not answer. The page keeps trying.";
}

async function refresh() {
  try {
    const status = await get("v1/status");
    showStatus(status);
    if (status.role === "depot") showFleet(await recentFleet(), status);
    else showLinks(status);
    document.body.classList.remove("stale");
  } catch (error) {
    showNoAnswer(explain(error));
    document.body.classList.add("stale");
  }
  setTimeout(refresh, REFRESH_MILLIS);
}

addEventListener("hashchange", route);
onSignIn(route);
route();
refresh();
