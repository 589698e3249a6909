package tideline.server.api.mirror;

import java.security.SecureRandom;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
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
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.record.block.DecodedBlock;
import tideline.record.range.RangeSet;
import tideline.store.api.RangeView;
import tideline.store.row.RowKeys;
import tideline.sync.host.Storage;

/**
 * Hashes the writes that a map's heads name, to tell whether a checkpoint's tags name the same writes here. They do not if a
 * machine was reverted with its memory, and used its tags again. Thread-safe.
 */
final class HeadWrites {
    /** How far back in the log a write is looked for. A whole fleet writes this much in five minutes, and a replica that is cut off in hours. */
    private static final long WINDOW_WRITES = 10_000_000;

    private static final int READ_BYTES = 256 << 10;

    /** @param key as the store has it, or null for a user's record */
    private record Hashed(byte @Nullable [] key, short ofStamp, short ofAll) {}

    /** The hashes of one map's heads. */
    static final class Hashes {
        /** For a write that is not within reach. */
        static final short UNKNOWN = 0;

        private final ClockMap map;
        private final @Nullable Hashed[] writes;

        private Hashes(ClockMap map) {
            this.map = map;
            this.writes = new Hashed[map.size()];
        }

        /** In the order of the heads. A hash of a value would let a client test guesses at a record that it may not read. */
        short[] fingerprints(RangeSet ranges) {
            short[] all = new short[writes.length];
            for (int i = 0; i < all.length; i++) {
                if (writes[i] instanceof Hashed write) {
                    boolean isShown = write.key instanceof byte[] key && ranges.contains(key, 0, key.length);
                    all[i] = isShown ? write.ofAll : write.ofStamp;
                }
            }
            return all;
        }
    }

    private final Log log;
    private final Lineage lineage;

    /** Tells this process's checkpoints from those of any other. */
    private final long issuer = new SecureRandom().nextLong();

    private volatile Hashes latest = new Hashes(ClockMap.EMPTY);

    HeadWrites(Storage storage) {
        this.log = storage.log();
        this.lineage = storage.lineage();
    }

    long issuer() {
        return issuer;
    }

    /** For a map that this replica shows now. Only the heads that have moved since the last such call cost a read. */
    Hashes ofShown(ClockMap map) {
        Hashes hashes = of(map);
        latest = hashes;
        return hashes;
    }

    /** For any map that the log covers. */
    Hashes of(ClockMap map) {
        Hashes known = latest;
        if (known.map.equals(map)) {
            return known;
        }
        var hashes = new Hashes(map);
        Map<Long, Integer> wanted = new HashMap<>();
        for (int i = 0, at = 0; i < map.size(); i++) {
            while (at < known.map.size() && known.map.clock(at) < map.clock(i)) {
                at++;
            }
            if (at < known.map.size() && known.map.clock(at) == map.clock(i) && known.map.tick(at) == map.tick(i)) {
                hashes.writes[i] = known.writes[at];
            } else {
                wanted.put(map.clock(i), i);
            }
        }
        read(wanted, hashes);
        return hashes;
    }

    /** The writes that are too old to be looked for. */
    CausalContext outOfReach() {
        LogExtent extent = log.extent();
        var old = new CausalContext(lineage, extent.oldest());
        old.add(log.checkpointBefore(Math.max(extent.start(), extent.end() - WINDOW_WRITES))
                .held());
        return old;
    }

    /** @param wanted the place in the map of each clock whose head is to be read */
    private void read(Map<Long, Integer> wanted, Hashes into) {
        LogExtent extent = log.extent();
        CausalContext skipped = outOfReach();
        wanted.entrySet().removeIf(each -> skipped.covers(each.getKey(), into.map.tick(each.getValue())));
        Set<String> writers = new HashSet<>();
        wanted.forEach((clock, place) -> {
            Clock definition = lineage.require(clock);
            writers.add(definition.writer());
            definition.parents().forEach(skipped::add);
            if (into.map.tick(place) > 1) {
                skipped.add(new Tag(clock, into.map.tick(place) - 1));
            }
        });
        skipped.add(extent.newest().where(head -> !writers.contains(lineage.writerOf(head.clock()))));

        long position = log.find(skipped);
        while (!wanted.isEmpty()
                && position < extent.end()
                && log.read(position, extent.end(), skipped, READ_BYTES) instanceof LogRead.Found found) {
            found.blocks().forEach(block -> hashHeadsIn(block, wanted, into));
            position = found.next();
        }
    }

    private static void hashHeadsIn(Block block, Map<Long, Integer> wanted, Hashes into) {
        boolean hasHead = block.ranges().lastTags().stream()
                .anyMatch(last ->
                        wanted.get(last.clock()) instanceof Integer place && into.map.tick(place) <= last.tick());
        if (!hasHead) {
            return;
        }
        DecodedBlock decoded = block.decoded();
        for (int row = 0; row < decoded.size(); row++) {
            if (wanted.get(decoded.clock(row)) instanceof Integer place && into.map.tick(place) == decoded.tick(row)) {
                into.writes[place] = hash(decoded.write(row));
                wanted.remove(decoded.clock(row));
            }
        }
    }

    private static Hashed hash(Write write) {
        var bytes = new ByteWriter().fixedLong(write.stamp());
        short ofStamp = shortHash(bytes);
        bytes.string(write.key().collection())
                .string(write.key().id())
                .string(write.op().name());
        for (Field field : write.fields()) {
            bytes.string(field.name()).sized(Objects.requireNonNullElse(field.json(), new byte[0]));
        }
        return new Hashed(
                RangeView.shows(RangeSet.ALL, write.key()) ? RowKeys.of(write.key()) : null, ofStamp, shortHash(bytes));
    }

    /** Never {@link Hashes#UNKNOWN}. */
    private static short shortHash(ByteWriter bytes) {
        return (short) (1 + Integer.remainderUnsigned(Checksums.of(bytes.buffer(), 0, bytes.size()), 0xffff));
    }
}
