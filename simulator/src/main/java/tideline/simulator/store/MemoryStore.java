package tideline.simulator.store;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.clock.TickRanges;
import tideline.clock.WallTime;
import tideline.record.Edit;
import tideline.record.Key;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.record.merge.RecordState;
import tideline.record.origin.UpdateExpander;
import tideline.record.range.RangeSet;
import tideline.record.range.Scope;
import tideline.record.update.UpdatedFields;
import tideline.simulator.audit.AuditedStore;
import tideline.simulator.audit.StoreImage;
import tideline.simulator.model.Ledger;
import tideline.simulator.model.StoreContents;
import tideline.simulator.model.Violation;
import tideline.simulator.model.WriteSet;
import tideline.store.api.Draft;
import tideline.store.api.FileCheck;
import tideline.store.api.PreparedSnapshot;
import tideline.store.api.SnapshotChunk;
import tideline.store.api.SnapshotCost;
import tideline.store.api.SnapshotInstaller;
import tideline.store.api.SnapshotReader;
import tideline.store.api.SnapshotRequest;
import tideline.store.api.View;

/**
 * Stands in for RocksDB, with the shipped merge rules. Whatever a reader could see passes through here, so this is
 * where it is held against the {@link Ledger}: each write once, as it was made, and never without its past.
 */
public final class MemoryStore implements AuditedStore {
    private static final int MOST_UNFLUSHED_WRITES = 100;
    private static final int PREPARED_CHUNKS_PER_LOSS = 50;

    private final Ledger ledger;
    private final Lineage lineage;
    private final long batchLimitBytes;
    private final Runnable touchDisk;
    private final CheckedWritePreparer standings;
    private final UpdatedFields updatedFields = new UpdatedFields();
    private final List<FileCheck> files = new ArrayList<>();
    private StoreContents shown;
    private StoreContents flushed;
    private int openSnapshots;
    private boolean preparesSnapshots;
    private int preparedChunksRead;
    private boolean isLastBlockBad;

    /** @param touchDisk throws if the disk is full or the power has gone */
    public MemoryStore(Ledger ledger, Lineage lineage, StoreContents onDisk, long batchLimitBytes, Runnable touchDisk) {
        this.ledger = ledger;
        this.lineage = lineage;
        this.batchLimitBytes = batchLimitBytes;
        this.touchDisk = touchDisk;
        this.standings = new CheckedWritePreparer(ledger);
        this.shown = onDisk;
        this.flushed = onDisk;
        noteParts(onDisk);
    }

    @Override
    public void restrictTo(Scope scope) {
        SortedMap<Key, RecordState> records = new TreeMap<>(shown.records());
        records.keySet().removeIf(key -> !scope.contains(key));
        shown = new StoreContents(
                records, shown.applied(), shown.highestStamp(), shown.writes(), shown.reclaimed(), scope);
        flushed = shown;
    }

    @Override
    public StoreContents shown() {
        return shown;
    }

    @Override
    public WriteSet flushedWrites() {
        return flushed.writes();
    }

    /** Nothing is left to check, since each change is checked as it is made. */
    @Override
    public void audit() {}

    /** RocksDB also flushes when it sees fit. */
    @Override
    public StoreImage image(RandomGenerator random) {
        return new StoreImage.InMemory(random.nextInt(4) == 0 ? shown : flushed);
    }

    @Override
    public int openSnapshots() {
        return openSnapshots;
    }

    @Override
    public ClockMap applied() {
        return shown.applied();
    }

    @Override
    public ClockMap flushed() {
        return flushed.applied();
    }

    @Override
    public Scope scope() {
        return shown.scope();
    }

    @Override
    public View view() {
        return shown;
    }

    @Override
    public List<Write> prepare(Function<View, List<Edit>> choose, String writer, Tag first, WallTime now) {
        flushIfCrowded();
        List<Edit> edits =
                new UpdateExpander(updatedFields, shown::stateOf).expand(choose.apply(shown), first, now.millis());
        MemoryDraft.refuseHeavy(edits);
        List<Write> writes = standings.prepare(shown, edits, first, now);
        ledger.propose(writes, writer, shown.writes());
        return writes;
    }

    @Override
    public List<Write> prepareAsGiven(Function<View, List<Write>> make, String writer) {
        flushIfCrowded();
        List<Write> writes = make.apply(shown);
        ledger.propose(writes, writer, shown.writes());
        return writes;
    }

