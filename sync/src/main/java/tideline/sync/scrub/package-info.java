/** Looks for rot in the background, by checksums and by comparing records with a peer. */
package tideline.sync.scrub;
