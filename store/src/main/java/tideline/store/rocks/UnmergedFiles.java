package tideline.store.rocks;

/**
 * Decides whether flushes have got too far ahead of compaction. Only their own files count. An installed snapshot may
 * bring thousands at once, which take minutes to merge, and holding flushes back for that would stop clients' writes
 * while freeing nothing. For one thread at a time.
 */
final class UnmergedFiles {
    private static final int MAX_FLUSHED = 3_000;

    /** Whatever is there at the first look may be from before a restart. */
    private long excused = Long.MAX_VALUE;

    /** Excuses all that are there at the next look. */
    void noteInstall() {
        excused = Long.MAX_VALUE;
    }

    boolean areTooMany(long files) {
        excused = Math.min(excused, files);
        return files - excused > MAX_FLUSHED;
    }
}
