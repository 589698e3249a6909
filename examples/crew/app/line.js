// One line's jobs and stock. This is all that the application asks of Tideline.

export const SEVERITIES = { 1: "Note", 2: "Minor", 3: "Plan repair", 4: "Urgent", 5: "Stop trains" };
export const PARTS = ["bolts", "clips", "pads"];
export const NOT_A_PICTURE = "That file is not a picture.";

export const isPicture = (file) => file.type.startsWith("image/");

export class Line {
  /** @param name such as `L12`. The ids of its jobs begin with it, so that rights and scopes can select them */
  constructor(client, tablet, name) {
    Object.assign(this, { client, tablet, name, jobs: tablet.collection("jobs") });
  }

  /** The most dangerous first. A new tablet can log defects before it has fetched the others. */
  async *liveJobs() {
    for await (const { records } of this.jobs.live({ limit: 10_000 }, { within: "scope", allowPartial: true }))
      yield records.sort((one, other) => dangerOf(other) - dangerOf(one) || one.body.km - other.body.km);
  }

  async *liveStock() {
    for await (const { records } of this.tablet.collection("stock").live({ selector: { _id: this.name } }))
      yield records[0]?.body ?? {};
  }

  /** The queue may have changes from when this crew worked on another line. */
  async titleOf(id) {
    if (!id.startsWith(`${this.name}.`)) return `A job on line ${id.slice(1, id.indexOf("."))}`;
    return (await this.jobs.get(id, { allowPartial: true }))?.body.title;
  }

  newId() {
    return `${this.name}.${crypto.randomUUID()}`;
  }

  /** A photo is a second edit, which a flat battery can prevent, so the defect says that one belongs to it. */
  log(id, title, km, severity, photographed) {
    const defect = { title, km, verdict: { status: "open", severity } };
    return this.jobs.put(id, photographed ? { ...defect, photographed } : defect);
  }

  async attach(id, photo, seen) {
    if (!isPicture(photo)) throw new Error(NOT_A_PICTURE);
    return this.jobs.file(id, "photo").put(photo, { seen });
  }

  photo(id, tag) {
    return this.jobs.file(id, "photo").get({ tag });
  }

  /**
   * Status and severity are one field. As two, "fixed" from one crew and "stop trains" from another would merge without
   * a conflict, into a defect that is on no list. `seen` makes it replace only the verdict that was on the screen.
   */
  judge(job, verdict) {
    return this.jobs.patch(job.id, { verdict }, { seen: job });
  }

  settle(job, field, value) {
    return this.jobs.resolve(job, field, value);
  }

  /** Counters add up whatever other crews take meanwhile, and the batch keeps the job and the stock in step. */
  use(job, part, count) {
    return this.tablet.batch([
      { op: "update", collection: "jobs", id: job.id, body: { $inc: { [part]: count } } },
      { op: "update", collection: "stock", id: this.name, body: { $inc: { [part]: -count } } },
    ]);
  }

  /** From the train, newest first. The tablet keeps no history. */
  async history(id) {
    const writes = [];
    for await (const write of this.client.collection("jobs").history(id)) writes.unshift(write);
    return writes;
  }
}

/** The different values of a field, each with its write's `tag`, `written_by` and `written_at_millis` if it has rivals. */
export function valuesOf({ body, conflicts, winners }, field) {
  const all = [
    { ...winners?.[field], value: body[field] },
    ...(Object.hasOwn(conflicts, field) ? conflicts[field] : []),
  ];
  // Two crews agree on "fixed", whatever severity each had on its screen.
  const meaningOf = ({ value }) => (field === "verdict" ? describe(field, value) : JSON.stringify(value));
  return [...new Map(all.map((each) => [meaningOf(each), each])).values()];
}

/** A delete removes only what its author saw, so a crew's change from out of range brings a job back without its title. */
export const headingOf = ({ body }) => body.title ?? "Deleted at the depot, and changed by a crew";

export const placeOf = ({ body }) => (body.km === undefined ? "See its history" : `km ${body.km}`);

export const lacksItsPhoto = ({ body }) => body.photographed === true && body.photo === undefined;

export const disputesOf = (job) => Object.keys(job.conflicts).filter((field) => valuesOf(job, field).length > 1);

/** A schema binds each write and not their merge, so any field may be missing. */
const ratingOf = (verdict) => ([1, 2, 3, 4, 5].includes(verdict?.severity) ? verdict.severity : 3);

/** Until somebody settles a conflict, the most dangerous verdict stands. It is 0 for a job that all call fixed. */
export const dangerOf = (job) =>
  Math.max(...valuesOf(job, "verdict").map(({ value }) => (value?.status === "fixed" ? 0 : ratingOf(value))));

export function describe(field, value) {
  if (field === "verdict")
    return value?.status === "fixed" ? "Fixed" : `Severity ${value?.severity} · ${SEVERITIES[value?.severity]}`;
  if (field === "photo") return "Photo";
  return field === "km" ? `km ${value}` : typeof value === "string" ? value : `${field}: ${JSON.stringify(value)}`;
}

export const describeUse = (part, count) =>
  `${count < 0 ? "Returned" : "Used"} ${Math.abs(count)} ${Math.abs(count) === 1 ? part.replace(/s$/, "") : part}`;
