/** Records that are too large to merge on the heap. The same rules are applied to them in passes, a window of fields at a time. */
package tideline.record.large;
