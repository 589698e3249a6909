/**
 * The entries that a record is stored as, and the rules that say which of them still matter.
 *
 * <p>A write becomes a {@link tideline.record.entry.RecordVersion} for what it sets, and a {@link
 * tideline.record.entry.Tombstone} for what it replaces. A record's state is a string of entries, so joining two strings
 * merges two states, and the {@link tideline.record.entry.EntryReducer} then drops whatever can never matter again.
 */
package tideline.record.entry;
