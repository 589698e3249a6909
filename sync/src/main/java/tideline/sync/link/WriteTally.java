package tideline.sync.link;

/** What a link has lately brought, by which a tree tells whether the link is needed. */
public final class WriteTally {
    /** Writes that were new here, and writes that had already come by another link. */
    public record Counts(long fresh, long duplicates) {}

    private long fresh;
    private long duplicates;
    private long usefulMillis;

    /** Since the last call. */
    public Counts take() {
        Counts counts = new Counts(fresh, duplicates);
        fresh = 0;
        duplicates = 0;
        return counts;
    }

    /** When it last brought something new, or was given the chance to. */
    public long usefulMillis() {
        return usefulMillis;
    }

    public void noteUseful(long nowMillis) {
        usefulMillis = nowMillis;
    }

    void count(long freshWrites, long duplicateWrites, long nowMillis) {
        fresh += freshWrites;
        duplicates += duplicateWrites;
        usefulMillis = freshWrites > 0 ? nowMillis : usefulMillis;
    }
}
