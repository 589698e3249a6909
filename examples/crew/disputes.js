// What crews who were out of touch with each other said about one defect.

/**
 * Records merge field by field, so "fixed" from one crew and "stop trains" from another would merge without a conflict,
 * into a defect that is on no list. Every write of one of these fields therefore sets both. See docs/modelling.md.
 */
const VERDICT = ["severity", "status"];

/** The value that is shown, and those that conflict with it. */
export const valuesOf = (record, field) => [record.body[field], ...rivalsOf(record, field).map(({ value }) => value)];

/** Any writer can put any value in a field, even one too deep to print, and one such record must not blank the list. */
export function jsonOf(value) {
  try {
    return JSON.stringify(value);
  } catch {
    return "something unreadable";
  }
}

/** The same for two records that a person would take to be the same. */
export const contentOf = ({ id, tag, body, conflicts }) =>
  JSON.stringify([id, tag, ...[body, conflicts].map((fields) => Object.entries(fields).map(jsonOf))]);

/** A very large number is read as raw JSON, which is an object. */
const ratingOf = (value) => Number(typeof value === "object" ? jsonOf(value) : value) || 0;

/** Until somebody settles a conflict, the most dangerous rating stands. */
export const severityOf = (record) => Math.max(...valuesOf(record, "severity").map(ratingOf));

/** What a write of these fields must name to settle them. */
export const tagsToSettle = (record, fields) => [
  ...new Set(fields.flatMap((field) => rivalsOf(record, field).map(({ tag }) => tag))),
];

export const isDisputed = (record, field) => new Set(valuesOf(record, field).map(jsonOf)).size > 1;

/** The questions that a person must answer. Each is a list of writes, as `{ tag, written_at_millis, fields }`. */
export function disputesOf(record) {
  const others = Object.keys(record.conflicts).filter((field) => !VERDICT.includes(field));
  return [VERDICT, ...others.map((field) => [field])]
    .filter((group) => group.some((field) => isDisputed(record, field)))
    .map((group) => writesTo(record, group));
}

/** The whole verdict that these fields imply: to rate a defect is to say that it is still there. */
export function completed(record, fields) {
  if (!VERDICT.some((field) => field in fields)) return fields;
  return { status: "open", severity: severityOf(record), ...fields };
}

/** The severity that would stand if this write were chosen, or 0. */
export function dangerOf(record, write) {
  const { status, severity } = completed(record, write.fields);
  return status === "open" ? ratingOf(severity) : 0;
}

const rivalsOf = (record, field) => (Object.hasOwn(record.conflicts, field) ? record.conflicts[field] : []);

function writesTo(record, group) {
  const byTag = new Map();
  for (const field of group.filter((field) => rivalsOf(record, field).length)) {
    for (const { value, ...write } of [
      { ...record.winners[field], value: record.body[field] },
      ...rivalsOf(record, field),
    ]) {
      byTag.set(write.tag, { ...write, fields: { ...byTag.get(write.tag)?.fields, [field]: value } });
    }
  }
  return [...byTag.values()].sort((a, b) => dangerOf(record, a) - dangerOf(record, b));
}
