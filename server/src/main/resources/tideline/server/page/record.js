// One record, field by field, with a choice wherever a field has conflicts.

import { write } from "./api.js";
import { byId, element } from "./dom.js";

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

  const choose = (name, value) => {
    const resolves = conflicts.get(name).map((conflict) => conflict.tag);
    write({ op: "patch", collection: record.collection, id: record.id, body: { [name]: value }, resolves })
      .then(afterResolving, (error) => (problem.textContent = error.message));
  };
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

function choices(value, winner, conflicts, choose) {
  const choice = (tone, candidate, caption) =>
    element(
      "div",
      { className: `choice ${tone}` },
      shown(candidate),
      element("small", { className: "quiet" }, caption),
      element("button", { onclick: () => choose(candidate) }, "Keep this"),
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
