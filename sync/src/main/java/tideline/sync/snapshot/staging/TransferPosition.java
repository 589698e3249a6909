package tideline.sync.snapshot.staging;

import java.util.Arrays;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;

/** Where a transfer stands, as far as can be told from its entries without decoding them. */
final class TransferPosition {
    private static final byte[] FIRST_KEY = {};

    private final Lineage lineage;
    private long entries;
    private long entriesBeforeLastSnapshot;
    private boolean compacted;
    private ClockMap ceiling = ClockMap.EMPTY;

    private ClockMap firstMap = ClockMap.EMPTY;
    private ClockMap appliedAtStart = ClockMap.EMPTY;
    private long entriesBeforeTail;
    private boolean isInPass;
    private boolean hasEndedAPass;
    private byte[] nextKey = FIRST_KEY;
    private long snapshotId;
    private ClockMap snapshotMap = ClockMap.EMPTY;
    private long snapshotChunks;

    private long sizeBytes;
    private boolean hasChunksSinceKey;
    private boolean hasSnapshotAdvanced = true;

    TransferPosition(Lineage lineage) {
        this.lineage = lineage;
    }

    void advance(SpoolEntry entry) {
        switch (entry) {
            case SpoolEntry.Start start -> start(start);
            case SpoolEntry.Chunk(var bytes) -> {
                snapshotChunks++;
                sizeBytes += bytes.length;
                hasChunksSinceKey = true;
            }
            case SpoolEntry.KeyReached(var key) -> {
                if (Arrays.compareUnsigned(key, nextKey) > 0) {
                    nextKey = key;
                    hasSnapshotAdvanced = true;
                }
                hasChunksSinceKey = false;
            }
            case SpoolEntry.Confined _ -> {}
            case SpoolEntry.End() -> endPass();
            case SpoolEntry.Writes(var blocks) ->
                sizeBytes += blocks.stream().mapToLong(block -> block.length).sum();
        }
        entries++;
    }

    long entries() {
        return entries;
    }

    /** Or before the tries that led up to it, if they got nowhere. A damaged source may have made thousands. */
    long entriesBeforeLastSnapshot() {
        return entriesBeforeLastSnapshot;
    }

    /** Whether it began although a log covered the gap. */
    boolean isCompacted() {
        return compacted;
    }

    ClockMap ceiling() {
        return ceiling;
    }

    /** Of the first snapshot that has completed any key, or else of the latest. */
    ClockMap firstMap() {
        return firstMap;
    }

    ClockMap appliedAtStart() {
        return appliedAtStart;
    }

    /** 0 unless the last entries are blocks of writes. */
    long entriesBeforeTail() {
        return isInPass || entriesBeforeTail == entries ? 0 : entriesBeforeTail;
    }

    boolean isInPass() {
        return isInPass;
    }

    boolean hasEndedAPass() {
        return hasEndedAPass;
    }

    boolean hasChunksSinceKey() {
        return hasChunksSinceKey;
    }

    byte[] nextKey() {
        return nextKey;
    }

    /** Of the snapshot that is unfinished, or 0. */
    long snapshotId() {
        return snapshotId;
    }

    ClockMap snapshotMap() {
        return snapshotMap;
    }

    long snapshotChunks() {
        return snapshotChunks;
    }

    long sizeBytes() {
        return sizeBytes;
    }

    private void start(SpoolEntry.Start start) {
        appliedAtStart = entries == 0 ? start.applied() : appliedAtStart;
        compacted = entries == 0 ? start.compacted() : compacted;
        entriesBeforeLastSnapshot = hasSnapshotAdvanced ? entries : entriesBeforeLastSnapshot;
        hasSnapshotAdvanced = false;
        firstMap = hasEndedAPass || nextKey.length > 0 ? firstMap : start.map();
        ceiling = ceiling.join(start.map(), lineage);
        isInPass = true;
        snapshotId = start.snapshotId();
        snapshotMap = start.map();
        snapshotChunks = 0;
        hasChunksSinceKey = false;
    }

    private void endPass() {
        isInPass = false;
        hasEndedAPass = true;
        hasSnapshotAdvanced = true;
        entriesBeforeTail = entries + 1;
        nextKey = FIRST_KEY;
        snapshotId = 0;
        snapshotChunks = 0;
        hasChunksSinceKey = false;
    }
}
