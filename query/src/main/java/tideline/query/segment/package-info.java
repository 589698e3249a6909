/**
 * How an index is stored: a small log-structured merge tree of immutable segments, much as in Lucene. A segment has a
 * <em>row</em> for each of its records, in order of key, and <em>entries</em> that list those rows in the index's own
 * order. When a record changes, its row is marked dead and a new segment gets another, so each record has at most one
 * live row. This package does not know what rows and entries say.
 */
package tideline.query.segment;