    @Override
    public Draft draft(Function<View, List<Edit>> choose, String writer, long clock) {
        List<Edit> edits = new UpdateExpander(updatedFields, shown::stateOf)
                .expandForDraft(
                        choose.apply(shown), clock, new CausalContext(lineage, shown.applied()), shown.highestStamp());
        return new MemoryDraft(this, standings, ledger, lineage, edits, writer);
    }

    @Override
    public UpdatedFields updatedFields() {
        return updatedFields;
    }

    @Override
    public boolean isSpent(Tag first) {
        return standings.isSpent(first);
    }

    @Override
    public void applyLocal(List<Write> writes, List<TickRanges> spans) {
        show(writes, spans, WriteSet.EMPTY, 0);
    }

    @Override
    public void apply(List<Block> blocks) {
        long bytesBeforeLast = blocks.stream()
                .limit(blocks.size() - 1L)
                .mapToLong(Block::rawBytes)
                .sum();
        Violation.unless(bytesBeforeLast < batchLimitBytes, "the store was given more than it can hold at once");
        flushIfCrowded();
        for (Block block : blocks) {
            show(block.writes(), List.of(block.ranges()), leftOutOf(block), block.highestStamp());
        }
    }

    @Override
    public long batchLimitBytes() {
        return batchLimitBytes;
    }

    @Override
    public void flush() {
        touchDisk.run();
        sweep(_ -> true);
    }

    @Override
    public ClockMap reclaimed() {
        return shown.reclaimed();
    }

    /** Sweeps only some records now, and the rest at the next flush. */
    @Override
    public void reclaim(ClockMap map) {
        touchDisk.run();
        WriteSet removers = ledger.claimedBy(map);
        ledger.requireWithin(removers, shown.writes(), "tombstones are reclaimed that are not applied");
        removers.numbers()
                .forEach(number -> ledger.requireWithin(ledger.pastOf(number), removers, "a reclaimed map has a hole"));
        shown = new StoreContents(
                shown.records(),
                shown.applied(),
                shown.highestStamp(),
                shown.writes(),
                shown.reclaimed().join(map, lineage),
                shown.scope());
        sweep(key -> (key.hashCode() + removers.size()) % 3 != 0);
        requireSound();
    }

    @Override
    public SnapshotReader readSnapshot(SnapshotRequest request) {
        openSnapshots++;
        return new MemorySnapshot(shown, request, scope(), lineage, () -> openSnapshots--)
                .withLastChunkBad(isLastBlockBad);
    }

    /** It has none of its own. */
    public void addFile(FileCheck file) {
        files.add(file);
    }

    @Override
    public List<FileCheck> fileChecks() {
        return List.copyOf(files);
    }

    /** Every snapshot then fails just before its end. */
    public void damageLastBlock() {
        isLastBlockBad = true;
    }

    @Override
    public SnapshotCost estimateSnapshot(ClockMap base) {
        long sizeBytes = 0;
        try (SnapshotReader reader = readSnapshot(base)) {
            for (SnapshotChunk chunk = reader.nextChunk(); chunk != null; chunk = reader.nextChunk()) {
                sizeBytes += chunk.bytes().length;
            }
        }
        return new SnapshotCost(sizeBytes, 0);
    }

    /** Of what was last flushed, so that it is out of date as a real one is. */
    @Override
    public @Nullable PreparedSnapshot preparedSnapshot(ClockMap base, byte[] fromKey, RangeSet ranges) {
        if (!preparesSnapshots || isLastBlockBad || !new CausalContext(lineage, base).covers(reclaimed())) {
            return null;
        }
        openSnapshots++;
        return new MemoryPreparedSnapshot(
                new MemorySnapshot(
                        flushed,
                        new SnapshotRequest(base, fromKey, ClockMap.EMPTY, ranges),
                        scope(),
                        lineage,
                        () -> openSnapshots--),
                () -> ++preparedChunksRead % PREPARED_CHUNKS_PER_LOSS == 0);
    }

    @Override
    public void prepareSnapshots(boolean prepares) {
        preparesSnapshots = prepares;
    }

