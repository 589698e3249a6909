// The query box: a selector as JSON, and the fields to sort by as words.

import { postExactly } from "./api.js";
import { byId } from "./dom.js";

export const isQuerying = () => byId("query").open;

/** What the box says now. Later pages keep to that, whatever is typed meanwhile. */
export const typedQuery = () => (isQuerying() ? { selector: byId("selector").value, sort: byId("sort").value } : undefined);

/** A page in the form of a scan's, and a note on how it was found. */
export async function queryPage(collection, query, bookmark, limit) {
  const rest = JSON.stringify({ collection, sort: sortOf(query.sort), bookmark, limit });
  const page = await postExactly("v1/query?within=scope", `{"selector":${selectorOf(query.selector)},${rest.slice(1)}`);
  const note = page.index ? `Found with the index ${page.index}.` : "No index fits, so the collection was scanned.";
  return { records: page.records, next: page.bookmark, scope: page.scope, note };
}

/** As it was typed. Parsing would keep only the last of a key that comes twice, and so drop a condition. */
function selectorOf(typed) {
  const text = typed.trim() || "{}";
  try {
    JSON.parse(text);
    return text;
  } catch (error) {
    throw new Error(`The selector is not JSON. ${error.message}`);
  }
}

function sortOf(typed) {
  const terms = typed.split(",").map((term) => term.trim());
  return terms.filter(Boolean).map((term) => {
    const [, minus, field, direction] = /^(-?)(.+?)(?:\s+(asc|desc)(?:ending)?)?$/i.exec(term);
    return direction ? { [minus + field]: direction.toLowerCase() } : { [field]: minus ? "desc" : "asc" };
  });
}
