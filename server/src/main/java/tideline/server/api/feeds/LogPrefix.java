package tideline.server.api.feeds;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.log.Checkpoint;
import tideline.log.Log;
import tideline.log.LogExtent;
import tideline.log.LogRead;
import tideline.record.Field;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.record.block.Blocks;
import tideline.record.block.DecodedBlock;

/**
 * The writes that come before a position in the log, as a fingerprint that goes into the feed's ids. For one thread.
 *
 * <p>A machine that is reverted together with its memory fills the same positions with other writes, within what seems
 * to it one run. So only the writes themselves can tell. The map names them, and since such a machine may even use its
 * own tags again, the fingerprint also has the content of this replica's last writes, for as long as the log has those.
 */
final class LogPrefix {
    private static final int READ_BYTES = 64 * 1024;
    private static final long OF_THE_MAP = 0xf_ffffL;
    private static final long OF_CONTENT = 0x7_ffffL << 20;
    private static final long UNSENT = 1L << 39;

    private final Lineage lineage;
    private final String writer;
    private final HeadsHash heads;

    /** The hashes of this replica's own heads: one, unless its disk was once restored. */
    private final Map<Tag, Long> ownHeads = new HashMap<>();

    private long position;
    private ClockMap oldest = ClockMap.EMPTY;
    private ClockMap confirmedMap = ClockMap.EMPTY;
    private CausalContext confirmed;

    LogPrefix(Lineage lineage, String writer, Checkpoint from) {
        this.lineage = lineage;
        this.writer = writer;
        this.heads = new HeadsHash(from.held());
        this.position = from.position();
        this.confirmed = new CausalContext(lineage, confirmedMap);
    }

    static LogPrefix atEnd(Log log, Lineage lineage, String writer, LogExtent extent) {
        var prefix = new LogPrefix(lineage, writer, new Checkpoint(extent.end(), extent.newest()));
        prefix.readOwnHeads(log, extent);
        return prefix;
    }

    /** Null if the log cannot be read up to this position, which must not be beyond its end. */
    static @Nullable LogPrefix before(Log log, Lineage lineage, String writer, long position) {
        LogExtent extent = log.extent();
        if (position == extent.end()) {
            return atEnd(log, lineage, writer, extent);
        }
        var prefix = new LogPrefix(lineage, writer, log.checkpointBefore(position));
        var nothing = new CausalContext(lineage, ClockMap.EMPTY);
        while (prefix.position < position
                && log.read(prefix.position, position, nothing, READ_BYTES)
                        instanceof LogRead.Found(var blocks, long next)) {
            long start = next - Blocks.writeCount(blocks);
            for (Block block : blocks) {
                prefix.skip(block, start, position);
                start += block.writeCount();
            }
        }
        if (prefix.position != position) {
            return null;
        }
        prefix.readOwnHeads(log, extent);
        return prefix;
    }

    long position() {
        return position;
    }

    /** Of 40 bits: the map's hash, that of the own heads' content, and whether one of those is on no peer yet. */
    long fingerprint() {
        long content = 0;
        boolean isUnsent = false;
        for (Map.Entry<Tag, Long> head : ownHeads.entrySet()) {
            content += head.getValue();
            isUnsent |= !confirmed.covers(head.getKey());
        }
        return (heads.hash() & OF_THE_MAP) | (content & OF_CONTENT) | (isUnsent ? UNSENT : 0);
    }

    /**
     * Whether a fingerprint was taken of these same writes. An own write that has since been cut from the log is taken
     * on trust if a peer had it then: had its tag been used again, that peer would have noticed, and the second write
     * would be in the feed again under a new one.
     */
    boolean matches(long earlier) {
        long differing = earlier ^ fingerprint();
        return (differing & OF_THE_MAP) == 0
                && ((differing & OF_CONTENT) == 0 || ((earlier & UNSENT) == 0 && lacksAnOwnHead()));
    }

    void noteConfirmed(ClockMap confirmedNow) {
        if (!confirmedNow.equals(confirmedMap)) {
            confirmedMap = confirmedNow;
            confirmed = new CausalContext(lineage, confirmedNow);
        }
    }

    /** Moves past the next write, which is in this block. */
    void add(Write write, Block block) {
        Tag tag = write.tag();
        heads.add(tag.clock(), tag.tick(), block.ranges().openings());
        position++;
        if (writer.equals(lineage.writerOf(tag.clock()))) {
            ownHeads.keySet().removeIf(earlier -> !heads.isHead(earlier));
            ownHeads.put(tag, hashOf(write));
        }
    }

    /** Moves to the end of a block whose rows have been added. A sparse one has fewer rows than positions. */
    void passEmptyPositions(Block block, long end) {
        if (position < end) {
            heads.add(block.ranges());
            ownHeads.keySet().removeIf(earlier -> !heads.isHead(earlier));
            position = end;
        }
    }

    /** Leaves out what has been cut from the log, since whoever checks the fingerprint cannot read that. */
    void forgetUpTo(ClockMap oldestNow) {
        if (!ownHeads.isEmpty() && !oldestNow.equals(oldest)) {
            ownHeads.keySet().removeIf(new CausalContext(lineage, oldestNow)::covers);
            oldest = oldestNow;
        }
    }

    /** Whether a fingerprint may differ from this one only because the log has been cut since. */
    boolean lacksAnOwnHead() {
        return heads.map().writtenBy(writer, lineage).size() > ownHeads.size();
    }

    private void skip(Block block, long start, long limit) {
        long end = Math.min(limit, start + block.writeCount());
        if (start == position && end == start + block.writeCount()) {
            heads.add(block.ranges());
            position = end;
            return;
        }
        DecodedBlock decoded = block.decoded();
        for (int row = (int) (position - start); row < Math.min(end - start, decoded.size()); row++) {
            heads.add(decoded.clock(row), decoded.tick(row), block.ranges().openings());
        }
        position = end;
    }

    private void readOwnHeads(Log log, LogExtent extent) {
        ClockMap map = heads.map();
        var cut = new CausalContext(lineage, extent.oldest());
        for (Tag head : map.writtenBy(writer, lineage).heads()) {
            if (!cut.covers(head) && read(log, head, map) instanceof Write write) {
                ownHeads.put(head, hashOf(write));
            }
        }
    }

    /** Null if that part of the log has been cut meanwhile, or is damaged. */
    private @Nullable Write read(Log log, Tag head, ClockMap map) {
        var allOthers = new CausalContext(lineage, map.where(other -> !other.equals(head)));
        List<Tag> previous = head.tick() > 1
                ? List.of(new Tag(head.clock(), head.tick() - 1))
                : lineage.require(head.clock()).parents();
        previous.forEach(allOthers::add);
        long from = log.find(allOthers);
        while (from < position
                && log.read(from, position, allOthers, 1) instanceof LogRead.Found(var blocks, long next)) {
            for (Block block : blocks) {
                DecodedBlock decoded = block.decoded();
                for (int row = 0; row < decoded.size(); row++) {
                    if (decoded.clock(row) == head.clock() && decoded.tick(row) == head.tick()) {
                        return decoded.write(row);
                    }
                }
            }
            from = next;
        }
        return null;
    }

    private static long hashOf(Write write) {
        long fields = write.fields().stream().mapToLong(Field::hashCode).sum();
        return HeadsHash.mix(HeadsHash.mix(write.stamp()) + write.key().id().hashCode()) + HeadsHash.mix(fields);
    }
}
