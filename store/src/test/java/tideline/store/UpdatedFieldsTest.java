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
import tideline.clock.ClockMap;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.update.Operators;
import tideline.store.api.Draft;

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
