/**
 * Decides how far tombstones may be dropped. Any choice is safe, since a peer that lacks a dropped tombstone is
 * sent a whole snapshot. That is dear, so the choice waits for age, and for the depots. See docs/reclaiming.md.
 */
package tideline.sync.retention;
