package tideline.store.memtable;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.store.TestReplica.key;
import static tideline.store.TestReplica.put;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tideline.base.disk.DiskFullException;
import tideline.clock.Clock;
import tideline.clock.Stamps;
import tideline.clock.Tag;
import tideline.clock.WallTime;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Merged;
import tideline.record.Op;
import tideline.record.Replaced;
import tideline.record.Write;
import tideline.store.TestReplica;

/** A delete removes what its replica holds and no more, so it shows whether the origin's memory of a record is right. */
class LiveValueCacheTest {
    private static final List<Edit> DELETE = List.of(new Edit(Op.DELETE, Merge.KEEP, key("hot"), List.of(), List.of()));

    private TestReplica ann;
    private TestReplica bob;

    @BeforeEach
    void writeOneRecordOften(@TempDir Path folder) {
        ann = new TestReplica("ann", folder.resolve("ann"), TestReplica.SMALL_PAGES);
        bob = new TestReplica("bob", folder.resolve("bob"), TestReplica.SMALL_PAGES);
        for (int i = 0; i < 3; i++) {
            ann.write(List.of(put("hot", "status", "1")), 1);
        }
    }

    @AfterEach
    void close() {
        ann.close();
        bob.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anotherWritersValueIsSeenWhetherOrNotItHasBeenFlushed(boolean flushed) {
        ann.receive(bob.write(List.of(put("hot", "note", "2")), 2), bob.lineage);
        if (flushed) {
            ann.store.flush();
        }
        ann.write(DELETE, 3);
        assertEquals(List.of(), TestReplica.export(ann.store));
    }

    @Test
    void aPutThatMustSpareAConflictAndListMoreThanABlockHoldsIsWrittenSeveralTimes() {
        for (int i = 0; i < 36; i++) {
            ann.write(List.of(patch(Field.of(i + "n".repeat(1_000_000), "1"))), 1);
        }
        bob.write(List.of(put("hot", "status", "2")), 1_000);
        bob.receive(ann.log, ann.lineage);
        Edit put = new Edit(
                Op.PUT, Merge.KEEP, key("hot"), List.of(Field.of("status", "3"), Field.of("x", "4")), List.of());
        List<Write> writes = bob.write(List.of(put, patch(Field.tombstone("x"))), 1_000);
        ann.receive(ann.missingFrom(bob), bob.lineage);

        Merged record = TestReplica.export(ann.store).getFirst();
        assertTrue(writes.size() > 2);
        assertTrue(record.body().equals(List.of(Field.of("status", "3"))));
        assertEquals(
                List.of(Field.of("status", "1")),
                record.conflicts().stream().map(Merged.Conflict::field).toList());
        assertEquals(List.of(record), TestReplica.export(bob.store));
    }

    private static Edit patch(Field field) {
        return new Edit(Op.PATCH, Merge.KEEP, key("hot"), List.of(field), List.of());
    }

    @Test
    void aWriteThatWasNeverLoggedIsForgotten() {
        Tag last = ann.log.getLast().tag();
        ann.store.prepare(DELETE, ann.name, new Tag(last.clock(), last.tick() + 1), 2);
        ann.write(DELETE, 3);
        assertEquals(List.of(), TestReplica.export(ann.store));
    }

    @Test
    void aDraftThatIsRefusedUsesUpNoStamps() {
        ann.receive(bob.write(List.of(put("other", "status", "2")), 1L << 40), bob.lineage);
        var cache = new LiveValueCache(0, 0);
        var now = new WallTime(5, 0);
        List<Long> given = new ArrayList<>();
        try (var view = (StoreView) ann.store.view()) {
            for (int attempt = 0; attempt < 2; attempt++) {
                assertThrows(
                        DiskFullException.class,
                        () -> cache.takingBackStampsOnFailure(() -> {
                            given.add(cache.stampsFor(view, DELETE, 7, now)[0]);
                            throw new DiskFullException("no room to stage it");
                        }));
            }
        }

        assertEquals(given.getFirst(), given.getLast());
    }

    /** Going back to the highest stamp instead would carry it into every record that this replica writes. */
    @Test
    void aClockIsSpentOnceItHasWrittenToVeryManyRecordsThatAreAhead() {
        List<Edit> many = IntStream.range(0, 1 << 16)
                .mapToObj(n -> new Edit(Op.PUT, Merge.LATEST, key("k" + n), List.of(), List.of()))
                .toList();
        ann.receive(bob.write(many, 1L << 40), bob.lineage);
        Tag last = ann.write(many, 5).getLast().tag();

        assertTrue(ann.store.isSpent(new Tag(last.clock(), last.tick() + 1)));
        assertEquals(6, Stamps.millis(ann.write(DELETE, 6).getFirst().stamp()));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aClockIsSpentOnceATombstoneReachesItsNextTick(boolean comesBySnapshot) {
        Tag last = ann.log.getLast().tag();
        Tag next = new Tag(last.clock(), last.tick() + 1);
        bob.receive(ann.log, ann.lineage);
        ann.receive(bob.write(DELETE, 2), bob.lineage);
        assertFalse(ann.store.isSpent(next));

        bob.lineage.add(new Clock(7, "stolen", List.of()));
        var forged = new Write(
                new Tag(7, 1),
                3,
                Op.DELETE,
                Merge.KEEP,
                key("hot"),
                List.of(),
                List.of(new Replaced(next, List.of("status"), false)));
        bob.receive(List.of(forged), bob.lineage);
        if (comesBySnapshot) {
            ann.installFrom(bob, ann.store.applied());
        } else {
            ann.receive(List.of(forged), bob.lineage);
        }

        assertTrue(ann.store.isSpent(next));
    }
}
