package tideline.store;

import static java.util.stream.Collectors.toCollection;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.function.UnaryOperator;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.record.Key;
import tideline.record.Write;
import tideline.store.api.View;
import tideline.store.memtable.MemtableBudget;

/** Real stores that write, exchange deltas and snapshots, flush and crash at random, and always match the model. */
class StoreModelTest {
    @Property(tries = 12, shrinking = ShrinkingMode.OFF)
    void everyStoreShowsWhatTheModelDoesAfterEveryStep(@ForAll Random random) throws IOException {
        run(random, UnaryOperator.identity(), TestReplica.SMALL_PAGES, false);
    }

    /** The model never forgets a tombstone. */
    @Property(tries = 8, shrinking = ShrinkingMode.OFF)
    void storesMatchTheModelWhenTheyReclaimTombstonesAtAnyTime(@ForAll Random random) throws IOException {
        run(random, UnaryOperator.identity(), TestReplica.SMALL_PAGES, true);
    }

    @Property(tries = 1, shrinking = ShrinkingMode.OFF)
    void storesMatchTheModelWhenRecordsGoInAndOutOfOverflows(@ForAll Random random) throws IOException {
        run(random, edit -> RandomEdits.inflate(edit, random), new MemtableBudget(1 << 30, 1 << 30, 300 << 10), false);
    }

    @Property(tries = 1, shrinking = ShrinkingMode.OFF)
    void storesMatchTheModelWhenRecordsInOverflowsAreReclaimed(@ForAll Random random) throws IOException {
        run(random, edit -> RandomEdits.inflate(edit, random), new MemtableBudget(1 << 30, 1 << 30, 300 << 10), true);
    }

    private static void run(Random random, UnaryOperator<Edit> shape, MemtableBudget budget, boolean reclaims)
            throws IOException {
        Path folder = Files.createTempDirectory("store-model");
        Model model = new Model();
        List<TestReplica> replicas = new ArrayList<>();
        try {
            // Two share a name, as a restored disk and its original do.
            for (String name : List.of("ann", "bob", "cat", "ann")) {
                replicas.add(new TestReplica(name, folder.resolve("" + replicas.size()), budget));
                replicas.getLast().startClock(random.nextLong());
            }
            for (int step = 0; step < 200; step++) {
                TestReplica replica = replicas.get(random.nextInt(replicas.size()));
                step(random, shape, model, replica, replicas.get(random.nextInt(replicas.size())));
                if (reclaims && random.nextInt(8) == 0) {
                    replica.store.reclaim(replica.store.applied());
                    if (random.nextBoolean()) {
                        replica.store.sweep();
                    }
                }
                check(model, replica);
            }
        } finally {
            replicas.forEach(TestReplica::close);
            TestReplica.deleteTree(folder);
        }
    }

    private static void step(
            Random random, UnaryOperator<Edit> shape, Model model, TestReplica replica, TestReplica peer) {
        int choice = random.nextInt(100);
        if (choice < 55) {
            write(random, shape, model, replica);
        } else if (choice < 80) {
            List<Write> missing = replica.missingFrom(peer);
            replica.receive(missing.subList(0, Math.min(missing.size(), random.nextInt(30))), peer.lineage);
        } else if (choice < 88) {
            replica.installFrom(peer, random.nextInt(4) == 0 ? ClockMap.EMPTY : replica.store.applied());
        } else if (choice < 97) {
            replica.store.flush();
        } else {
            replica.crash();
            replica.startClock(random.nextLong());
        }
    }

    static void write(Random random, UnaryOperator<Edit> shape, Model model, TestReplica replica) {
        Set<Tag> held = held(replica);
        List<Edit> edits = new ArrayList<>();
        for (int left = random.nextInt(1, 4); left > 0; left--) {
            edits.add(shape.apply(RandomEdits.next(random, key -> model.read(key, held))));
        }
        List<Write> writes = replica.write(edits, random.nextInt(1000));
        for (int i = 0; i < edits.size(); i++) {
            model.record(edits.get(i), writes.get(i).tag(), writes.get(i).stamp(), held);
            held.add(writes.get(i).tag());
        }
    }

    static void check(Model model, TestReplica replica) {
        Set<Tag> held = held(replica);
        try (View view = replica.store.view()) {
            for (Key key : RandomEdits.KEYS) {
                assertEquals(model.read(key, held), view.get(key));
            }
            CausalContext applied = new CausalContext(replica.lineage, view.applied());
            assertTrue(held.stream().allMatch(applied::covers));
            assertEquals(held.size(), new CausalContext(replica.lineage, ClockMap.EMPTY).countMissing(view.applied()));
        }
        assertEquals(
                RandomEdits.KEYS.stream()
                        .map(key -> model.read(key, held))
                        .filter(Objects::nonNull)
                        .toList(),
                TestReplica.export(replica.store));
    }

    private static Set<Tag> held(TestReplica replica) {
        return replica.log.stream().map(Write::tag).collect(toCollection(HashSet::new));
    }
}
