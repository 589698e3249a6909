package tideline.base.budget;

/**
 * The one division of the heap. Each share is the most that its user may take, so the shares add up to no more than
 * the heap, and a new user's share has to come out of somebody else's. Nothing else may ask how large the heap is,
 * which a test enforces.
 */
public enum HeapShare {
    /** Writes that the store has yet to flush, and the threads that fold them or that make and merge snapshots. */
    RUNS(270),
    /** All that peers make a replica hold, whatever their number. {@link LinkShare} divides it. */
    LINKS(120),

    /** The store's caches of the records that are read and written most. */
    CACHES(35),

    /** The shard that a depot is making into a prepared snapshot. */
    PREPARING(47),

    /** The users' tokens that have been checked, with their rights. */
    USERS(8),

    INDEXES(98),
    /** The latest changed records, as text that all live syncs share. */
    SYNCS(20),

    /** Clients' writes, from when their bodies are parsed until they are saved. */
    EDITS(70),

    /** The lists of the values that one commit replaces. */
    REPLACED(75),

    /** Chunks of files on their way, the list of cached files, and the marks of reclaiming. */
    FILES(25),

    /** The head and the buffers of each HTTP connection, and the text of its query. */
    CONNECTIONS(137),

    /** Bodies that are still arriving. They are apart from answers so that no reader can hold up a write. */
    BODY_SPOOLS(10),

    /** Answers that their clients have yet to read. */
    ANSWER_SPOOLS(10),

    /** What running reads take to merge large records. */
    READERS(45),

    /** What long scans have read ahead. */
    SCANS(10),

    /** What long queries keep while they pause: the query itself, and the best keys so far. */
    PAUSED_QUERIES(20);

    private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

    private final int thousandths;

    HeapShare(int thousandths) {
        this.thousandths = thousandths;
    }

    /** For the few who must know that a heap is small. Anything that takes memory takes a share. */
    public static long heapBytes() {
        return HEAP_BYTES;
    }

    /** In this process. */
    public long bytes() {
        return bytesOf(HEAP_BYTES);
    }

    public long bytesOf(long heapBytes) {
        return heapBytes / 1000 * thousandths;
    }
}
