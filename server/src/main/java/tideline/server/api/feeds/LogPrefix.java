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

    private final Lineage lineage;
    private final String writer;
    private final HeadsHash heads;

    /** The hashes of this replica's own heads: one, unless its disk was once restored. */
    private final Map<Tag, Long> ownHeads = new HashMap<>();

    private long position;
    private ClockMap oldest = ClockMap.EMPTY;

    LogPrefix(Lineage lineage, String writer, Checkpoint from) {
        this.lineage = lineage;
        this.writer = writer;
        this.heads = new HeadsHash(from.held());
        this.position = from.position();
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

    int fingerprint() {
        long sum = heads.hash();
        for (long hash : ownHeads.values()) {
            sum += hash;
        }
        return Long.hashCode(sum);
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
        for (; position < end; position++) {
            int row = (int) (position - start);
            heads.add(decoded.clock(row), decoded.tick(row), block.ranges().openings());
        }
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
