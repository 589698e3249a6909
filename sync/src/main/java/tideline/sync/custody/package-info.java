/** Who holds which writes: which are settled, which are parked here, and which of this replica's own a peer has. */
package tideline.sync.custody;
