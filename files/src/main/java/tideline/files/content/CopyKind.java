package tideline.files.content;

/** What a replica's copy of a file is. If a crash leaves two copies of one file, the earlier kind here is the one to keep. */
public enum CopyKind {
    /** Uploaded here, and not known to be on two depots. */
    UNSENT,
    /** One of the copies that the depots keep for the fleet. */
    KEPT,
    /** Was one of those two, and has a bad chunk. Its other chunks still serve. Once it is repaired it counts as unsent. */
    DAMAGED,
    /** A train's copy of a file that depots keep. */
    CACHED,
    /** The chunks that have been fetched so far, which may not be durable, or a cached copy that has a bad chunk. */
    PARTIAL;

    public boolean isWhole() {
        return this != DAMAGED && this != PARTIAL;
    }

    /** Whether it may be deleted at any time. */
    public boolean isDisposable() {
        return this == CACHED || this == PARTIAL;
    }
}
