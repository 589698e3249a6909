// The list of records: one collection's, a query's, or those with conflicts. It holds one page at a time.

import { getExactly } from "./api.js";
import { byId, element } from "./dom.js";
import { counted } from "./format.js";
import { isQuerying, queryPage, typedQuery } from "./query.js";
import { conflictCount, showRecord } from "./record.js";

const PAGE_RECORDS = 50;
const PREVIEW_CHARACTERS = 120;
const LEAST_PAUSE_MILLIS = 2000;

/** A search for conflicts may read every record, so the page spends at most a tenth of its time on repeating one. */
const PAUSE_PER_SEARCH = 10;

let conflictsOnly = false;
let latestRequest = 0;
let search;

export function openRecords(onlyThoseWithConflicts) {
  conflictsOnly = onlyThoseWithConflicts;
  byId("record-search").hidden = conflictsOnly;
  byId("record-search").onsubmit = (event) => {
    event.preventDefault();
    searchAfresh();
  };
  byId("query").ontoggle = () => (byId("prefix").disabled = isQuerying());
  byId("collection").onchange = searchAfresh;
  searchAfresh();
}

function searchAfresh() {
  search = { prefix: byId("prefix").value, query: typedQuery() };
  turnTo();
}

/** Only while the list is empty, so that nothing moves under a person's finger. */
function repeatLater(request) {
  const pause = Math.max(LEAST_PAUSE_MILLIS, PAUSE_PER_SEARCH * (performance.now() - search.beganAt));
  setTimeout(() => {
    if (request !== latestRequest || byId("records-view").hidden) return;
    search.beganAt = performance.now();
    showPage();
  }, pause);
}

/** `isFirst` says that there is nothing to show before `after`. */
async function showPage(after, chosen, isFirst = !after) {
  const request = ++latestRequest;
  const page = await fetchPage(after).catch((error) => ({ records: [], problem: error.message, mayPass: error.status === 503 }));
  if (request !== latestRequest) return;
  // A page of conflicts may have nothing to show, and not be the last.
  if (!page.records.length && page.next) return showPage(page.next, undefined, isFirst);
  // That a later page has become empty says nothing of the earlier ones.
  if (!page.records.length && !isFirst && !page.problem) return showPage();

  const rows = page.records.map((record) => row(record, () => turnTo(after, record)));
  byId("record-list").replaceChildren(...rows.map((button) => element("li", {}, button)));
  byId("record-note").textContent = page.problem ?? [rows.length ? "" : nothingFound(), page.note, coverageOf(page)].join(" ");
  byId("next-page").hidden = !page.next;
  byId("next-page").onclick = () => turnTo(page.next);
  if (page.problem ? page.mayPass : conflictsOnly && !rows.length) repeatLater(request);

  const index = page.records.findIndex((record) => record.id === chosen?.id && record.collection === chosen.collection);
  byId("record").hidden = !rows.length;
  rows[Math.max(index, 0)]?.click();
}

function turnTo(after, chosen) {
  search.beganAt = performance.now();
  byId("record-note").textContent = "Looking…";
  showPage(after, chosen);
}

const coverageOf = ({ scope }) => (scope === undefined ? "" : `This covers only ${scope || "no ranges"}.`);

const nothingFound = () => (conflictsOnly ? "No record has a conflict." : "No records here.");

async function fetchPage(after) {
  if (conflictsOnly) {
    const page = await getExactly("v1/conflicts", { after, limit: PAGE_RECORDS, within: "scope" });
    return { ...page, records: page.records.filter(conflictCount) };
  }

  const { collection, scope } = await chosenCollection();
  if (!collection) return { records: [], scope };
  const page = search.query
    ? await queryPage(collection, search.query, after, PAGE_RECORDS)
    : await getExactly(`v1/records/${collection}`, { prefix: search.prefix, after, limit: PAGE_RECORDS, within: "scope" });
  return { ...page, records: page.records.map((record) => ({ ...record, collection })) };
}

async function chosenCollection() {
  const { collections, scope } = await getExactly("v1/collections", { within: "scope" });
  const menu = byId("collection");
  const chosen = menu.value;
  menu.replaceChildren(...collections.map((name) => element("option", { selected: name === chosen }, name)));
  return { collection: menu.value, scope };
}

function row(record, afterResolving) {
  const conflicts = conflictCount(record);
  const button = element(
    "button",
    {},
    element("b", {}, conflictsOnly ? `${record.collection} / ${record.id}` : record.id),
    conflicts ? element("span", { className: "badge busy" }, counted(conflicts, "conflict")) : null,
    element("code", {}, JSON.stringify(record.body).slice(0, PREVIEW_CHARACTERS)),
  );
  button.onclick = () => {
    byId("record-list").querySelector("[aria-current]")?.removeAttribute("aria-current");
    button.ariaCurrent = "true";
    showRecord(record, afterResolving);
  };
  return button;
}
