package tideline.sync.trust;

/** A signed map that a train has shown, and that is not believed yet. */
record PendingMap(long arrivedMillis, SignedMap signed) {}
