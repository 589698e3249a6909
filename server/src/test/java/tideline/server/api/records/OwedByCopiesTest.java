package tideline.server.api.records;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tideline.base.disk.FileTrees;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Salvaged;
import tideline.server.TestServer;

/** The store holds an original that had not arrived when its copy was noted. */
class OwedByCopiesTest {
    @TempDir
    Path dir;

    private TestServer depot;
    private Tag original;

    @BeforeEach
    void saveTheOriginal() throws Exception {
        depot = TestServer.depot(dir, "depot");
        original = Lineage.parse(depot.put("/v1/records/c/1", "{\"a\":1}").tag());
    }

    @AfterEach
    void stop() {
        depot.close();
    }

    @Test
    void aNoteThatAStartCouldNotReadCountsOnceItCanBe() throws Exception {
        note(start(), Lineage.parse(depot.put("/v1/records/c/2", "{}").tag()));
        Path file = FileTrees.children(dir.resolve("owed")).getFirst();
        Path aside = Files.move(file, dir.resolve("aside"));
        Files.createDirectory(file);
        OwedByCopies owed = start();
        assertNull(owed.nextRound());

        Files.delete(file);
        Files.move(aside, file);

        assertEquals(1, Objects.requireNonNull(owed.nextRound()).removals().size());
    }

    @Test
    void oneWhoseCopiesWereNeverLoggedRemovesNothing() {
        OwedByCopies owed = start();
        note(owed, new Tag(7, 1));
        assertNull(owed.nextRound());
        assertNull(start().nextRound());

        assertTrue(owed.withdraw(7));
        assertEquals(List.of(), FileTrees.children(dir.resolve("owed")));
    }

    private OwedByCopies start() {
        return new OwedByCopies(
                dir.resolve("owed"),
                dir.resolve("imported"),
                depot.storage().store(),
                depot.storage().lineage());
    }

    private void note(OwedByCopies owed, Tag lastCopy) {
        var salvaged = new Salvaged(original, 5, List.of(), List.of(), false);
        var copy = new Edit(Op.PATCH, Merge.KEEP, new Key("c", "1"), List.of(Field.of("a", "1")), salvaged);
        owed.note(List.of(copy), new CausalContext(depot.storage().lineage(), ClockMap.EMPTY), lastCopy);
    }
}
