package tideline.server.api.feeds;

import org.jspecify.annotations.Nullable;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.log.Checkpoint;
import tideline.log.Log;
import tideline.log.LogRead;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.record.block.Blocks;
import tideline.record.block.DecodedBlock;

/**
 * Does for a scoped replica what {@link LogPrefix} does for a full one. The map in the middle of a sparse block is unknown,
 * and repacking joins blocks. So the fingerprint is of the map at the start of the segment, and of every row since.
 */
final class SparsePrefix implements PassedWrites {
    private static final int READ_BYTES = 64 * 1024;
    private static final long FINGERPRINT_BITS = (1L << 40) - 1;

    private final Log log;
    private long segmentStart;
    private long position;
    private long hash;

    /** At the start of a segment: the fingerprint that was given out while this was still the end of the one before. */
    private @Nullable Long asEndOfPrevious;

    private SparsePrefix(Log log, Checkpoint from) {
        this.log = log;
        position = from.position();
        startAt(from);
    }

    /** Null if the log cannot be read up to this position, which must not be beyond its end. */
    static @Nullable SparsePrefix before(Log log, Lineage lineage, long position) {
        SparsePrefix prefix = read(log, lineage, log.checkpointBefore(Math.max(0, position - 1)), position);
        if (prefix == null) {
            return read(log, lineage, log.checkpointBefore(position), position);
        }
        prefix.asEndOfPrevious = prefix.segmentStart < position ? prefix.fingerprint() : null;
        prefix.skipTo(position);
        return prefix;
    }

    /** If the segment is damaged, ids from here until its end cannot be resumed from. */
    static SparsePrefix atEnd(Log log, Lineage lineage, long end) {
        return before(log, lineage, end) instanceof SparsePrefix prefix
                ? prefix
                : new SparsePrefix(log, new Checkpoint(end, ClockMap.EMPTY));
    }

    @Override
    public long position() {
        return position;
    }

    @Override
    public long fingerprint() {
        return hash & FINGERPRINT_BITS;
    }

    @Override
    public boolean matches(long earlier) {
        return earlier == fingerprint() || Long.valueOf(earlier).equals(asEndOfPrevious);
    }

    @Override
    public boolean mayDifferByCut() {
        return asEndOfPrevious == null;
    }

    @Override
    public void add(Write write, Block block) {
        include(write);
        position++;
    }

    @Override
    public void skipTo(long later) {
        position = later;
        Checkpoint checkpoint = log.checkpointBefore(later);
        if (checkpoint.position() > segmentStart && checkpoint.position() <= later) {
            startAt(checkpoint);
        }
    }

    private static @Nullable SparsePrefix read(Log log, Lineage lineage, Checkpoint from, long position) {
        var prefix = new SparsePrefix(log, from);
        var nothing = new CausalContext(lineage, ClockMap.EMPTY);
        while (prefix.position < position
                && log.read(prefix.position, position, nothing, READ_BYTES)
                        instanceof LogRead.Found(var blocks, long next)) {
            long start = next - Blocks.writeCount(blocks);
            for (Block block : blocks) {
                int[] offsets = block.offsetsOfRows();
                DecodedBlock rows = block.decoded();
                for (int row = 0; row < offsets.length && start + offsets[row] < position; row++) {
                    prefix.include(rows.write(row));
                }
                start += block.writeCount();
            }
            prefix.position = Math.min(next, position);
        }
        return prefix.position == position ? prefix : null;
    }

    private void startAt(Checkpoint checkpoint) {
        segmentStart = checkpoint.position();
        hash = new HeadsHash(checkpoint.held()).hash();
    }

    private void include(Write write) {
        hash += HeadsHash.mix(HeadsHash.mix(write.tag().clock()) + write.tag().tick() + LogPrefix.hashOf(write));
    }
}
