/**
 * Merging: what a set of writes to one record adds up to, whatever order they came in. This turns writes into {@linkplain
 * tideline.record.entry entries}, and reduces, trims and reads whole strings of them.
 */
package tideline.record.merge;
