/**
 * Whose word a replica takes for a write. A stolen train has a good certificate until it is revoked, so a train is believed
 * only about its own writes. For any other it must show the signature of a depot, or of the writer.
 */
package tideline.sync.trust;
