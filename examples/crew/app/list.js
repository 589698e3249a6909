import { fill, make } from "./dom.js";
import { dangerOf, disputesOf } from "./line.js";

export const badgeOf = (job) => make(`span.badge.danger-${dangerOf(job)}`, {}, dangerOf(job) || "✓");

export const marksOf = (job) => [
  disputesOf(job).length > 0 && make("span.mark.dispute", {}, "Crews disagree"),
  job.pending && make("span.mark.unsent", {}, "Not at the depot yet"),
];

export function showList(element, jobs = [], selected, select) {
  const rowOf = (job) =>
    make(
      "button.row",
      { onclick: () => select(job.id), ariaCurrent: String(job.id === selected) },
      badgeOf(job),
      make(
        "span",
        {},
        make("b", {}, job.body.title ?? "Untitled"),
        make("small", {}, `km ${job.body.km ?? "?"}`, marksOf(job)),
      ),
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
