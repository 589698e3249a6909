package tideline.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import tideline.clock.CausalContext;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.clock.TickRanges;
import tideline.clock.WallTime;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Merged;
import tideline.record.Op;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.record.block.Blocks;
import tideline.record.block.FittedWrites;
import tideline.store.api.Draft;
import tideline.store.api.RecordCursor;
import tideline.store.api.SnapshotChunk;
import tideline.store.api.SnapshotInstaller;
import tideline.store.api.SnapshotReader;
import tideline.store.api.Store;
import tideline.store.api.TooHeavyException;
import tideline.store.api.View;
import tideline.store.memtable.MemtableBudget;

/** A real store with as little around it as will drive it: a clock, and a list for a log. */
public final class TestReplica implements AutoCloseable {
    /** Flushes only when told to, and cuts snapshots into many chunks. */
    public static final MemtableBudget SMALL_PAGES = new MemtableBudget(1 << 30, 1 << 30, 100);

    public static final MemtableBudget ORDINARY = MemtableBudget.forHeap(1 << 30);

    public final String name;
    public final Path folder;
    public final Lineage lineage = new Lineage();

    /** Every write held, in an order in which they may be delivered. */
    public final List<Write> log = new ArrayList<>();

    public RocksStore store;
    private final MemtableBudget budget;
    private Tag next;

    public TestReplica(String name, Path folder, MemtableBudget budget) {
        this.name = name;
        this.folder = folder;
        this.budget = budget;
        store = new RocksStore(folder, lineage, budget);
        startClock(ThreadLocalRandom.current().nextLong());
    }

    public static Edit put(String id, String field, String json) {
        return new Edit(Op.PUT, Merge.KEEP, key(id), List.of(Field.of(field, json)), List.of());
    }

    public static Key key(String id) {
        return new Key("things", id);
    }

    public static List<Merged> export(Store store) {
        try (View view = store.view()) {
            return records(view.all(null));
        }
    }

    static List<Merged> records(RecordCursor cursor) {
        return Stream.generate(cursor::nextRecord)
                .takeWhile(Objects::nonNull)
                .map(TestReplica::onHeap)
                .toList();
    }

    /** A copy that outlasts the view. */
    static Merged onHeap(Merged record) {
        return record == null
                ? null
                : new Merged(
                        record.key(),
                        record.tag(),
                        record.stamp(),
                        record.author(),
                        List.copyOf(record.body()),
                        List.copyOf(record.conflicts()));
    }

    static void deleteTree(Path folder) {
        try (Stream<Path> files = Files.walk(folder)) {
            for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
                Files.delete(file);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void startClock(long id) {
        next = new Tag(id, 1);
    }

    public List<Write> write(List<Edit> edits, long wallMillis) {
        try {
            return show(FittedWrites.of(store.prepare(edits, name, next, wallMillis))
                    .writes());
        } catch (TooHeavyException _) {
            try (Draft draft = store.draft(_ -> edits, name, next.clock())) {
                return finish(draft, wallMillis);
            }
        }
    }

    List<Write> finish(Draft draft, long wallMillis) {
        openClock();
        List<Write> writes =
                Objects.requireNonNull(draft.finish(next, new WallTime(wallMillis), _ -> true)).blocks().stream()
                        .flatMap(block -> block.writes().stream())
                        .toList();
        note(writes);
        draft.show();
        return writes;
    }

    private void openClock() {
        if (next.tick() == 1) {
            lineage.add(new Clock(
                    next.clock(), name, store.applied().writtenBy(name, lineage).heads()));
        }
    }

    private void note(List<Write> writes) {
        next = new Tag(next.clock(), next.tick() + writes.size());
        log.addAll(writes);
    }

    private List<Write> show(List<Write> writes) {
        openClock();
        note(writes);
        store.applyLocal(
                writes, List.of(TickRanges.of(writes.stream().map(Write::tag).toList(), lineage::require)));
        return writes;
    }

    /** What another replica has and this one lacks, in the other's order. */
    public List<Write> missingFrom(TestReplica source) {
        CausalContext held = new CausalContext(lineage, store.applied());
        return source.log.stream().filter(write -> !held.covers(write.tag())).toList();
    }

    public void receive(List<Write> writes, Lineage theirs) {
        List<Block> blocks = Blocks.encode(writes, theirs);
        blocks.forEach(block -> block.ranges().openings().forEach(lineage::add));
        store.apply(blocks);
        log.addAll(writes);
    }

    public List<byte[]> snapshot(ClockMap base) {
        return snapshot(base, new byte[0]).stream().map(SnapshotChunk::bytes).toList();
    }

    public List<SnapshotChunk> snapshot(ClockMap base, byte[] fromKey) {
        List<SnapshotChunk> chunks = new ArrayList<>();
        try (SnapshotReader reader = store.readSnapshot(base, fromKey)) {
            for (SnapshotChunk chunk = reader.nextChunk(); chunk != null; chunk = reader.nextChunk()) {
                chunks.add(chunk);
            }
        }
        return chunks;
    }

    public void installFrom(TestReplica source, ClockMap base) {
        List<Write> missing = missingFrom(source);
        try (SnapshotInstaller installer = store.stageSnapshot()) {
            installer.begin(source.store.applied());
            stage(source.snapshot(base, new byte[0]), installer);
            installer.install(source.store.applied());
        }
        log.addAll(missing);
    }

    public static void stage(List<SnapshotChunk> chunks, SnapshotInstaller installer) {
        for (SnapshotChunk chunk : chunks) {
            installer.add(chunk.bytes());
            if (chunk.completeBefore() != null) {
                installer.reach(chunk.completeBefore());
            }
        }
    }

    /** Loses all that was not flushed, and replays the log. */
    void crash() {
        store.close();
        store = new RocksStore(folder, lineage, budget);
        store.apply(Blocks.encode(missingFrom(this), lineage));
    }

    @Override
    public void close() {
        store.close();
    }
}
