// The query box: a selector as JSON, and the fields to sort by as words.

import { parseExactly, postExactly } from "./api.js";
import { byId } from "./dom.js";

export const isQuerying = () => byId("query").open;

/** A page in the form of a scan's, and a note on how it was found. */
export async function queryPage(collection, bookmark, limit) {
  const page = await postExactly("v1/query", { collection, selector: selector(), sort: sort(), bookmark, limit });
  const note = page.index ? `Found with the index ${page.index}.` : "No index fits, so the collection was scanned.";
  return { records: page.records, next: page.bookmark, note };
}

function selector() {
  try {
    return parseExactly(byId("selector").value.trim() || "{}");
  } catch (error) {
    throw new Error(`The selector is not JSON. ${error.message}`);
  }
}

function sort() {
  const terms = byId("sort").value.split(",").map((term) => term.trim());
  return terms.filter(Boolean).map((term) => {
    const [, field, direction = "asc"] = /^(.+?)(?:\s+(asc|desc))?$/.exec(term);
    return { [field]: direction };
  });
}
