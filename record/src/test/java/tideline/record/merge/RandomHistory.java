package tideline.record.merge;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tideline.base.bytes.ByteWriter;
import tideline.clock.CachedCausalContext;
import tideline.clock.CausalContext;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Merged;
import tideline.record.Op;
import tideline.record.Write;
import tideline.record.origin.WritePreparer;

/** A few replicas write one record, restart, reclaim, and catch up by deltas and by both kinds of snapshot. */
public final class RandomHistory {
    public static final int REPLICAS = 4;

    private static final Key KEY = new Key("c", "k");

    public interface Watcher {
        /**
         * @param known what the replica held before this step
         * @param whole what it shows after it, or null
         */
        void step(int replica, byte[] entries, CachedCausalContext known, Merged whole);
    }

    /** A trimmed snapshot, which is installed some time after it was made. */
    private record Snapshot(byte[] entries, ClockMap map, long highestStamp) {}

    private final Random random;
    private final Watcher watcher;
    private final Lineage lineage = new Lineage();
    private final List<Write> writes = new ArrayList<>();
    private final List<Replica> replicas;
    private final double shareOfLatest;
    private int clocks;

    public RandomHistory(Random random, Watcher watcher) {
        this.random = random;
        this.watcher = watcher;
        replicas = IntStream.range(0, REPLICAS).mapToObj(Replica::new).toList();
        shareOfLatest = random.nextInt(3) * 0.25;
    }

    public void run(int steps) {
        for (int step = 0; step < steps; step++) {
            Replica replica = replicas.get(random.nextInt(REPLICAS));
            Replica source = replicas.get(random.nextInt(REPLICAS));
            switch (random.nextInt(20)) {
                case 0, 1, 2, 3 -> replica.takeDelta(source);
                case 4, 5, 6 -> replica.startSnapshot(source);
                case 7, 8 -> replica.installSnapshot();
                case 9, 10 -> replica.reclaim();
                case 11 -> replica.restart();
                default -> replica.write();
            }
        }
    }

    private final class Replica {
        private final int number;
        private RecordState state = RecordState.EMPTY;
        private ClockMap held = ClockMap.EMPTY;
        private ClockMap heldAtLastReclaim = ClockMap.EMPTY;
        private ClockMap reclaimed = ClockMap.EMPTY;
        private long highestStamp;
        private Snapshot arriving;
        private Tag next;

        Replica(int number) {
            this.number = number;
            restart();
        }

        void restart() {
            lineage.add(new Clock(++clocks, "w" + number, List.of()));
            next = new Tag(clocks, 1);
        }

        void write() {
            long wallMillis = 1_700_000_000_000L + writes.size() + random.nextInt(30);
            Write write = new WritePreparer(_ -> state)
                    .prepare(List.of(anyEdit()), next, highestStamp, wallMillis)
                    .getFirst();
            writes.add(write);
            next = new Tag(next.clock(), next.tick() + 1);
            apply(List.of(write));
        }

        /** The first few of the writes that it lacks, as one step. */
        void takeDelta(Replica source) {
            CausalContext mine = coverage(held);
            CausalContext theirs = coverage(source.held);
            apply(writes.stream()
                    .filter(write -> theirs.covers(write.tag()) && !mine.covers(write.tag()))
                    .limit(random.nextInt(1, 12))
                    .toList());
        }

        void startSnapshot(Replica source) {
            if (arriving != null) {
                return;
            }
            byte[] lacking = source.state.lacking(coverage(held)).bytes();
            if (coverage(held).covers(source.reclaimed)) {
                arriving = new Snapshot(lacking, source.held, source.highestStamp);
                return;
            }
            ByteWriter entries = new ByteWriter().raw(lacking);
            var merged = new RecordState(
                    new ByteWriter().raw(state.bytes()).raw(lacking).toBytes());
            ImpliedTombstones.find(
                    merged, source.state, new CachedCausalContext(coverage(source.reclaimed)), entries::raw);
            step(entries.toBytes(), source.held, source.highestStamp);
            reclaimed = reclaimed.join(source.reclaimed, lineage);
        }

        void installSnapshot() {
            if (arriving != null) {
                step(arriving.entries(), arriving.map(), arriving.highestStamp());
                arriving = null;
            }
        }

        void reclaim() {
            if (arriving == null) {
                reclaimed = reclaimed.join(heldAtLastReclaim, lineage);
                heldAtLastReclaim = held;
                state = state.reclaiming(coverage(reclaimed));
            }
        }

        private Edit anyEdit() {
            Op op = random.nextInt(10) < 6 ? Op.PATCH : random.nextInt(3) < 2 ? Op.PUT : Op.DELETE;
            Merge merge = random.nextDouble() < shareOfLatest ? Merge.LATEST : Merge.KEEP;
            List<Field> fields = Stream.of("a", "b", "c")
                    .filter(_ -> op != Op.DELETE && random.nextBoolean())
                    .map(name -> op == Op.PATCH && random.nextInt(5) == 0
                            ? Field.tombstone(name)
                            : Field.of(name, "" + writes.size()))
                    .toList();
            boolean resolves = merge == Merge.KEEP && op != Op.DELETE && random.nextInt(4) == 0;
            List<Tag> conflicts = resolves && state.visible(KEY) instanceof Merged shown
                    ? shown.conflicts().stream()
                            .map(Merged.Conflict::tag)
                            .filter(_ -> random.nextInt(3) > 0)
                            .toList()
                    : List.of();
            return new Edit(op, merge, KEY, fields, conflicts)
                    .withAuthor(fields.size() % 2 == 0 ? null : "user-" + writes.size() % 5);
        }

        private void apply(List<Write> batch) {
            ByteWriter entries = new ByteWriter();
            ClockMap map = ClockMap.EMPTY;
            for (Write write : batch) {
                Entries.append(write, entries);
                map = map.join(ClockMap.of(List.of(write.tag())), lineage);
            }
            step(
                    entries.toBytes(),
                    map,
                    batch.stream().mapToLong(Write::stamp).max().orElse(0));
        }

        private void step(byte[] entries, ClockMap map, long stamp) {
            CachedCausalContext known = new CachedCausalContext(coverage(held));
            state = state.merge(new RecordState(entries));
            held = held.join(map, lineage);
            highestStamp = Math.max(highestStamp, stamp);
            watcher.step(number, entries, known, state.visible(KEY));
        }
    }

    private CausalContext coverage(ClockMap map) {
        return new CausalContext(lineage, map);
    }
}
