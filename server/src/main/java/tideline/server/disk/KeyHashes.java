package tideline.server.disk;

import java.util.Arrays;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import tideline.record.Key;

/** Gathers keys at eight bytes each. The hashes are so wide that even a large batch of other keys meets none by chance. */
final class KeyHashes {
    private static final int MOST_KEYS = 1_000_000;

    private final LongStream.Builder hashes = LongStream.builder();
    private int count;

    void add(Key key) {
        hashes.add(hashOf(key));
        count++;
    }

    boolean isFull() {
        return count >= MOST_KEYS;
    }

    boolean isEmpty() {
        return count == 0;
    }

    /** Ends the gathering. */
    Predicate<Key> toSet() {
        long[] sorted = hashes.build().toArray();
        Arrays.sort(sorted);
        return key -> Arrays.binarySearch(sorted, hashOf(key)) >= 0;
    }

    /** FNV-1a. */
    private static long hashOf(Key key) {
        return (key.collection() + '\0' + key.id())
                .chars()
                .asLongStream()
                .reduce(0xcbf29ce484222325L, (hash, next) -> (hash ^ next) * 0x100000001b3L);
    }
}
