package tideline.files.reclaim;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.files.content.FileId;

/**
 * The files that were found to have no reference, by their short hashes, at 17 bytes each. Any that it has no room for wait
 * for a later scan.
 */
final class FileMarks {
    /** Their order is part of the saved form. */
    enum Mark {
        NONE,
        UNREFERENCED,
        /** Its grace period is over, and it goes when the polls end. */
        CONDEMNED,
        /** Remembered so that a depot which has yet to reclaim it does not send it back. */
        RECLAIMED
    }

    private static final Mark[] MARKS = Mark.values();

    private final int capacity;
    private long[] hashes = {};
    private long[] sinceMillis = {};
    private byte[] marks = {};
    private final int[] counts = new int[MARKS.length];

    FileMarks(int capacity) {
        this.capacity = capacity;
    }

    Mark get(long hash) {
        int at = Arrays.binarySearch(hashes, hash);
        return at < 0 ? Mark.NONE : MARKS[marks[at]];
    }

    boolean isAwaitingDeletion(long hash) {
        Mark mark = get(hash);
        return mark == Mark.UNREFERENCED || mark == Mark.CONDEMNED;
    }

    int count(Mark mark) {
        return counts[mark.ordinal()];
    }

    int awaitingDeletion() {
        return count(Mark.UNREFERENCED) + count(Mark.CONDEMNED);
    }

    /** How many more may be added. A quarter of the room is kept for those that have been reclaimed. */
    int room() {
        return Math.max(0, capacity - capacity / 4 - awaitingDeletion());
    }

    /** Does nothing unless the file has that mark now. */
    void change(long hash, Mark from, Mark to) {
        int at = Arrays.binarySearch(hashes, hash);
        if (at >= 0 && marks[at] == from.ordinal()) {
            set(at, to);
        }
    }

    /** Changes those that were found at or before that time. */
    void changeAll(Mark from, long untilMillis, Mark to) {
        for (int at = 0; at < marks.length; at++) {
            if (marks[at] == from.ordinal() && sinceMillis[at] <= untilMillis) {
                set(at, to);
            }
        }
    }

    List<Integer> groupsWith(Mark mark) {
        return indexesWith(mark)
                .map(at -> FileId.groupOf(hashes[at]))
                .distinct()
                .boxed()
                .toList();
    }

    /** Marks as unreferenced those that are not marked so already. The reclaimed files that were found first make room. */
    void addAll(LongStream found, long nowMillis) {
        long[] sorted = found.filter(hash -> !isAwaitingDeletion(hash))
                .limit(room())
                .sorted()
                .toArray();
        // Files that differ only in their roots share a hash.
        long[] added = IntStream.range(0, sorted.length)
                .filter(i -> i == 0 || sorted[i] != sorted[i - 1])
                .mapToLong(i -> sorted[i])
                .toArray();
        if (added.length == 0) {
            return;
        }
        Arrays.stream(added).forEach(hash -> change(hash, Mark.RECLAIMED, Mark.NONE));
        int excess = awaitingDeletion() + count(Mark.RECLAIMED) + added.length - capacity;
        if (excess > 0) {
            long[] times = indexesWith(Mark.RECLAIMED)
                    .mapToLong(at -> sinceMillis[at])
                    .sorted()
                    .toArray();
            changeAll(Mark.RECLAIMED, times[excess - 1], Mark.NONE);
        }
        merge(added, nowMillis);
    }

    void writeTo(ByteWriter out) {
        out.varLong(marks.length - count(Mark.NONE));
        for (int at = 0; at < marks.length; at++) {
            if (marks[at] != Mark.NONE.ordinal()) {
                out.fixedLong(hashes[at]).varLong(sinceMillis[at]).oneByte(marks[at]);
            }
        }
    }

    /** A poll does not outlive its process, so no file is condemned. */
    static FileMarks readFrom(ByteReader in, int capacity) {
        int size = (int) in.upTo(in.remaining());
        var read = new FileMarks(Math.max(capacity, size));
        read.resize(size);
        for (int at = 0; at < size; at++) {
            read.hashes[at] = in.fixedLong();
            read.sinceMillis[at] = in.varLong();
            read.set(at, in.oneByte() == Mark.RECLAIMED.ordinal() ? Mark.RECLAIMED : Mark.UNREFERENCED);
        }
        return read;
    }

    private void merge(long[] added, long nowMillis) {
        long[] oldHashes = hashes;
        long[] oldSinceMillis = sinceMillis;
        byte[] oldMarks = marks;
        resize(marks.length - count(Mark.NONE) + added.length);
        for (int at = 0, old = 0, next = 0; old < oldMarks.length || next < added.length; ) {
            if (old < oldMarks.length && oldMarks[old] == Mark.NONE.ordinal()) {
                old++;
            } else if (next == added.length || (old < oldMarks.length && oldHashes[old] < added[next])) {
                put(at++, oldHashes[old], oldSinceMillis[old], MARKS[oldMarks[old++]]);
            } else {
                put(at++, added[next++], nowMillis, Mark.UNREFERENCED);
            }
        }
    }

    private void resize(int size) {
        hashes = new long[size];
        sinceMillis = new long[size];
        marks = new byte[size];
        Arrays.fill(counts, 0);
        counts[Mark.NONE.ordinal()] = size;
    }

    private void put(int at, long hash, long millis, Mark mark) {
        hashes[at] = hash;
        sinceMillis[at] = millis;
        set(at, mark);
    }

    private void set(int at, Mark mark) {
        counts[marks[at]]--;
        marks[at] = (byte) mark.ordinal();
        counts[marks[at]]++;
    }

    private IntStream indexesWith(Mark mark) {
        return IntStream.range(0, marks.length).filter(at -> marks[at] == mark.ordinal());
    }
}
