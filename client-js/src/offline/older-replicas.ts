// A replica of release 0.5.0 takes one list of tags for all of a line's fields, and none for an update.

import type { components } from "../schema.js";
import type { BatchLine, State, Tag } from "../types.js";
import { namesIn } from "./basis.js";
import { isPlain } from "./edit.js";
import { patchOf, putOf, updatesOf } from "./lines.js";
import type { Naming } from "./naming.js";
import type { Change, Trouble } from "./types.js";

type Deliveries = components["schemas"]["Deliveries"];

/** A field whose values must not all go gets a line of its own. A delete cannot, and so spares a write in all fields. */
export function linesForOlderReplica(naming: Naming): BatchLine[] {
  const { op, collection, id, changes, basis } = naming.write;
  const ownTags = new Set([...naming.history.values()].flatMap(({ write }) => write.tags));
  const hidden = basis.hidden.filter((tag) => !ownTags.has(tag));
  if (op === "delete") return [{ op, collection, id, replaces: naming.all.filter((tag) => !hidden.includes(tag)) }];

  const plain = changes.filter(isPlain);
  const spares = ({ field }: Change) =>
    naming.byField.has(field) && (hidden.length > 0 || namesIn(basis, field).rivals.length > 0);
  const [sparing, others] = [plain.filter(spares), plain.filter((change) => !spares(change))];
  const lines: Omit<BatchLine, "collection" | "id">[] = [];
  if (op === "put" && !sparing.length && !hidden.length) lines.push({ ...putOf(plain), replaces: naming.all });
  else if (others.length || !changes.length)
    lines.push({ ...patchOf(others), replaces: [...new Set(others.flatMap(({ field }) => naming.in(field)))] });
  for (const change of sparing) lines.push({ ...patchOf([change]), replaces: naming.in(change.field) });
  lines.push(...updatesOf(changes.filter((change) => !isPlain(change))));
  return lines.map((line) => ({ ...line, collection, id }));
}

/** It says `here` of a backlog that it has yet to apply, and can give up only its own writes. */
export const fateAtOlderReplica = (tag: Tag, fate: Deliveries["tags"][number], answer: Deliveries, state: State) => {
  const isOwn = tag.startsWith(`${answer.replica}:`);
  const hasBacklog = state === "catching-up" || state === "restoring";
  return { ...fate, shown: fate.here && !hasBacklog, given_up: !fate.here && isOwn && state === "current" };
};

/**
 * The tablet may have moved to such a replica since it made its lines. That reads them before it checks the key's mark,
 * so its refusal says nothing of the edit.
 */
export const isRefusalByOlderReplica = ({ status, message }: Trouble) =>
  status === 400 && message.includes("Leave out 'replaces_in'");
