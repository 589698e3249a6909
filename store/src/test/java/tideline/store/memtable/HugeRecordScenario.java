package tideline.store.memtable;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import tideline.clock.ClockMap;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Merged;
import tideline.record.Op;
import tideline.record.Write;
import tideline.record.block.Blocks;
import tideline.record.origin.TooMuchToReplaceException;
import tideline.record.update.Operators;
import tideline.record.update.SetElement;
import tideline.store.TestReplica;
import tideline.store.api.SnapshotChunk;
import tideline.store.api.SnapshotInstaller;
import tideline.store.api.SnapshotReader;
import tideline.store.api.View;

/** Legal writes that add up to more than the heap of the process that {@code SmallHeapTest} runs them in. */
public enum HugeRecordScenario {
    A_RECORD_OUTGROWS_THE_HEAP_AND_IS_READ_EDITED_COPIED_AND_DELETED {
        @Override
        void run(TestReplica depot, TestReplica train) {
            for (int i = 0; i < 150; i++) {
                train.receive(write(depot, Op.PATCH, Merge.LATEST, megabyte("f" + i)), depot.lineage);
                train.log.clear();
            }
            write(train, Op.PATCH, Merge.KEEP, Field.of("f7", "7"));
            assertEquals(List.of(150L, 149L * MEGABYTE + 1), fieldsAndBytes(train));
            try (TestReplica empty = replica("empty", depot.folder.getParent())) {
                copy(train, empty);
                assertEquals(fieldsAndBytes(train), fieldsAndBytes(empty));
            }
            write(train, Op.DELETE, Merge.KEEP);
            copy(train, depot);
            try (View view = depot.store.view()) {
                assertNull(view.get(KEY));
            }
        }
    },
    A_RECORD_IS_REWRITTEN_IN_EVERY_FLUSH_AND_COPIED {
        @Override
        void run(TestReplica depot, TestReplica train) {
            for (int i = 0; i < 50; i++) {
                write(depot, Op.PATCH, Merge.KEEP, megabyte("a"));
                write(depot, Op.PATCH, Merge.LATEST, megabyte("b"));
                depot.store.flush();
            }
            copy(depot, train);
            assertEquals(List.of(2L, 2L * MEGABYTE), fieldsAndBytes(depot));
            assertEquals(List.of(2L, 2L * MEGABYTE), fieldsAndBytes(train));
        }
    },
    A_PUT_REPLACES_MORE_FIELDS_THAN_A_BLOCK_CAN_NAME {
        @Override
        void run(TestReplica depot, TestReplica train) {
            write(depot, Op.PUT, Merge.KEEP);
            for (int i = 0; i < 14; i++) {
                int first = 40_000 * i;
                write(depot, Op.PATCH, Merge.LATEST, fields(40_000, field -> "f" + (first + field)));
            }
            Blocks.encode(write(depot, Op.PUT, Merge.KEEP, Field.of("a", "1")), depot.lineage);
            assertEquals(List.of(1L, 1L), fieldsAndBytes(depot));
        }
    },
    ONE_BATCH_PUTS_A_RECORD_OF_COUNTERS_AGAIN_AND_AGAIN {
        @Override
        void run(TestReplica depot, TestReplica train) {
            write(
                    depot,
                    Op.PATCH,
                    Merge.KEEP,
                    IntStream.range(0, 2_000)
                            .mapToObj(i -> Operators.increment("part" + i, 1))
                            .toArray(Field[]::new));
            var put = new Edit(Op.PUT, Merge.KEEP, KEY, List.of(Field.of("a", "1")), List.of());
            assertThrows(TooMuchToReplaceException.class, () -> write(depot, Collections.nCopies(10_000, put)));
            write(depot, List.of(put));
            assertEquals(List.of(1L, 1L), fieldsAndBytes(depot));
        }
    },
    A_RECORD_OF_MANY_LARGE_SETS_IS_DELETED {
        @Override
        void run(TestReplica depot, TestReplica train) {
            for (int i = 0; i < 25; i++) {
                String name = "set" + i;
                write(
                        depot,
                        Op.PATCH,
                        Merge.KEEP,
                        IntStream.range(0, 20_000)
                                .mapToObj(member -> Operators.add(name, SetElement.of(Integer.toString(member))))
                                .toArray(Field[]::new));
            }
            write(depot, Op.DELETE, Merge.KEEP);
            try (View view = depot.store.view()) {
                assertNull(view.get(KEY));
            }
        }
    },
    ONE_BATCH_DELETES_MANY_WIDE_RECORDS {
        @Override
        void run(TestReplica depot, TestReplica train) {
            List<Field> wide = List.of(fields(2_000, field -> "f" + field));
            List<Key> keys = IntStream.range(0, 600)
                    .mapToObj(i -> TestReplica.key("r" + i))
                    .toList();
            keys.forEach(key -> write(depot, List.of(new Edit(Op.PUT, Merge.LATEST, key, wide, List.of()))));
            write(
                    depot,
                    keys.stream()
                            .map(key -> new Edit(Op.DELETE, Merge.KEEP, key, List.of(), List.of()))
                            .toList());
            assertEquals(List.of(), TestReplica.export(depot.store));
        }
    };

    private static final Key KEY = TestReplica.key("huge");
    private static final int MEGABYTE = 1_000_000;

    abstract void run(TestReplica depot, TestReplica train);

    /** Takes a folder, and the names of scenarios. */
    static void main(String[] arguments) {
        for (String name : List.of(arguments).subList(1, arguments.length)) {
            System.out.println(name);
            Path folder = Path.of(arguments[0], name);
            try (TestReplica depot = replica("depot", folder);
                    TestReplica train = replica("train", folder)) {
                valueOf(name).run(depot, train);
            }
        }
    }

    private static TestReplica replica(String name, Path folder) {
        // Three stores share the heap.
        return new TestReplica(
                name,
                folder.resolve(name),
                MemtableBudget.forHeap(Runtime.getRuntime().maxMemory() / 3));
    }

    private static List<Write> write(TestReplica replica, Op op, Merge merge, Field... fields) {
        return write(replica, List.of(new Edit(op, merge, KEY, List.of(fields), List.of())));
    }

    private static List<Write> write(TestReplica replica, List<Edit> edits) {
        List<Write> writes = replica.write(edits, 0);
        replica.log.clear();
        return writes;
    }

    private static void copy(TestReplica source, TestReplica target) {
        try (SnapshotReader reader = source.store.readSnapshot(ClockMap.EMPTY);
                SnapshotInstaller installer = target.store.stageSnapshot()) {
            installer.begin(reader.map());
            for (SnapshotChunk chunk = reader.nextChunk(); chunk != null; chunk = reader.nextChunk()) {
                installer.add(chunk.bytes());
            }
            installer.install(reader.map());
        }
    }

    /** As a scan shows it. */
    private static List<Long> fieldsAndBytes(TestReplica replica) {
        try (View view = replica.store.view()) {
            Merged record = view.all(null).nextRecord();
            return List.of(
                    (long) record.body().size(),
                    record.body().stream()
                            .mapToLong(field -> field.json().length)
                            .sum());
        }
    }

    private static Field megabyte(String name) {
        return Field.of(name, '"' + "x".repeat(MEGABYTE - 2) + '"');
    }

    private static Field[] fields(int count, IntFunction<String> name) {
        return IntStream.range(0, count)
                .mapToObj(i -> Field.of(name.apply(i), "1"))
                .toArray(Field[]::new);
    }
}
