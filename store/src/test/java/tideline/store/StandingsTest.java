package tideline.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static tideline.store.TestReplica.key;
import static tideline.store.TestReplica.put;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.record.Merge;
import tideline.record.Op;

/** A delete removes what its replica holds and no more, so it shows whether the origin's memory of a record is right. */
class StandingsTest {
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
    void aWriteThatWasNeverLoggedIsForgotten() {
        Tag last = ann.log.getLast().tag();
        ann.store.prepare(DELETE, ann.name, new Tag(last.clock(), last.tick() + 1), 2);
        ann.write(DELETE, 3);
        assertEquals(List.of(), TestReplica.export(ann.store));
    }
}
