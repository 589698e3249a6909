// One record, field by field, with a choice wherever a field has conflicts.

import { getRecord, Refusal, write } from "./api.js";
import { byId, element, isSecondClick } from "./dom.js";

const MOST_FIELDS = 500;

/** Two writers who chose the same value leave nothing for a person to decide. */
function rivalsOf(value, conflicts) {
  const byValue = new Map(conflicts.map((conflict) => [JSON.stringify(conflict.value), conflict]));
  byValue.delete(JSON.stringify(value));
  return [...byValue.values()];
}

/** A map, because a field may be called "constructor" or "__proto__". */
function disputedFields(record) {
  const body = new Map(Object.entries(record.body));
  return new Map(Object.entries(record.conflicts).filter(([name, conflicts]) => rivalsOf(body.get(name), conflicts).length));
}

export const conflictCount = (record) => disputedFields(record).size;

export function showRecord(record, afterResolving) {
  const conflicts = disputedFields(record);
  const fields = Object.entries(record.body).sort(([a], [b]) => conflicts.has(b) - conflicts.has(a));
  const problem = element("p", { className: "problem", role: "alert" });

  const choose = (name, value) => settle(record, name, value).then(afterResolving, (error) => (problem.textContent = explain(error)));
  const field = ([name, value]) => {
    const content = conflicts.has(name) ? choices(value, record.winners[name], conflicts.get(name), (chosen) => choose(name, chosen)) : [shown(value)];
    return element("div", { className: "field" }, element("dt", {}, name), element("dd", {}, ...content));
  };

  byId("record").replaceChildren(
    element(
      "div",
      {},
      element("h2", {}, `${record.collection} / ${record.id}`),
      element("p", { className: "quiet" }, `Written ${writtenAt(record)}, as `, element("code", {}, record.tag)),
      problem,
    ),
    element("dl", {}, ...fields.slice(0, MOST_FIELDS).map(field)),
    fields.length > MOST_FIELDS ? `…and ${fields.length - MOST_FIELDS} more fields.` : "",
  );
}

/** A write replaces the value that its field shows by then, and may replace conflicting ones, so the person must have been shown them all. */
async function settle(seen, name, value) {
  const { collection, id } = seen;
  const now = await getRecord(collection, id);
  const [[shownThen, ...rivalsThen], [shownNow, ...rivalsNow]] = [seen, now].map((record) => versionsOf(record, name));
  if (shownNow !== shownThen || rivalsNow.some((rival) => !rivalsThen.includes(rival))) throw new Refusal("", 412);
  const resolves = seen.conflicts[name].map((conflict) => conflict.tag);
  const nulls = value === null ? [name] : [];
  await write({ op: "patch", collection, id, body: { [name]: value }, nulls, resolves, if_match: now.etag });
}

/** The shown one first. A counter or a set goes by the tag of its newest change, so an older one that arrives late changes only its value. */
function versionsOf({ body, winners = {}, conflicts }, name) {
  if (!Object.hasOwn(winners, name)) return [];
  return [{ ...winners[name], value: body[name] }, ...conflicts[name]].map(({ tag, value }) => JSON.stringify([tag, value]));
}

function explain(error) {
  // This does not say "not saved", since a browser may resend a write unseen, and the copy then fails its condition.
  if (error.status === 412) return "This record has just changed. Load the page again, and look at it.";
  return error instanceof Refusal && error.status !== 500 ? error.message : `That may or may not have been saved. ${error.message}`;
}

function choices(value, winner, conflicts, choose) {
  const choice = (tone, candidate, caption) =>
    element(
      "div",
      { className: `choice ${tone}` },
      shown(candidate),
      element("small", { className: "quiet" }, caption),
      element("button", { onclick: (event) => isSecondClick(event) || choose(candidate) }, "Keep this"),
    );
  return [
    choice("idle", value, `Shown to readers. Written ${origin(winner)}`),
    ...rivalsOf(value, conflicts).map((conflict) => choice("busy", conflict.value, `Written meanwhile ${origin(conflict)}`)),
  ];
}

// Records are read with their numbers kept as text.
const writtenAt = (record) => new Date(Number(JSON.stringify(record.written_at_millis))).toLocaleString();

const origin = (write) => `on ${write.tag.split(":")[0]}, ${writtenAt(write)}`;

const shown = (value) => element("pre", {}, JSON.stringify(value, null, 2));
