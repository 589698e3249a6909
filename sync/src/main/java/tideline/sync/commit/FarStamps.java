package tideline.sync.commit;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.disk.Disk;
import tideline.base.disk.FramedFile;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Stamps;
import tideline.clock.WallTime;
import tideline.record.Key;
import tideline.record.block.Block;
import tideline.record.origin.StampChooser;
import tideline.sync.model.KeyFilter;

/**
 * Which records have stamps from far ahead, among the writes of one map. It is kept in the outbox's folder, so that a replica
 * that has lost its store can follow such a stamp in its own record and in no other. For one thread at a time.
 *
 * <pre>far-stamps   one frame: map | highest other stamp:8 | (hash of the key:8 | stamp:8)...</pre>
 */
final class FarStamps {
    static final String FILE = "far-stamps";
    private static final int MOST_RECORDS = 1 << 16;

    private final Map<Long, Long> byRecord = new TreeMap<>();
    private ClockMap writes;

    /** Of all that are not listed, for being ordinary or for lack of room. */
    private long highestOther;

    FarStamps(ClockMap writes) {
        this.writes = writes;
    }

    static Optional<FarStamps> load(Disk disk) {
        if (!(disk.readIfAble(FILE) instanceof byte[] bytes && FramedFile.frameAt(bytes, 0) instanceof byte[] frame)) {
            return Optional.empty();
        }
        var in = new ByteReader(frame);
        var stamps = new FarStamps(ClockMap.readFrom(in));
        stamps.highestOther = in.fixedLong();
        in.list(_ -> Map.entry(in.fixedLong(), in.fixedLong()))
                .forEach(each -> stamps.byRecord.put(each.getKey(), each.getValue()));
        return Optional.of(stamps);
    }

    void save(Disk disk) {
        var out = new ByteWriter();
        writes.writeTo(out);
        out.fixedLong(highestOther);
        out.list(
                List.copyOf(byRecord.entrySet()),
                (each, to) -> to.fixedLong(each.getKey()).fixedLong(each.getValue()));
        byte[] frame = out.toBytes();
        disk.replace(
                FILE,
                new ByteWriter().raw(FramedFile.headerOf(frame)).raw(frame).toBytes());
    }

    ClockMap writes() {
        return writes;
    }

    /** False if it has had no room for some record. */
    boolean listsAll(WallTime now) {
        return !now.isFarBehind(highestOther);
    }

    /** None of the writes has left a higher stamp in this record. */
    long highestIn(Key key) {
        return Math.max(highestOther, byRecord.getOrDefault(StampChooser.hashOf(key), 0L));
    }

    /** The records whose stamps the time has yet to pass. */
    KeyFilter stillAhead(WallTime now) {
        return listsAll(now)
                ? KeyFilter.NONE.with(byRecord.entrySet().stream()
                        .filter(each -> Stamps.millis(each.getValue()) >= now.millis())
                        .mapToLong(Map.Entry::getKey))
                : KeyFilter.all();
    }

    void note(Key key, long stamp, WallTime now) {
        if (now.isFarBehind(stamp) && byRecord.size() < MOST_RECORDS) {
            byRecord.merge(StampChooser.hashOf(key), stamp, Math::max);
        } else {
            highestOther = Math.max(highestOther, stamp);
        }
    }

    void note(Block block, WallTime now) {
        if (block.highestStamp() > highestOther && now.isFarBehind(block.highestStamp())) {
            block.writes().forEach(write -> note(write.key(), write.stamp(), now));
        } else {
            highestOther = Math.max(highestOther, block.highestStamp());
        }
    }

    /**
     * Notes blocks in log order, as far as they follow on from the map without a hole.
     *
     * @param known the same writes as the map, and is added to
     */
    void advance(Stream<Block> blocks, CausalContext known, WallTime now) {
        blocks.takeWhile(block -> known.admits(block.ranges())).forEachOrdered(block -> {
            note(block, now);
            known.add(block.ranges());
            writes = writes.advance(block.ranges());
        });
    }
}
