package tideline.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tideline.base.bytes.ByteWriter;
import tideline.clock.ClockMap;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.update.Operators;
import tideline.store.api.Draft;
import tideline.store.api.SnapshotChunk;
import tideline.store.api.SnapshotInstaller;
import tideline.store.api.View;
import tideline.store.rocks.RocksDatabase;
import tideline.store.rocks.StagedFiles;
import tideline.store.work.SystemHost;

/** A write that sets a counter reads its record only if the store's filter says that it may have one. */
class UpdatedFieldsTest {
    @TempDir
    Path dir;

    @ParameterizedTest
    @CsvSource({"false,false,1", "false,true,1", "true,false,1", "true,true,1", "false,false,10000"})
    void aResetCancelsIncrementsHoweverTheyCameAndAfterARestart(boolean bySnapshot, boolean restarts, int increments) {
        try (var depot = open("depot");
                var train = open("train")) {
            depot.write(Collections.nCopies(increments, patch(Merge.KEEP, Operators.increment("n", 10))), 1_000);
            if (bySnapshot) {
                train.installFrom(depot, ClockMap.EMPTY);
            } else {
                train.receive(depot.log, depot.lineage);
            }
            if (restarts) {
                train.store.flush();
                train.crash();
            }
            train.write(List.of(patch(Merge.LATEST, Field.of("n", "100"))), 2_000);
            train.receive(depot.write(List.of(patch(Merge.KEEP, Operators.increment("n", 4))), 3_000), depot.lineage);

            assertEquals(List.of(Field.of("n", "104")), bodyAt(train));
        }
    }

    @Test
    void aResetCancelsIncrementsThatCameInASnapshotWhichARestartInterrupted() {
        try (var depot = open("depot");
                var train = open("train")) {
            depot.write(List.of(patch(Merge.KEEP, Operators.increment("n", 40))), 1_000);
            List<SnapshotChunk> chunks = depot.snapshot(ClockMap.EMPTY, new byte[0]);
            try (SnapshotInstaller installer = train.store.stageSnapshot()) {
                installer.begin(depot.store.applied());
                TestReplica.stage(chunks, installer);
            }
            train.crash();
            try (SnapshotInstaller installer = train.store.stageSnapshot()) {
                installer.begin(depot.store.applied());
                TestReplica.stage(chunks, installer);
                installer.install(depot.store.applied());
            }
            train.write(List.of(patch(Merge.KEEP, Field.of("n", "100"))), 2_000);

            assertEquals(List.of(Field.of("n", "100")), bodyAt(train));
        }
    }

    @ParameterizedTest
    @CsvSource({"false,0", "true,0", "true,30000"})
    void aFilterThatAnEarlierReleaseSavedIsNotTrustedUntilTheRowsAreSearched(boolean isSearched, int otherFields) {
        try (var depot = open("depot")) {
            depot.write(List.of(patch(Merge.KEEP, Operators.increment("n", 40))), 1_000);
            depot.write(
                    IntStream.range(0, otherFields)
                            .mapToObj(i -> patch(Merge.KEEP, Field.of("other" + i, "1")))
                            .toList(),
                    1_000);
            depot.store.flush();
            reopenWithEmptyFilterOfEarlierRelease(depot);
            if (isSearched) {
                depot.store.completeUpdatedFields();
            } else {
                depot.store.reclaim(depot.store.applied());
            }
            depot.crash();
            depot.write(List.of(patch(Merge.KEEP, Field.of("n", "100"))), 2_000);

            assertEquals(Field.of("n", "100"), bodyAt(depot).getFirst());
            assertEquals(!isSearched, depot.store.updatedFields().mayHave("another collection"));
        }
    }

    @Test
    void aStoreWithoutCountersKeepsItsFilterEmpty() {
        try (var depot = open("depot")) {
            depot.write(List.of(patch(Merge.KEEP, Field.of("n\0\1", "1"))), 1_000);
            depot.store.flush();
            depot.crash();

            assertTrue(depot.store.updatedFields().isEmpty());
        }
    }

    @Test
    void draftsAndCommitsContinueOneTotalAndBeginAnotherAfterAReset() {
        try (var depot = open("depot")) {
            IntStream.range(0, 3).forEach(round -> {
                depot.write(List.of(patch(Merge.KEEP, Operators.increment("n", 1))), 1_000);
                List<Edit> edits = List.of(
                        patch(Merge.KEEP, Operators.increment("n", 2)),
                        patch(Merge.KEEP, Field.of("n", "100")),
                        patch(Merge.KEEP, Operators.increment("n", 10)));
                try (Draft draft = depot.store.draft(
                        _ -> edits, depot.name, depot.log.getLast().tag().clock())) {
                    depot.finish(draft, 1_000);
                }
                depot.write(List.of(patch(Merge.KEEP, Operators.increment("n", 4))), 1_000);
                assertEquals(List.of(Field.of("n", "114")), bodyAt(depot));
            });
        }
    }

    private static void reopenWithEmptyFilterOfEarlierRelease(TestReplica replica) {
        ByteWriter label = new ByteWriter().oneByte(2);
        replica.store.applied().writeTo(label);
        try (View view = replica.store.view()) {
            label.fixedLong(view.highestStamp());
        }
        replica.store.close();
        try (RocksDatabase database = RocksDatabase.open(replica.folder, new SystemHost());
                StagedFiles nothing = database.stage()) {
            database.ingest(nothing, label.toBytes());
        }
        replica.store = RocksStore.open(replica.folder, replica.lineage);
    }

    private TestReplica open(String name) {
        return new TestReplica(name, dir.resolve(name), TestReplica.ORDINARY);
    }

    private static List<Field> bodyAt(TestReplica replica) {
        return TestReplica.export(replica.store).getFirst().body();
    }

    private static Edit patch(Merge merge, Field field) {
        return new Edit(Op.PATCH, merge, TestReplica.key("1"), List.of(field), List.of());
    }
}
