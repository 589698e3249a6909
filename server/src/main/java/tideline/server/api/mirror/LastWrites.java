package tideline.server.api.mirror;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.Checksums;
import tideline.clock.CausalContext;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.log.Log;
import tideline.log.LogExtent;
import tideline.log.LogRead;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.record.block.DecodedBlock;
import tideline.record.range.RangeSet;
import tideline.store.api.RangeView;
import tideline.sync.host.Storage;

/**
 * Hashes writes in the log, to tell whether a tag in a checkpoint names the same write here. It does not if a machine was
 * reverted with its memory, and used the tag again. Thread-safe.
 */
final class LastWrites {
    /** A writer nearly always has one head. */
    static final int MOST = 8;

    private static final int READ_BYTES = 64 << 10;

    record Hashed(Tag tag, Key key, int ofStamp, int ofAll) {
        /** A hash of a value would let a client test guesses at a record that it may not read. */
        SyncCheckpoint.Fingerprint fingerprint(RangeSet ranges) {
            return new SyncCheckpoint.Fingerprint(tag, RangeView.shows(ranges, key) ? ofAll : ofStamp);
        }
    }

    private record Known(ClockMap heads, List<Hashed> writes) {}

    private final Log log;
    private final Lineage lineage;
    private final String name;
    private volatile Known latest = new Known(ClockMap.EMPTY, List.of());

    LastWrites(Storage storage, String name) {
        this.log = storage.log();
        this.lineage = storage.lineage();
        this.name = name;
    }

    /** Those of a map's heads that this replica wrote, and that are still in its log. */
    List<Hashed> ownIn(ClockMap map) {
        ClockMap heads = map.writtenBy(name, lineage);
        Known known = latest;
        if (!known.heads().equals(heads)) {
            known = new Known(
                    heads,
                    heads.heads().stream()
                            .flatMap(head -> find(head).stream())
                            .limit(MOST)
                            .toList());
            latest = known;
        }
        return known.writes();
    }

    Optional<Hashed> find(Tag tag) {
        LogExtent extent = log.extent();
        if (!(lineage.find(tag.clock()) instanceof Clock clock)) {
            return Optional.empty();
        }
        ClockMap ofOthers = extent.newest().notPlainlyIn(extent.newest().writtenBy(clock.writer(), lineage));
        var before = new CausalContext(lineage, ofOthers);
        before.add(extent.oldest());
        clock.parents().forEach(before::add);
        if (tag.tick() > 1) {
            before.add(new Tag(tag.clock(), tag.tick() - 1));
        }
        long position = before.covers(tag) ? extent.end() : log.find(before);
        while (position < extent.end()
                && log.read(position, extent.end(), before, READ_BYTES) instanceof LogRead.Found found) {
            for (Block block : found.blocks()) {
                int span = block.ranges().indexOf(tag.clock());
                if (span >= 0 && block.ranges().lastTick(span) >= tag.tick()) {
                    return findIn(block.decoded(), tag);
                }
            }
            position = found.next();
        }
        return Optional.empty();
    }

    private static Optional<Hashed> findIn(DecodedBlock block, Tag tag) {
        return IntStream.range(0, block.size())
                .filter(row -> block.clock(row) == tag.clock() && block.tick(row) == tag.tick())
                .mapToObj(row -> hash(block.write(row)))
                .findFirst();
    }

    private static Hashed hash(Write write) {
        var bytes = new ByteWriter().fixedLong(write.stamp());
        int ofStamp = Checksums.of(bytes.buffer(), 0, bytes.size());
        bytes.string(write.key().collection())
                .string(write.key().id())
                .string(write.op().name());
        for (Field field : write.fields()) {
            bytes.string(field.name()).sized(Objects.requireNonNullElse(field.json(), new byte[0]));
        }
        return new Hashed(write.tag(), write.key(), ofStamp, Checksums.of(bytes.buffer(), 0, bytes.size()));
    }
}
