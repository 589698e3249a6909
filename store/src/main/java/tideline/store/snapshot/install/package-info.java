/** Checks a peer's snapshot, and turns it into sorted files that the store takes in at one instant. */
package tideline.store.snapshot.install;
