package tideline.record.origin;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import tideline.record.Replaced;

/** Bounds the memory that it takes to work out, and to list, what some edits replace. From any thread. */
public final class ReplacedBudget {
    static final int TAG_BYTES = 64;
    static final int NAME_BYTES = 48;

    private final AtomicLong leftBytes;

    public ReplacedBudget(long bytes) {
        leftBytes = new AtomicLong(bytes);
    }

    public static long heapBytesOf(List<Replaced> list) {
        long bytes = 0;
        for (Replaced entry : list) {
            bytes += TAG_BYTES;
            for (String name : entry.fields()) {
                bytes += NAME_BYTES + name.length();
            }
        }
        return bytes;
    }

    public void spend(long bytes) {
        if (leftBytes.addAndGet(-bytes) < 0) {
            throw new TooMuchToReplaceException();
        }
    }
}
