/**
 * Decides what may be forgotten: the old end of the log, and old tombstones. A peer that needed either must then take a
 * snapshot, so both wait for age and for the depots. See docs/reclaiming.md.
 */
package tideline.sync.retention;
