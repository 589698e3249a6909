// One record, field by field, with a choice wherever a field has conflicts.

import { write } from "./api.js";
import { byId, element } from "./dom.js";

const MOST_FIELDS = 500;

export const conflictCount = (record) => Object.values(record.conflicts).flat().length;

export function showRecord(record, afterResolving) {
  // A map, because a field may be called "constructor" or "__proto__".
  const conflicts = new Map(Object.entries(record.conflicts));
  const fields = Object.entries(record.body).sort(([a], [b]) => conflicts.has(b) - conflicts.has(a));
  const problem = element("p", { className: "problem", role: "alert" });

  const choose = (name, value) => {
    const resolves = conflicts.get(name).map((conflict) => conflict.tag);
    write({ op: "patch", collection: record.collection, id: record.id, body: { [name]: value }, resolves })
      .then(afterResolving, (error) => (problem.textContent = error.message));
  };
  const field = ([name, value]) => {
    const content = conflicts.has(name) ? choices(value, conflicts.get(name), (chosen) => choose(name, chosen)) : [shown(value)];
    return element("div", { className: "field" }, element("dt", {}, name), element("dd", {}, ...content));
  };

  byId("record").replaceChildren(
    element(
      "div",
      {},
      element("h2", {}, `${record.collection} / ${record.id}`),
      element("p", { className: "quiet" }, "Newest write ", element("code", {}, record.tag)),
      problem,
    ),
    element("dl", {}, ...fields.slice(0, MOST_FIELDS).map(field)),
    fields.length > MOST_FIELDS ? `…and ${fields.length - MOST_FIELDS} more fields.` : "",
  );
}

function choices(value, conflicts, choose) {
  const choice = (tone, candidate, origin) =>
    element(
      "div",
      { className: `choice ${tone}` },
      shown(candidate),
      element("small", { className: "quiet" }, origin),
      element("button", { onclick: () => choose(candidate) }, "Keep this"),
    );
  return [
    choice("idle", value, "Shown to readers"),
    ...conflicts.map((conflict) => choice("busy", conflict.value, `Written meanwhile on ${conflict.tag.split(":")[0]}`)),
  ];
}

const shown = (value) => element("pre", {}, JSON.stringify(value, null, 2));
