package tideline.sync.slice;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.MalformedException;
import tideline.base.disk.Disk;
import tideline.base.disk.DiskFullException;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.log.Log;
import tideline.log.LogRead;
import tideline.record.block.Block;
import tideline.record.block.Blocks;
import tideline.record.block.KeySplit;
import tideline.record.block.RowFilter;
import tideline.sync.model.SyncTuning;

/**
 * A second copy of a depot's recent log, in stretches that are split by key, so that a scoped backlog costs what the scope holds.
 * It may lack any stretch, and the log is then filtered. A stretch is used only if this process made it, or has compared it with the log.
 *
 * <p>One thread at a time may change it, and any may read it.
 */
public final class RangeIndex {
    /** A scope of a twentieth then decodes about half as much again as it holds. More ranges cost more to make than they save. */
    private static final int RANGES = 64;

    /** In shortest backlogs. Each range has a cost for every writer and every column, so it needs a few thousand rows. */
    private static final int STRETCH_BACKLOGS = 2;

    /** A stretch is decoded whole, in about this share of the heap at most. */
    private static final int HEAP_ONE_IN = 32;

    private final Disk disk;
    private final Log log;
    private final SyncTuning tuning;
    private final long mostRawBytes;
    private final NavigableMap<Long, StretchFile> byStart = new TreeMap<>();

    /** Stretches that could not be read, and whose files have yet to be deleted. */
    private final List<StretchFile> dropped = new ArrayList<>();

    public RangeIndex(Disk disk, Log log, SyncTuning tuning, long heapBytes) {
        this.disk = disk;
        this.log = log;
        this.tuning = tuning;
        mostRawBytes = heapBytes / HEAP_ONE_IN;
    }

    /** Whether the log has a stretch's worth from this position on, whose blocks will not be joined any more. Does no IO. */
    public boolean isDueAt(long position) {
        long writes = log.repackedThrough() - position;
        return writes >= STRETCH_BACKLOGS * tuning.liveWrites()
                || (writes > 0
                        && writes * log.bytesPerWriteFrom(position)
                                >= log.limits().segmentBytes());
    }

    /** Adds the stretch that starts at a position, or passes over what cannot be read. Returns where the next starts. */
    public long addAt(long position) {
        long limit = log.repackedThrough();
        List<Block> blocks = new ArrayList<>();
        long writes = 0;
        long rawBytes = 0;
        reading:
        while (position + writes < limit) {
            List<Block> more = blocksAt(position + writes, limit);
            if (more.isEmpty()) {
                break;
            }
            for (Block block : more) {
                rawBytes += block.rawBytes();
                if (writes >= STRETCH_BACKLOGS * tuning.liveWrites() || (writes > 0 && rawBytes > mostRawBytes)) {
                    break reading;
                }
                blocks.add(block);
                writes += block.writeCount();
            }
        }
        int joinable = KeySplit.countJoinable(blocks);
        if (joinable == 0) {
            return limit;
        }
        try {
            return add(StretchFile.write(disk, position, blocks.subList(0, joinable), RANGES))
                    .to();
        } catch (UncheckedIOException | DiskFullException failure) {
            disk.delete(StretchFile.nameOf(position));
            throw failure;
        }
    }

    /** Takes over those of an earlier process's files that were made from this very log, and deletes the rest. */
    void adopt(List<String> names) {
        for (String name : names) {
            if (findSound(name) instanceof StretchFile found) {
                add(found);
            } else {
                disk.delete(name);
            }
        }
    }

    synchronized @Nullable StretchFile holding(long position) {
        Map.Entry<Long, StretchFile> entry = byStart.floorEntry(position);
        return entry != null && position < entry.getValue().to() ? entry.getValue() : null;
    }

    /** See {@link StretchFile#read}. Null too if it cannot be read, and the stretch is then dropped. */
    @Nullable
    KeySplit read(StretchFile stretch, RowFilter filter) {
        try {
            return stretch.read(disk, filter);
        } catch (MalformedException | UncheckedIOException _) {
            drop(stretch);
            return null;
        }
    }

    /** The position after the last stretch, or -1. */
    synchronized long end() {
        return byStart.isEmpty() ? -1 : byStart.lastEntry().getValue().to();
    }

    synchronized long sizeBytes() {
        return byStart.values().stream().mapToLong(StretchFile::sizeBytes).sum();
    }

    /**
     * Drops the oldest stretches while there are too many bytes, or the first is stale. Does no IO.
     *
     * @param isStale is given the position of a stretch's last write
     * @return whether there are files to {@linkplain #deleteDropped delete}
     */
    synchronized boolean trim(long mostBytes, LongPredicate isStale) {
        for (long bytes = sizeBytes(); !byStart.isEmpty(); ) {
            StretchFile first = byStart.firstEntry().getValue();
            if (bytes <= mostBytes && !isStale.test(first.to() - 1)) {
                break;
            }
            drop(first);
            bytes -= first.sizeBytes();
        }
        return !dropped.isEmpty();
    }

    void deleteDropped() {
        takeDropped().forEach(stretch -> disk.delete(stretch.name()));
    }

    private synchronized List<StretchFile> takeDropped() {
        List<StretchFile> taken = List.copyOf(dropped);
        dropped.clear();
        return taken;
    }

    private synchronized StretchFile add(StretchFile stretch) {
        byStart.put(stretch.from(), stretch);
        return stretch;
    }

    private synchronized void drop(StretchFile stretch) {
        if (byStart.remove(stretch.from(), stretch)) {
            dropped.add(stretch);
        }
    }

    private @Nullable StretchFile findSound(String name) {
        try {
            StretchFile found = StretchFile.find(disk, name);
            long fingerprint = 0;
            long position = found.from();
            for (List<Block> blocks = blocksAt(position, found.to());
                    !blocks.isEmpty();
                    blocks = blocksAt(position, found.to())) {
                for (Block block : blocks) {
                    fingerprint = StretchFile.fingerprint(fingerprint, block);
                }
                position += Blocks.writeCount(blocks);
            }
            return position == found.to() && fingerprint == found.fingerprint() ? found : null;
        } catch (MalformedException | UncheckedIOException _) {
            return null;
        }
    }

    /** None if they cannot be read, or no block starts there. */
    private List<Block> blocksAt(long position, long limit) {
        var nothing = CausalContext.ofTicks(ClockMap.EMPTY);
        return log.read(position, limit, nothing, tuning.readBytes()) instanceof LogRead.Found(var blocks, long next)
                        && Blocks.writeCount(blocks) == next - position
                ? blocks
                : List.of();
    }
}
