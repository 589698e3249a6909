package tideline.record.origin;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Write;
import tideline.record.merge.RecordState;

/** A delete names again what its own clock's values had replaced, in case damage destroys the writes that made those. */
class RepeatedRemovalsTest {
    private static final Key KEY = new Key("defects", "D1");
    private static final Edit PUT = edit(Op.PUT, Field.of("status", "1"));
    private static final Edit DELETE = edit(Op.DELETE);
    private static final long DEPOT = 1;
    private static final long TRAIN = 2;

    private final List<Write> writes = new ArrayList<>();

    @Test
    void aRecordStaysDeletedWithoutThePutBeforeTheDelete() {
        write(new Tag(DEPOT, 1), PUT);
        write(new Tag(TRAIN, 1), PUT);
        write(new Tag(TRAIN, 2), DELETE);

        writes.remove(1);

        assertNull(state().visible(KEY));
    }

    @Test
    void alsoIfItsCommitHasAnotherPut() {
        write(new Tag(DEPOT, 1), PUT);
        write(new Tag(TRAIN, 1), PUT);
        write(new Tag(TRAIN, 2), PUT, DELETE);

        writes.remove(1);

        assertNull(state().visible(KEY));
    }

    @Test
    void aValueThatTheWriterHadNotSeenStays() {
        write(new Tag(DEPOT, 1), PUT);
        write(new Tag(DEPOT, 2), PUT);
        Write unseen = writes.removeLast();
        write(new Tag(TRAIN, 1), PUT);
        write(new Tag(TRAIN, 2), DELETE);

        writes.add(unseen);

        assertNotNull(state().visible(KEY));
    }

    @Test
    void aRecordThatManyWritersMakeAgainDoesNotMakeItsDeletesGrow() {
        for (int round = 1; round <= 50; round++) {
            write(new Tag(100 + round, 1), PUT);
            write(new Tag(DEPOT, 2L * round - 1), PUT);
            write(new Tag(DEPOT, 2L * round), DELETE);

            assertEquals(2, writes.getLast().replaces().size());
        }
    }

    private void write(Tag first, Edit... edits) {
        writes.addAll(new WritePreparer(_ -> state()).prepare(List.of(edits), first, writes.size(), 0));
    }

    private RecordState state() {
        return writes.stream().map(RecordState::of).reduce(RecordState.EMPTY, RecordState::merge);
    }

    private static Edit edit(Op op, Field... fields) {
        return new Edit(op, Merge.KEEP, KEY, List.of(fields), List.of());
    }
}
