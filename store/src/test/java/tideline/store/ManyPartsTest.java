package tideline.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Merged;
import tideline.record.Op;
import tideline.record.update.Operators;
import tideline.record.update.SetElement;
import tideline.store.api.TooHeavyException;

/** Small edits that must cancel more parts of counters and sets than a commit or a block can hold. */
class ManyPartsTest {
    /** So long that fewer parts fill a block. */
    private static final String NAME = "x".repeat(2_000);

    private static final int PARTS = 17_000;

    private TestReplica depot;
    private TestReplica train;

    @BeforeEach
    void open(@TempDir Path dir) {
        depot = new TestReplica("depot", dir.resolve("depot"), TestReplica.ORDINARY);
        train = new TestReplica("train", dir.resolve("train"), TestReplica.ORDINARY);
    }

    @AfterEach
    void close() {
        depot.close();
        train.close();
    }

    @Test
    void manyPutsOfOneRecordAreTooHeavyForACommit() {
        incrementAtTrain(0, 1_000);
        List<Edit> batch = Collections.nCopies(10, edit(Op.PUT, Merge.KEEP, List.of(Field.of("n", "1"))));

        assertThrows(TooHeavyException.class, () -> depot.store.prepare(batch, "depot", new Tag(1, 1), 2_000));
    }

    @ParameterizedTest
    @CsvSource({"DELETE,KEEP", "DELETE,LATEST", "PUT,KEEP", "PUT,LATEST"})
    void aRecordWithMoreMarksThanFitABlockIsRemovedAndEveryMarkHolds(Op op, Merge merge) {
        for (int from = 0; from < PARTS; from += 1_000) {
            incrementAtTrain(from, 1_000);
        }
        List<Field> kept = op == Op.PUT ? List.of(Field.of("n", "1")) : List.of();
        depot.write(List.of(edit(op, merge, kept)), 2_000);
        assertEquals(op == Op.PUT ? List.of(kept) : List.of(), bodiesAt(depot));

        List<Field> concurrent = List.of(Operators.increment(NAME + 0, 7), Operators.increment(NAME + (PARTS - 1), 7));
        depot.receive(train.write(List.of(edit(Op.PATCH, Merge.KEEP, concurrent)), 3_000), train.lineage);
        train.receive(train.missingFrom(depot), depot.lineage);

        List<Field> body = bodiesAt(train).getFirst();
        assertEquals(
                List.of(Field.of(NAME + 0, "7"), Field.of(NAME + (PARTS - 1), "7")),
                body.subList(kept.size(), body.size()));
    }

    @Test
    void aSetWithMoreElementsThanFitABlockIsEmptied() {
        for (int from = 0; from < PARTS; from += 1_000) {
            List<Field> additions = IntStream.range(from, from + 1_000)
                    .mapToObj(i -> Operators.add(NAME, SetElement.of(Integer.toString(i))))
                    .toList();
            depot.write(List.of(edit(Op.PATCH, Merge.KEEP, additions)), 1_000);
        }
        List<Field> emptied = List.of(Field.of(NAME, "[]"));
        depot.write(List.of(edit(Op.PATCH, Merge.KEEP, emptied)), 2_000);
        train.receive(depot.log, depot.lineage);

        assertEquals(List.of(emptied), bodiesAt(train));
    }

    private void incrementAtTrain(int from, int counters) {
        List<Field> increments = IntStream.range(from, from + counters)
                .mapToObj(i -> Operators.increment(NAME + i, 1))
                .toList();
        depot.receive(train.write(List.of(edit(Op.PATCH, Merge.KEEP, increments)), 1_000), train.lineage);
    }

    private static List<List<Field>> bodiesAt(TestReplica replica) {
        return TestReplica.export(replica.store).stream().map(Merged::body).toList();
    }

    private static Edit edit(Op op, Merge merge, List<Field> fields) {
        return new Edit(op, merge, TestReplica.key("1"), fields, List.of());
    }
}
