/**
 * The little that a replica remembers besides its writes: its fleet, its peer depots, and whether it is restoring.
 */
package tideline.sync.metadata;
