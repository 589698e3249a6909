package tideline.base.budget;

/**
 * The division of {@link HeapShare#LINKS}, each part for all links together. They are apart because what fills one can
 * stay for long: a full disk must not keep a replica from sending, nor slow readers keep it from receiving.
 */
public enum LinkShare {
    /** Frames that have begun to arrive. The rest go to files. */
    ARRIVING(3),
    /** Whole frames that the loop has yet to look at. The rest wait their turn, and their sockets are not read. */
    UNSEEN(1),
    /** Peers' writes on their way into the log. A stream that brings more is ended, and asked for again later. */
    UNLOGGED(4),
    /** What cut links had brought of a message. The oldest is dropped. */
    PREFIXES(2),
    /** Frames that are being sent. The rest go to files. */
    LEAVING(4),
    /** A depot's live broadcast. The oldest batch is dropped. */
    BROADCAST(2);

    /** On a small heap each part must still hold the largest usual message. */
    private static final long LEAST_BYTES = 8 << 20;

    private final int sixteenths;

    LinkShare(int sixteenths) {
        this.sixteenths = sixteenths;
    }

    /** In this process. */
    public long bytes() {
        return bytesOf(HeapShare.heapBytes());
    }

    public long bytesOf(long heapBytes) {
        return Math.max(LEAST_BYTES, HeapShare.LINKS.bytesOf(heapBytes) / 16 * sixteenths);
    }
}
