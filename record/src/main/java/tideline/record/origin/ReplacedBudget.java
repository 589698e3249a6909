package tideline.record.origin;

import java.util.concurrent.atomic.AtomicLong;
import tideline.base.budget.HeapShare;
import tideline.record.entry.EntrySlice;

/**
 * Bounds the memory that one commit takes to say what it replaces. A request's size says nothing about that: a delete
 * of thirty bytes may have to name thousands of writers. From any thread.
 */
final class ReplacedBudget {
    private static final int TAG_BYTES = 64;
    private static final int NAME_BYTES = 48;

    private final AtomicLong leftBytes = new AtomicLong(HeapShare.REPLACED.bytes());

    void spendOnTag() {
        spend(TAG_BYTES);
    }

    void spendOnName(EntrySlice name) {
        spend(NAME_BYTES + name.size());
    }

    private void spend(int bytes) {
        if (leftBytes.addAndGet(-bytes) < 0) {
            throw new TooMuchToReplaceException();
        }
    }
}
