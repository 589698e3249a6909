/** Sends, receives and installs snapshots, for gaps that the log does not cover or that would take too long. */
package tideline.sync.snapshot;
