package tideline.sync.host;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import tideline.base.budget.WeightedCache;
import tideline.base.bytes.ByteWriter;
import tideline.base.disk.Disk;
import tideline.clock.ClockMap;
import tideline.clock.TickRanges;
import tideline.log.LogExtent;
import tideline.log.outbox.MapChanges;
import tideline.record.block.BaseMap;
import tideline.record.block.Needs;

/** The {@link BaseMap}s that this replica has lately made or been sent, and on a train all that its seals name. Thread-safe. */
public final class BaseMaps {
    private static final int RECENT_HEADS = 100_000;
    private static final int CHANGES_BYTES = 2 << 20;
    private static final int ENTRY_BYTES = 150;

    /** So many of the latest are tried for a new seal. A live train's own writes mostly fit its depot's last. */
    private static final int CANDIDATES = 4;

    private final BaseMapFiles files;
    private final SequencedMap<UUID, BaseMap> recentInOrder = new LinkedHashMap<>();
    private final WeightedCache<UUID, BaseMap> recent = new WeightedCache<>(
            recentInOrder,
            RECENT_HEADS,
            base -> Needs.MOST_MORE_HEADS + base.map().size());

    /** All of a depot's trains are sent the same maps, in the same order. */
    private final WeightedCache<List<UUID>, byte[]> changes =
            new WeightedCache<>(new LinkedHashMap<>(), CHANGES_BYTES, coded -> ENTRY_BYTES + coded.length);

    BaseMaps(Disk folder) {
        files = new BaseMapFiles(folder);
    }

    /** Saves maps that a train has been sent. Blocks. */
    public void keep(List<BaseMap> maps, LogExtent log) {
        maps.forEach(this::remember);
        files.append(maps, log);
    }

    /** Null if it has been lost. Blocks. */
    public @Nullable ClockMap find(UUID id) {
        if (recall(id) instanceof ClockMap map) {
            return map;
        }
        ClockMap saved = files.find(id);
        if (saved != null) {
            remember(new BaseMap(id, saved));
        }
        return saved;
    }

    /** One map, for a peer that has the other. */
    public synchronized byte[] changes(BaseMap map, BaseMap known) {
        List<UUID> key = List.of(map.id(), known.id());
        if (changes.get(key) instanceof byte[] coded) {
            return coded;
        }
        var out = new ByteWriter();
        MapChanges.write(map.map(), known.map(), out);
        changes.put(key, out.toBytes());
        return out.toBytes();
    }

    /** The needs of a block that follows this map. */
    Needs describe(ClockMap held, TickRanges block) {
        ClockMap others = held.where(tag -> block.indexOf(tag.clock()) < 0);
        if (others.size() <= Needs.MOST_MORE_HEADS) {
            return Needs.of(others);
        }
        for (BaseMap base : latest()) {
            ClockMap more = others.notPlainlyIn(base.map());
            if (more.size() <= Needs.MOST_MORE_HEADS
                    && base.map().notPlainlyIn(held).isEmpty()) {
                return Needs.of(base, more);
            }
        }
        BaseMap base = BaseMap.of(held);
        remember(base);
        return Needs.of(base, ClockMap.EMPTY);
    }

    synchronized @Nullable ClockMap recall(UUID id) {
        return recent.get(id) instanceof BaseMap base ? base.map() : null;
    }

    private synchronized void remember(BaseMap base) {
        recent.put(base.id(), base);
    }

    private synchronized List<BaseMap> latest() {
        return recentInOrder.sequencedValues().reversed().stream()
                .limit(CANDIDATES)
                .toList();
    }
}