    @Override
    public SnapshotInstaller stageSnapshot(ClockMap held) {
        openSnapshots++;
        return new MemoryInstaller(this, ledger, lineage, held, () -> openSnapshots--);
    }

    @Override
    public void close() {}

    /** Replaces a record behind the replica's back, as a bug would. */
    public void plant(Key key, RecordState wrong) {
        SortedMap<Key, RecordState> records = new TreeMap<>(shown.records());
        records.put(key, wrong);
        shown = shown.with(records);
    }

    /** Fails unless the records are what the writes shown add up to, by whatever way they came. */
    void requireSound() {
        Violation.unless(
                ledger.addUpTo(ledger.within(scope(), shown.writes()), shown.records()),
                "the records are not what their writes add up to");
    }

    private void sweep(Predicate<Key> isReached) {
        if (!shown.reclaimed().isEmpty()) {
            CausalContext removers = new CausalContext(lineage, shown.reclaimed());
            SortedMap<Key, RecordState> records = new TreeMap<>(shown.records());
            records.replaceAll((key, state) -> isReached.test(key) ? state.reclaiming(removers) : state);
            records.values().removeIf(RecordState::isEmpty);
            shown = shown.with(records);
        }
        flushed = shown;
    }

    private void noteParts(StoreContents contents) {
        contents.records()
                .forEach((key, state) -> state.survivors().stream()
                        .flatMap(version -> version.names().parts().stream())
                        .filter(name -> !name.isNone())
                        .forEach(name -> updatedFields.note(key.collection(), name.text())));
    }

    private void flushIfCrowded() {
        if (shown.writes().size() - flushed.writes().size() > MOST_UNFLUSHED_WRITES) {
            flush();
        }
    }

    /** The writes that a block covers and has no rows of. */
    private WriteSet leftOutOf(Block block) {
        if (!block.isSparse()) {
            return WriteSet.EMPTY;
        }
        WriteSet leftOut = ledger.coveredBy(block.ranges())
                .minus(WriteSet.of(block.writes().stream().mapToInt(ledger::numberOf)));
        WriteSet all = shown.writes().plus(ledger.coveredBy(block.ranges()));
        Violation.unless(!leftOut.overlaps(shown.writes()), "a slice is applied twice");
        leftOut.numbers().forEach(number -> ledger.requireWithin(ledger.pastOf(number), all, "a cover has a hole"));
        return leftOut;
    }

    private void show(List<Write> writes, List<TickRanges> spans, WriteSet leftOut, long leftOutStamp) {
        SortedMap<Key, RecordState> records = new TreeMap<>(shown.records());
        WriteSet merged = shown.writes().plus(leftOut);
        long highestStamp = Math.max(shown.highestStamp(), leftOutStamp);
        for (Write write : writes) {
            int number = ledger.numberOf(write);
            Violation.unless(!merged.contains(number), "%s is applied twice", write.tag());
            ledger.requireWithin(ledger.pastOf(number), merged, "a write is shown without writes that it followed");
            merged = merged.plus(number);
            if (scope().contains(write.key())) {
                records.merge(write.key(), RecordState.of(write), RecordState::merge);
            }
            updatedFields.note(write.key(), write.fields());
            highestStamp = Math.max(highestStamp, write.stamp());
        }
        ClockMap applied = shown.applied();
        for (TickRanges span : spans) {
            applied = applied.advance(span);
        }
        shown = new StoreContents(records, applied, highestStamp, merged, shown.reclaimed(), scope());
    }

    void touchDisk() {
        touchDisk.run();
    }

    /** @param leftOut the writes that it needs the store to have */
    void install(StoreContents snapshot, WriteSet leftOut) {
        ledger.requireWithin(leftOut, shown.writes(), "a snapshot left out writes that are not applied");
        SortedMap<Key, RecordState> records = new TreeMap<>(shown.records());
        noteParts(snapshot);
        snapshot.records().forEach((key, state) -> records.merge(key, state, RecordState::merge));
        records.keySet().removeIf(key -> !scope().contains(key));
        shown = new StoreContents(
                records,
                shown.applied().join(snapshot.applied(), lineage),
                Math.max(shown.highestStamp(), snapshot.highestStamp()),
                shown.writes().plus(snapshot.writes()),
                shown.reclaimed().join(snapshot.reclaimed(), lineage),
                scope());
        flushed = shown;
        requireSound();
    }
}
