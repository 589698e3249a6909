package tideline.files.catalog;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tideline.files.content.CopyKind;
import tideline.files.content.CopyName;

/**
 * How many copies of each kind the disk has in each group. Its size does not depend on their number. The lane changes it
 * together with the disk, and any thread may read it.
 */
public final class FileTally {
    private static final int KINDS = CopyKind.values().length;

    /**
     * The kept copies of one group.
     *
     * @param digest the sum of their {@linkplain FileId#fingerprint fingerprints}
     */
    public record Summary(long count, long digest) {}

    private static final class Sums {
        final long[] counts = new long[KINDS];
        final long[] bytes = new long[KINDS];
        long digest;

        void add(CopyName copy, int sign) {
            counts[copy.kind().ordinal()] += sign;
            bytes[copy.kind().ordinal()] += sign * copy.id().sizeBytes();
            digest += copy.kind() == CopyKind.KEPT ? sign * copy.id().fingerprint() : 0;
        }

        void add(Sums other, int sign) {
            Arrays.setAll(counts, kind -> counts[kind] + sign * other.counts[kind]);
            Arrays.setAll(bytes, kind -> bytes[kind] + sign * other.bytes[kind]);
        }
    }

    private final SortedMap<Integer, Sums> groups = new TreeMap<>();
    private final Sums total = new Sums();
    private final BitSet uncounted = new BitSet();
    private boolean knowsGroups;

    /** Until then, any group may have copies that {@link #groupsWith} does not lead to. */
    public synchronized boolean knowsGroups() {
        return knowsGroups;
    }

    /** Until then, the figures leave out some groups. */
    public synchronized boolean isComplete() {
        return knowsGroups && uncounted.isEmpty();
    }

    public synchronized long count() {
        return Arrays.stream(total.counts).sum();
    }

    public synchronized long count(CopyKind kind) {
        return total.counts[kind.ordinal()];
    }

    /** A partial copy counts at its full size. */
    public synchronized long bytes(CopyKind kind) {
        return total.bytes[kind.ordinal()];
    }

    public synchronized Summary summaryOf(int group) {
        return groups.get(group) instanceof Sums sums
                ? new Summary(sums.counts[CopyKind.KEPT.ordinal()], sums.digest)
                : new Summary(0, 0);
    }

    /** In ascending order. It includes those that have yet to be counted. */
    public synchronized List<Integer> groupsWith(CopyKind... kinds) {
        var found = (BitSet) uncounted.clone();
        groups.forEach((group, sums) -> {
            for (CopyKind kind : kinds) {
                if (sums.counts[kind.ordinal()] > 0) {
                    found.set(group);
                }
            }
        });
        return found.stream().boxed().toList();
    }

    /** @param onDisk the groups that may have copies, each of which must yet be counted */
    synchronized void noteGroups(List<Integer> onDisk) {
        onDisk.forEach(uncounted::set);
        knowsGroups = true;
    }

    synchronized boolean isCounted(int group) {
        return knowsGroups && !uncounted.get(group);
    }

    /** Negative if there is none. */
    synchronized int nextUncounted(int fromGroup) {
        return uncounted.nextSetBit(fromGroup);
    }

    synchronized boolean mayHave(CopyName copy) {
        int group = copy.id().group();
        return !isCounted(group)
                || (groups.get(group) instanceof Sums sums
                        && sums.counts[copy.kind().ordinal()] > 0);
    }

    void recount(int group, List<CopyName> copies) {
        var sums = new Sums();
        copies.forEach(copy -> sums.add(copy, 1));
        synchronized (this) {
            if (groups.put(group, sums) instanceof Sums before) {
                total.add(before, -1);
            }
            total.add(sums, 1);
            uncounted.clear(group);
        }
    }

    /** Either is null for a copy that is new, or gone. */
    synchronized void move(@Nullable CopyName from, @Nullable CopyName to) {
        add(from, -1);
        add(to, 1);
    }

    private void add(@Nullable CopyName copy, int sign) {
        if (copy != null && isCounted(copy.id().group())) {
            groups.computeIfAbsent(copy.id().group(), _ -> new Sums()).add(copy, sign);
            total.add(copy, sign);
        }
    }
}
