package tideline.store.rocks;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Estimates the time that readers lose to unmerged files, each of which they must consult. Once they have lost as much as
 * an early merge would cost, one is worth it, so the two together never cost much more than the better choice would have.
 * The figures are rough, and journal/everyday-calls.md has their source. Thread-safe.
 */
public final class ReadOverhead {
    /** For reads that are to start no merge. */
    public static final ReadOverhead IGNORED = new ReadOverhead(() -> {});

    // For each unmerged file.
    private static final long SEEK_NANOS = 7_000;
    private static final long LOOK_UP_NANOS = 100;
    private static final long ROW_NANOS = 10;

    private static final long REVIEW_EVERY_NANOS = 5_000_000;

    /** So few cost next to nothing. */
    private static final int FEW_FILES = 4;

    private static final long MERGE_NANOS = 100_000_000;
    private static final long MERGE_NANOS_PER_BYTE = 12;

    /** The unmerged files would be merged some day anyway, so only this part of their bytes counts as an extra cost. */
    private static final int UNMERGED_ONE_IN = 4;

    private final Runnable askForReview;
    private final AtomicLong nanosPerFile = new AtomicLong();
    private long lostNanos;

    /** @param askForReview must not block */
    public ReadOverhead(Runnable askForReview) {
        this.askForReview = askForReview;
    }

    public void noteLookUp() {
        add(LOOK_UP_NANOS);
    }

    public void noteScan(long rows) {
        add(SEEK_NANOS + rows * ROW_NANOS);
    }

    /**
     * Whether a merge is now paid for. If so, the count starts again.
     *
     * @param olderBytes of the merged files that it would rewrite
     */
    synchronized boolean review(int unmergedFiles, long unmergedBytes, long olderBytes) {
        long perFile = nanosPerFile.getAndSet(0);
        lostNanos = unmergedFiles <= FEW_FILES ? 0 : lostNanos + perFile * unmergedFiles;
        if (lostNanos < MERGE_NANOS + MERGE_NANOS_PER_BYTE * (olderBytes + unmergedBytes / UNMERGED_ONE_IN)) {
            return false;
        }
        lostNanos = 0;
        return true;
    }

    @SuppressWarnings("ReferenceEquality")
    private void add(long nanos) {
        if (this != IGNORED) {
            long before = nanosPerFile.getAndAdd(nanos);
            if (before < REVIEW_EVERY_NANOS && before + nanos >= REVIEW_EVERY_NANOS) {
                askForReview.run();
            }
        }
    }
}
