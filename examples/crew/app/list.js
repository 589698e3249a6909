import { fill, make } from "./dom.js";
import { dangerOf, disputesOf, headingOf, lacksItsPhoto, placeOf } from "./line.js";

export const badgeOf = (job) => make(`span.badge.danger-${dangerOf(job)}`, {}, dangerOf(job) || "✓");

export const marksOf = (job) => [
  disputesOf(job).length > 0 && make("span.mark.dispute", {}, "Crews disagree"),
  lacksItsPhoto(job) && make("span.mark.unsent", {}, "Its photo is missing"),
  job.pending && make("span.mark.unsent", {}, "Not at the depot yet"),
];

export function showList(element, jobs = [], selected, select) {
  const rowOf = (job) =>
    make(
      "button.row",
      { onclick: () => select(job.id), ariaCurrent: String(job.id === selected) },
      badgeOf(job),
      make("span", {}, make("b", {}, headingOf(job)), make("small", {}, placeOf(job), marksOf(job))),
    );
  const groups = { Open: jobs.filter(dangerOf), Fixed: jobs.filter((job) => !dangerOf(job)) };
  fill(element, () =>
    Object.entries(groups)
      .filter(([, group]) => group.length)
      .map(([name, group]) =>
        make("section", { ariaLabel: name }, make("h3", {}, `${name} · ${group.length}`), group.map(rowOf)),
      ),
  );
}
