package tideline.simulator.store;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.MalformedException;
import tideline.clock.CachedCausalContext;
import tideline.clock.CausalContext;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.record.Key;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.record.entry.TombstoneListener;
import tideline.record.merge.ImpliedTombstones;
import tideline.record.merge.RecordState;
import tideline.record.range.RangeSet;
import tideline.simulator.model.Ledger;
import tideline.simulator.model.StoreContents;
import tideline.simulator.model.Violation;
import tideline.simulator.model.WriteSet;
import tideline.store.api.SnapshotInstaller;
import tideline.store.row.RowKeys;

/** Stages {@link MemorySnapshot}s and writes for a {@link MemoryStore}, and keeps account of what it was really given. */
final class MemoryInstaller implements SnapshotInstaller {
    /** @param joinedBelow its source's reclaimed map, if the store was below that */
    private record Header(int id, long records, ClockMap joinedBelow) {}

    private final MemoryStore store;
    private final Ledger ledger;
    private final Lineage lineage;
    private final ClockMap applied;
    private final Runnable onClose;
    private final SortedMap<Key, RecordState> records = new TreeMap<>(StoreContents.KEY_ORDER);
    private WriteSet writes = WriteSet.EMPTY;
    /** What the snapshots left out, and nothing staged before them had brought. */
    private WriteSet leftOut = WriteSet.EMPTY;

    private ClockMap inherited = ClockMap.EMPTY;
    private long highestStamp;
    private boolean closed;

    private ClockMap map = ClockMap.EMPTY;
    private ClockMap held = ClockMap.EMPTY;
    private final Map<Key, RecordState> received = new HashMap<>();
    private @Nullable Header header;
    private Consumer<Clock> check = _ -> {};
    private byte[] reachedKey = {};

    MemoryInstaller(MemoryStore store, Ledger ledger, Lineage lineage, ClockMap applied, Runnable onClose) {
        this.store = store;
        this.ledger = ledger;
        this.lineage = lineage;
        this.applied = applied;
        this.onClose = onClose;
    }

    @Override
    public void begin(ClockMap next, ClockMap floor) {
        held = applied.join(floor, lineage);
        map = next;
        header = null;
        check = _ -> {};
        received.clear();
    }

    @Override
    public void checkClocksWith(Consumer<Clock> check) {
        this.check = check;
    }

    /** No simulated thief can make the chunks of a {@link MemorySnapshot}. */
    @Override
    public void checkTombstonesWith(TombstoneListener check) {}

    @Override
    public void refuseUsersWith(Runnable refuse) {}

    @Override
    public void add(byte[] chunk) {
        use();
        ByteReader in = new ByteReader(chunk);
        int id = in.fixedInt();
        MalformedException.unless(in.varLong() == (header == null ? 0 : 1 + received.size()), "chunk out of turn");
        if (header == null) {
            header = readHeader(id, in);
        } else {
            MalformedException.unless(id == header.id(), "chunk of another snapshot");
            Key key = new Key(in.string(), in.string());
            received.put(key, new RecordState(in.sized()));
            records.merge(key, freshPartOf(key), RecordState::merge);
        }
        in.expectEnd();
        if (hasEnded()) {
            joinUpTo(null);
        }
    }

    @Override
    public ClockMap joinedBelow() {
        return header == null ? ClockMap.EMPTY : header.joinedBelow();
    }

    @Override
    public void reach(byte[] key) {
        if (Arrays.compareUnsigned(key, reachedKey) > 0) {
            joinUpTo(key);
            reachedKey = key;
        }
    }

    @Override
    public void addWrites(List<Block> blocks) {
        use();
        for (Block block : blocks) {
            for (Write write : block.writes()) {
                writes = writes.plus(ledger.numberOf(write));
                records.merge(write.key(), RecordState.of(write), RecordState::merge);
            }
            // The install checks that the records are what all of these add up to, within the store's scope.
            writes = block.isSparse() ? writes.plus(ledger.coveredBy(block.ranges())) : writes;
            highestStamp = Math.max(highestStamp, block.highestStamp());
        }
    }

    @Override
    public void install(ClockMap claimed) {
        use();
        MalformedException.unless(hasEnded(), "snapshot is incomplete");
        store.install(new StoreContents(records, claimed, highestStamp, writes, inherited), leftOut);
    }

    @Override
    public void discard() {
        close();
    }

    @Override
    public void close() {
        if (!closed) {
            closed = true;
            onClose.run();
        }
    }

    private Header readHeader(int id, ByteReader in) {
        long count = in.varLong();
        Violation.unless(
                RangeSet.readFrom(in).contains(store.scope().stored()),
                "a snapshot lacks ranges that its receiver keeps");
        for (Clock clock : in.list(Clock::readFrom)) {
            check.accept(clock);
            lineage.add(clock);
        }
        leftOut = leftOut.plus(ledger.claimedBy(ClockMap.readFrom(in)).minus(writes));
        MalformedException.unless(ClockMap.readFrom(in).equals(map), "snapshot has another map");
        ClockMap reclaimed = ClockMap.readFrom(in);
        reachedKey = in.sized();
        ClockMap joinedBelow = new CausalContext(lineage, held).covers(reclaimed) ? ClockMap.EMPTY : reclaimed;
        inherited = inherited.join(joinedBelow, lineage);
        highestStamp = Math.max(highestStamp, in.fixedLong());
        writes = writes.plus(WriteSet.fromBytes(in.sized()));
        return new Header(id, count, joinedBelow);
    }

    /** Compares the store's records, from the key that was last reached, with those received. */
    private void joinUpTo(byte @Nullable [] until) {
        if (joinedBelow().isEmpty()) {
            return;
        }
        CachedCausalContext reclaimed = new CachedCausalContext(new CausalContext(lineage, joinedBelow()));
        store.shown().records().forEach((key, own) -> {
            byte[] at = RowKeys.of(key);
            if (Arrays.compareUnsigned(at, reachedKey) >= 0
                    && (until == null || Arrays.compareUnsigned(at, until) < 0)) {
                ImpliedTombstones.find(
                        own.merge(freshPartOf(key)),
                        received.getOrDefault(key, RecordState.EMPTY),
                        reclaimed,
                        tombstone -> records.merge(key, new RecordState(tombstone), RecordState::merge));
            }
        });
    }

    private RecordState freshPartOf(Key key) {
        return received.getOrDefault(key, RecordState.EMPTY).lacking(new CausalContext(lineage, held));
    }

    private boolean hasEnded() {
        return header != null && received.size() == header.records();
    }

    private void use() {
        Violation.unless(!closed, "an installer is used after it was closed");
        store.touchDisk();
    }
}
