// Random records and queries. Few names and values are used, so that most selectors match some records and not all.

let state = 0;
export const seedWith = (seed) => void (state = seed);

function below(bound) {
  state = (Math.imul(state, 1664525) + 1013904223) >>> 0;
  return Math.floor((state / 2 ** 32) * bound);
}
const pick = (items) => items[below(items.length)];
const some = (most, make) => Array.from({ length: below(most + 1) }, make);
const fields = (names, make) => Object.fromEntries(names.filter(() => below(5) > 0).map((name) => [name, make(name)]));

const scalar = () => pick([0, 1, 2, 3, -1, 2.5, 1e21, "", "a", "ab", "b", "é", "A\nb", "1", true, false, null]);

/** Arrays within arrays, and members named by digits. They are always in one order, which matters to MongoDB alone. */
function tree(depth) {
  const kind = depth === 0 ? 0 : below(5);
  if (kind === 0) return pick([1, 2, "a", null]);
  if (kind < 4) return some(3, () => tree(depth - 1));
  return Object.fromEntries(["0", "1", "x"].filter(() => below(2)).map((name) => [name, tree(depth - 1)]));
}

export const body = () =>
  fields(["a", "b", "c", "tags", "site", "parts", "t"], (name) => {
    if (name === "t") return tree(1 + below(4));
    if (name === "tags") return below(4) ? some(3, scalar) : scalar();
    if (name === "site") return below(4) ? fields(["x", "y"], scalar) : scalar();
    return name === "parts" ? some(3, () => fields(["n", "m"], scalar)) : scalar();
  });

const SORTABLE = ["a", "b", "c", "site.x"];
const PATHS = [...SORTABLE, "a", "b", "tags", "tags.0", "site", "site.y", "parts.n", "parts.1.n", "tags", "parts"];

export const INDEXES = [
  ["a", "b", "c"],
  ["b"],
  ["tags", "a"],
  ["site.x", "parts.n"],
  ["tags.0"],
  ["parts.1.n"],
  ...["t.0", "t.1", "t.0.0", "t.0.x", "t.x.0"].map((path) => [path]),
];

const steps = (most) => [0, ...some(most - 1, () => 0)].map(() => pick(["0", "0", "0", "1", "1", "x", "x", "00"])).join(".");

/** @param operand makes a value to compare with. Null is refused as a strict bound, so it is left out there. */
function comparison(operand) {
  const operator = pick(["$eq", "$eq", "$ne", "$gt", "$gte", "$lt", "$lte", "$in", "$nin", "$exists"]);
  if (operator === "$exists") return { $exists: below(2) === 0 };
  if (operator.endsWith("in")) return { [operator]: some(3, operand) };
  const value = operand();
  const isBound = /gt|lt/.test(operator);
  // Objects and arrays are ordered otherwise than in MongoDB, as the manual says.
  const isUnfit = isBound && (value === null ? !operator.endsWith("e") : typeof value === "object");
  return { [operator]: isUnfit ? 1 : value };
}

function condition(operand, elementPath, depth = 0) {
  const compare = () => comparison(operand);
  const inElement = () => Object.fromEntries([0, ...some(1, () => 0)].map(() => [elementPath(), inner()]));
  const inner = () => (depth < 2 ? condition(operand, elementPath, depth + 1) : compare());
  const element = () => ({ $elemMatch: pick([inElement, inElement, inner, () => ({ ...compare(), ...compare() })])() });
  const regex = () => ({
    $regex: pick(["^a", "b$", "^b", "a.b", "É|1", "^$", "[^a]{2}"]),
    $options: pick(["", "i", "m", "is"]),
  });
  const chosen = pick([
    ...Array(6).fill(compare),
    () => ({ ...compare(), ...compare() }),
    regex,
    element,
    element,
    () => ({ $size: below(4) }),
    () => ({ $all: some(2, pick([element, operand, operand])) }),
  ])();
  return below(6) === 0 ? { $not: chosen } : chosen;
}

/** One condition on a path into the field that has any shape. */
export const treeSelector = () => ({
  [below(8) ? `t.${steps(pick([1, 2, 4]))}` : "t"]: condition(
    () => tree(pick([0, 0, 0, 1])),
    () => steps(2),
  ),
});

function idCondition() {
  const id = () => (below(10) ? String(990 + below(420)) : (scalar() ?? 1));
  return pick([id(), { $in: some(9, id) }, { $ne: id() }, { $regex: "^11.[05]" }, { $gt: id() }, { $gte: id(), $lt: id() }]);
}

function selector(depth) {
  const operand = () => (below(8) ? scalar() : pick([some(2, scalar), { x: scalar(), y: scalar() }]));
  const test = () => (below(6) ? condition(operand, () => pick(["n", "m"])) : operand());
  const members = some(3, () => [pick(PATHS), test()]);
  if (below(5) === 0) members.push(["_id", idCondition()]);
  if (depth < 2 && below(4) === 0) {
    members.push([pick(["$and", "$or", "$nor"]), [selector(depth + 1), ...some(2, () => selector(depth + 1))]]);
  }
  return Object.fromEntries(members);
}

export const query = () => ({
  selector: below(2) ? selector(0) : treeSelector(),
  sort: [...new Set(some(2, () => pick([...SORTABLE, "_id"])))].map((path) => ({ [path]: pick(["asc", "desc"]) })),
  limit: pick([40, 1000]),
});
