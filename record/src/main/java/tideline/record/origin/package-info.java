/** Turns edits into writes at the replica that takes them, which alone looks up the values that they replace. */
package tideline.record.origin;
