// The query box: a selector as JSON, and the fields to sort by as words.

import { postExactly } from "./api.js";
import { byId } from "./dom.js";

export const isQuerying = () => byId("query").open;

/** A page in the form of a scan's, and a note on how it was found. */
export async function queryPage(collection, bookmark, limit) {
  const rest = JSON.stringify({ collection, sort: sort(), bookmark, limit });
  const page = await postExactly("v1/query?within=scope", `{"selector":${selector()},${rest.slice(1)}`);
  const note = page.index ? `Found with the index ${page.index}.` : "No index fits, so the collection was scanned.";
  return { records: page.records, next: page.bookmark, note };
}

/** As it was typed. Parsing would keep only the last of a key that comes twice, and so drop a condition. */
function selector() {
  const text = byId("selector").value.trim() || "{}";
  try {
    JSON.parse(text);
    return text;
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
