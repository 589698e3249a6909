import { button, fill, make, timeOf } from "./dom.js";
import {
  dangerOf,
  describe,
  describeUse,
  disputesOf,
  headingOf,
  PARTS,
  placeOf,
  SEVERITIES,
  valuesOf,
} from "./line.js";
import { badgeOf, marksOf } from "./list.js";

/** The job that is selected. Its photos and its history load apart, and outlast the redrawing of the rest. */
export class JobView {
  #photos = new Map();
  #history = make("ol.history");
  #camera = make("input", { type: "file", accept: "image/*", capture: "environment" });
  #historyOf;
  #link;
  #job;
  #stock;

  constructor(line, element, onBack) {
    Object.assign(this, { line, element, onBack });
  }

  /** What could not be fetched may be in reach now. */
  noteLink(state) {
    if (state === this.#link) return;
    this.#link = state;
    this.#retry();
  }

  #retry() {
    this.#forgetPhotos();
    this.show(this.#job, this.#stock);
  }

  show(job, stock) {
    if (job?.id !== this.#job?.id) {
      this.#forgetPhotos();
      this.#history.replaceChildren();
    }
    [this.#job, this.#stock] = [job, stock];
    if (!job) return fill(this.element, () => [make("p.empty", {}, "Choose a job, or log a defect.")]);
    this.#loadHistory(job);
    fill(this.element, () => [
      button(".back", "‹ All jobs", this.onBack),
      make(
        "div.heading",
        {},
        badgeOf(job),
        make("div", {}, make("h2", {}, headingOf(job)), make("small", {}, placeOf(job), marksOf(job))),
      ),
      ...disputesOf(job).map((field) => this.#dispute(job, field)),
      ...(disputesOf(job).includes("verdict") ? [] : [this.#verdict(job)]),
      make("div.pair", {}, this.#parts(job, stock), this.#photoCard(job)),
      card("History", this.#history, make("small", {}, "In the order in which trains received the changes.")),
    ]);
  }

  #dispute(job, field) {
    const choiceOf = ({ value, tag, ...write }) =>
      make(
        "button.choice",
        { onclick: () => this.line.settle(job, field, value) },
        field === "photo" ? this.#photo(job, value, tag) : make("b", {}, describe(field, value)),
        write.written_at_millis && originOf(write),
      );
    return make(
      "section.card.conflict",
      {},
      make("h3", {}, "Crews disagree. Which is right?"),
      make("div.choices", {}, valuesOf(job, field).map(choiceOf)),
      field === "verdict" && make("small", {}, "The most dangerous verdict stands until you choose."),
    );
  }

  #verdict(job) {
    const option = (danger, name, verdict) =>
      button(`.danger-${danger}`, [make("b", {}, danger || "✓"), name], () => this.line.judge(job, verdict), {
        ariaPressed: String(dangerOf(job) === danger),
      });
    const ratings = Object.entries(SEVERITIES).map(([level, name]) =>
      option(+level, name, { status: "open", severity: +level }),
    );
    const fixed = option(0, "Fixed", { status: "fixed", severity: job.body.verdict?.severity ?? 1 });
    return card("Verdict", make("div.verdicts", {}, ratings, fixed));
  }

  #parts(job, stock) {
    const rowOf = (part) =>
      make(
        "div.part",
        {},
        make("span", {}, make("b", {}, part), stock && make("small", {}, stockOf(stock[part] ?? 0))),
        button("", "−", () => this.line.use(job, part, -1), {
          ariaLabel: `Fewer ${part}`,
          disabled: !(job.body[part] > 0),
        }),
        make("output", { ariaLabel: `${part} used` }, String(job.body[part] ?? 0)),
        button("", "+", () => this.line.use(job, part, 1), { ariaLabel: `More ${part}` }),
      );
    return card("Parts used", PARTS.map(rowOf));
  }

  #photoCard(job) {
    const take = () => {
      const camera = this.#camera;
      camera.value = "";
      camera.onchange = () => camera.files[0] && this.line.attach(job.id, camera.files[0], job);
      camera.click();
    };
    const { photo } = job.body;
    const picture = photo ? this.#photo(job, photo) : make("div.photo", {}, "No photo");
    return card("Photo", picture, button(".camera", photo ? "Take another" : "Take a photo", take));
  }

  #photo({ id }, reference, tag) {
    const key = `${reference?.$file} ${tag}`;
    if (!this.#photos.has(key)) {
      const frame = make("div.photo", {}, "Loading…");
      this.#photos.set(key, frame);
      this.line
        .photo(id, tag)
        .then((blob) => make("img", { src: URL.createObjectURL(blob), alt: "The defect" }))
        .catch(() => {
          // The next redraw tries again by itself.
          this.#photos.delete(key);
          return button("", "Not fetched. Try again", () => this.#retry());
        })
        .then((content) => frame.replaceChildren(content));
    }
    return this.#photos.get(key);
  }

  #forgetPhotos() {
    for (const frame of this.#photos.values()) URL.revokeObjectURL(frame.querySelector("img")?.src);
    this.#photos.clear();
  }

  async #loadHistory({ id, tag, basis }) {
    const wanted = [id, tag, basis.tags, this.#link].join();
    if (wanted === this.#historyOf && this.#history.children.length) return;
    this.#historyOf = wanted;
    const note = (text) => [make("li.note", {}, text)];
    if (!this.#history.children.length) this.#history.append(...note("Asking the train…"));
    const entries = await this.line.history(id).then(
      (writes) => (writes.length ? writes.map(entryOf) : note("Nothing has reached the train yet.")),
      ({ status }) =>
        note(status === 404 ? "Nothing has reached the train yet." : "The history needs the train in range."),
    );
    if (wanted === this.#historyOf) this.#history.replaceChildren(...entries);
  }
}

/** Crews that are apart can each take the last one. */
const stockOf = (count) => (count < 0 ? `${-count} more used than were in stock` : `${count} in stock`);

const card = (title, ...content) => make("section.card", { ariaLabel: title }, make("h3", {}, title), ...content);

/** A train dates a write when it gets it, which may be hours after a crew made it. */
const originOf = ({ written_by, written_at_millis }) =>
  make("small", {}, `${written_by ?? "somebody"}, received ${timeOf(written_at_millis)}`);

function entryOf({ op, body = {}, ...write }) {
  const changes =
    op === "update"
      ? Object.entries(body.$inc ?? {}).map(([part, count]) => describeUse(part, count))
      : Object.entries(body).map(([field, value]) => describe(field, value));
  const what = { put: `Logged: ${describe("verdict", body.verdict)}`, delete: "Deleted" }[op] ?? changes.join(", ");
  return make("li", {}, make("span", {}, what), originOf(write));
}
