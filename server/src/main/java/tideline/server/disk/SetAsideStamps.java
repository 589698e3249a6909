package tideline.server.disk;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.LongTable;
import tideline.clock.Stamps;
import tideline.clock.Tag;
import tideline.log.SalvagedLog;
import tideline.record.Key;
import tideline.record.block.Block;
import tideline.record.origin.StampChooser;
import tideline.store.memtable.AppliedMaps;
import tideline.store.memtable.FormerStamps;
import tideline.store.rocks.TableRemains;

/**
 * The stamps in the logs and stores that were set aside, until their writes are back. Only those that are ahead of the wall
 * clock matter. They are looked up by record, since following one from far ahead in every write would spread it. Thread-safe.
 */
public final class SetAsideStamps implements FormerStamps, AutoCloseable {
    private static final int MOST_LOGGED = 1 << 20;

    private final long wallMillis;
    private final List<Path> stores;
    private final ClockMap writes;
    private volatile long highestStamp;

    /** Null unless their labels have such a stamp. */
    private @Nullable TableRemains tables;

    /** By a hash of the key, of the writes that no store had flushed. */
    private LongTable logged = new LongTable(0);

    private int loggedCount;

    /** @param applied by the store that is in use */
    public SetAsideStamps(Quarantine quarantine, Lineage lineage, ClockMap applied, long wallMillis) {
        this.wallMillis = wallMillis;
        this.stores = quarantine.stores();
        List<SalvagedLog> logs =
                quarantine.logs().stream().filter(log -> !log.wasGivenUp()).toList();
        List<Tag> named = new ArrayList<>();
        logs.forEach(log -> named.addAll(log.known().heads()));
        writes = ClockMap.of(named);
        var stored = new CausalContext(lineage, applied);
        if (!stored.covers(writes)) {
            readLabels(stored);
            logs.forEach(log -> log.unplaced(stored).forEach(this::note));
        }
    }

    @Override
    public long highest() {
        return highestStamp;
    }

    @Override
    public synchronized long highestIn(Key key) {
        return Math.max(logged.get(StampChooser.hashOf(key)), tables == null ? 0 : tables.highestStampOf(key));
    }

    /** Lets go of the tables, also if they have been deleted to make room. */
    public synchronized void review(CausalContext applied, boolean isRestoring) {
        if (!isRestoring || applied.covers(writes)) {
            highestStamp = 0;
            logged = new LongTable(0);
            close();
        } else if (!stores.stream().allMatch(Files::exists)) {
            close();
        }
    }

    @Override
    public synchronized void close() {
        if (tables != null) {
            tables.close();
            tables = null;
        }
    }

    private void readLabels(CausalContext stored) {
        var remains = new TableRemains(stores.stream()
                .flatMap(folder -> TableRemains.tablesIn(folder).stream())
                .toList());
        tables = remains;
        for (byte[] bytes : remains.labels()) {
            AppliedMaps label = AppliedMaps.fromLabel(bytes);
            stored.add(label.map());
            raise(label.highestStamp());
        }
        if (!isAhead(highestStamp)) {
            close();
        }
    }

    private void note(Block block) {
        raise(block.highestStamp());
        if (isAhead(block.highestStamp())) {
            block.writes().stream()
                    .filter(write -> isAhead(write.stamp()) && loggedCount < MOST_LOGGED)
                    .forEach(write ->
                            loggedCount += logged.raise(StampChooser.hashOf(write.key()), write.stamp()) == 0 ? 1 : 0);
        }
    }

    private synchronized void raise(long stamp) {
        highestStamp = Math.max(highestStamp, stamp);
    }

    private boolean isAhead(long stamp) {
        return Stamps.millis(stamp) >= wallMillis;
    }
}
