/**
 * Snapshots that a depot makes ahead of time, so that a returning train costs it no more than reading some files.
 *
 * <p>The keys are divided into <i>shards</i>. A shard's entries are divided into <i>bands</i> by when their writes
 * arrived, between <i>checkpoints</i> of the store's map, and each band is stored as the pages that go on the wire. A
 * train is sent the bands that hold something it lacks. It is all a cache, which a scan of the store makes again.
 */
package tideline.store.snapshot.prepared;
