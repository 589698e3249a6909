package tideline.testkit;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** One file, as programs see it and as it is on the platter, with the changes that lie between. */
final class Inode {
    private static final int MOST_PIECES = 8;

    private final List<Change> unsynced = new ArrayList<>();
    private final FileContents durable;
    private FileContents visible;

    private sealed interface Change {}

    private record Written(int offset, byte[] bytes) implements Change {}

    private record Truncated(int size) implements Change {}

    Inode(FileContents contents) {
        durable = contents.copy();
        visible = contents.copy();
    }

    FileContents durable() {
        return durable;
    }

    FileContents visible() {
        return visible;
    }

    void write(int offset, byte[] bytes) {
        if (bytes.length > 0) {
            visible.write(offset, bytes, 0, bytes.length);
            unsynced.add(new Written(offset, bytes));
        }
    }

    void truncate(int size) {
        visible.truncate(size);
        unsynced.add(new Truncated(size));
    }

    void sync() {
        unsynced.forEach(this::persist);
        unsynced.clear();
    }

    /** As Linux does after a failed fsync: what was written stays visible, and no later fsync will save it. */
    void abandonUnsynced() {
        unsynced.clear();
    }

    /** Each unsynced change is lost, kept or torn, whatever happened to the others. */
    void crash(RandomGenerator random, int sectorBytes) {
        for (Change change : unsynced) {
            int fate = random.nextInt(3);
            if (fate == 1 && change instanceof Written written) {
                tear(written, random);
            } else if (fate == 2) {
                persist(change);
            }
        }
        if (sectorBytes > 1) {
            unsynced.forEach(change -> destroySectors(change, random, sectorBytes));
        }
        unsynced.clear();
        visible = durable.copy();
    }

    void flipBit(int offset) {
        visible.flipBit(offset);
        durable.flipBit(offset);
    }

    private void persist(Change change) {
        switch (change) {
            case Written(int offset, byte[] bytes) -> durable.write(offset, bytes, 0, bytes.length);
            case Truncated(int size) -> durable.truncate(size);
        }
    }

    private void destroySectors(Change change, RandomGenerator random, int sectorBytes) {
        int from = change instanceof Written written ? written.offset() : ((Truncated) change).size();
        // Cutting a file within a sector writes zeros over the rest of it.
        int until = change instanceof Written written ? from + written.bytes().length : from;
        for (int at = from - from % sectorBytes; at < Math.min(until, durable.size()); at += sectorBytes) {
            if (random.nextInt(3) == 0) {
                byte[] rubbish = new byte[Math.min(sectorBytes, durable.size() - at)];
                if (random.nextBoolean()) {
                    random.nextBytes(rubbish);
                }
                durable.write(at, rubbish, 0, rubbish.length);
            }
        }
    }

    private void tear(Written written, RandomGenerator random) {
        byte[] bytes = written.bytes();
        int longestPiece = 1 + 2 * bytes.length / MOST_PIECES;
        for (int from = 0; from < bytes.length; ) {
            int length = Math.min(1 + random.nextInt(longestPiece), bytes.length - from);
            if (random.nextInt(4) > 0) {
                durable.write(written.offset() + from, bytes, from, length);
            }
            from += length;
        }
    }
}
