// What has yet to be sent, and where it is.

import { button, byId, counted, explain, fill, make, timeOf } from "./dom.js";
import { describe, describeUse } from "./line.js";

const LINKS = {
  current: "Up to date",
  "catching-up": "The train is catching up",
  offline: "The train has no signal",
  disconnected: "No train in range",
};

const PLACES = {
  queued: () => "Only on this tablet",
  sent: ({ replica }) => `Waiting for ${replica} to answer`,
  saved: ({ replica }) => `Saved on ${replica}, on its way to the depot`,
  uncertain: ({ replica }) => `${replica} may have this, but cannot say. If you send it again, it may count twice.`,
  refused: ({ refusal }) => `Refused. ${explain(refusal)}`,
};

export function showStatus({ state, syncedAtMillis, pending, uncertain, refused, trouble }) {
  const stuck = uncertain + refused;
  const age = syncedAtMillis ? `Last synced ${timeOf(syncedAtMillis)}` : "The line's jobs have not been fetched yet";
  const link = trouble && trouble.name !== "NoAnswer" ? explain(trouble) : LINKS[state];
  byId("link").textContent = state === "disconnected" ? `${link} · ${age}` : link;
  byId("unsent").textContent = stuck
    ? `${counted(stuck, "change")} to look at`
    : pending
      ? `${counted(pending, "change")} to send`
      : "Everything is sent";
  byId("sync").className = stuck ? "stuck" : pending || state !== "current" ? "waiting" : "";
}

let latest;

export async function showQueue(edits, tablet, titleOf) {
  latest = edits;
  const rows = await Promise.all(edits.map(async (edit) => rowOf(edit, tablet, await titleOf(edit.writes[0].id))));
  if (latest === edits)
    fill(byId("edits"), () => (rows.length ? rows : [make("p.empty", {}, "The depot has all of your changes.")]));
}

function rowOf(edit, tablet, title) {
  const { op, changes } = edit.writes[0];
  const said = changes.map(({ field, value, amount }) =>
    amount ? describeUse(field, amount) : describe(field, value),
  );
  const needsDecision = ["uncertain", "refused"].includes(edit.state);
  return make(
    `div.edit.${edit.state}`,
    {},
    make(
      "span",
      {},
      make("b", {}, op === "put" && title ? "New defect" : said.join(", ")),
      make("span", {}, title),
      make("small", {}, `${timeOf(edit.madeAtMillis)} · ${PLACES[edit.state](edit)}`),
    ),
    needsDecision && [
      button("", "Discard", () => confirm("Drop this change from the tablet?") && tablet.discard(edit)),
      button(".primary", "Send again", () => tablet.release(edit)),
    ],
  );
}
