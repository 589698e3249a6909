/** What deltas and snapshots share: flow control, the place in the queue, and the lease on the log. */
package tideline.sync.stream;
