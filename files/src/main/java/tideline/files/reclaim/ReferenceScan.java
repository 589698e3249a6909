package tideline.files.reclaim;

import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import tideline.base.budget.HeapShare;
import tideline.base.bytes.BloomFilter;
import tideline.files.catalog.FileCatalog;
import tideline.files.content.CopyKind;
import tideline.files.content.FileId;
import tideline.files.host.FileEnvironment;
import tideline.files.search.Mention;
import tideline.files.search.StoreSearch;
import tideline.record.range.RangeSet;

/**
 * One search of the store for the files here that no value refers to, by mark and sweep. The marks are a Bloom filter, so a
 * few such files are missed. Each scan hashes differently, and misses others. On the loop.
 */
final class ReferenceScan {
    private static final int FEWEST_KEYS = 1 << 12;

    private static final int BITS_A_KEY = 16;

    /** With more files than this, more are missed. */
    private static final long MOST_KEYS = HeapShare.FILES.bytes() / 10 * Byte.SIZE / BITS_A_KEY;

    private final FileEnvironment env;
    private final FileCatalog catalog;
    private final long salt;

    /** The fleet has many times as many references as this replica has files, and they would fill the other filter. */
    private final BloomFilter held;

    private final BitSet heldGroups = new BitSet();
    private final BloomFilter referenced;
    private boolean isAbandoned;

    ReferenceScan(FileEnvironment env, FileCatalog catalog) {
        this.env = env;
        this.catalog = catalog;
        salt = env.host().random().nextLong();
        int keys = (int) Math.max(FEWEST_KEYS, Math.min(catalog.tally().count(), MOST_KEYS));
        held = new BloomFilter(keys, BITS_A_KEY);
        referenced = new BloomFilter(keys, BITS_A_KEY);
    }

    /**
     * @param each is shown every value that names a file, and must pass its hashes to {@link #noteReference}
     * @param then is given the short hashes of files that have no reference, and are not yet marked
     */
    void run(FileMarks marks, Consumer<Mention> each, Consumer<LongStream> then) {
        forEachFile(
                this::noteHeld,
                () -> new StoreSearch(env).scan(RangeSet.ALL, each, isRead -> {
                    isAbandoned |= !isRead;
                    sweep(marks, then);
                }));
    }

    void noteReference(long hash) {
        if (mayBeHeld(hash)) {
            referenced.add(salted(hash));
        }
    }

    /** It then finds nothing. */
    void abandon() {
        isAbandoned = true;
    }

    private void sweep(FileMarks marks, Consumer<LongStream> then) {
        LongStream.Builder found = LongStream.builder();
        int[] room = {marks.room()};
        LongConsumer note = hash -> {
            if (isUnreferenced(hash) && !marks.isAwaitingDeletion(hash) && room[0] > 0) {
                room[0]--;
                found.add(hash);
            }
        };
        // A write may name a file while the sweep goes on.
        forEachFile(note, () -> then.accept(found.build().filter(this::isUnreferenced)));
    }

    private boolean isUnreferenced(long hash) {
        return !isAbandoned && mayBeHeld(hash) && !referenced.mayHold(salted(hash));
    }

    private void noteHeld(long hash) {
        heldGroups.set(FileId.groupOf(hash));
        held.add(salted(hash));
    }

    private boolean mayBeHeld(long hash) {
        return heldGroups.get(FileId.groupOf(hash)) && held.mayHold(salted(hash));
    }

    private long salted(long hash) {
        return new SplittableRandom(hash ^ salt).nextLong();
    }

    private void forEachFile(LongConsumer each, Runnable then) {
        forEachFile(catalog.tally().groupsWith(CopyKind.values()).iterator(), each, then);
    }

    private void forEachFile(Iterator<Integer> groups, LongConsumer each, Runnable then) {
        if (!groups.hasNext()) {
            then.run();
            return;
        }
        catalog.list(groups.next(), copies -> {
            copies.orElse(List.of()).stream()
                    .filter(copy -> copy.kind() != CopyKind.UNSENT)
                    .forEach(copy -> each.accept(copy.id().shortHash()));
            forEachFile(groups, each, then);
        });
    }
}
