/**
 * The merge rules: what a set of writes to one record adds up to, whatever order they came in.
 *
 * <p>A write becomes <em>entries</em>: a {@link tideline.record.merge.RecordVersion} for what it sets, and a {@link
 * tideline.record.merge.Tombstone} for what it replaces. A record's state is a string of entries, so joining two strings
 * merges two states, and the {@link tideline.record.merge.EntryReducer} then drops whatever can never matter again.
 */
package tideline.record.merge;
