package tideline.store.memtable;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static tideline.store.TestReplica.key;
import static tideline.store.TestReplica.put;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Merged;
import tideline.record.Op;
import tideline.store.TestReplica;
import tideline.store.api.RecordCursor;
import tideline.store.api.View;

class StoreViewTest {
    private static final Comparator<String> BYTE_ORDER =
            Comparator.comparing(id -> id.getBytes(UTF_8), Arrays::compareUnsigned);
    private static final List<String> PIECES = List.of("\0", "a", "b", "\uffff", "😀", "shared-by-a-good-many-ids/");

    private TestReplica replica;

    @BeforeEach
    void open(@TempDir Path folder) {
        replica = new TestReplica("ann", folder, TestReplica.SMALL_PAGES);
    }

    @AfterEach
    void close() {
        replica.close();
    }

    @Test
    void scansGiveTheRightIdsInByteOrderWhereverTheRowsLie() {
        long seed = new Random().nextLong();
        Random random = new Random(seed);
        TreeSet<String> ids = new TreeSet<>(BYTE_ORDER);
        for (String neighbour : List.of("thing", "things-")) {
            replica.write(List.of(new Edit(Op.PUT, Merge.KEEP, new Key(neighbour, "a"), List.of(), List.of())), 0);
        }
        for (int round = 1; round <= 100; round++) {
            List<String> some = Stream.generate(() -> text(random, 1, 7))
                    .limit(random.nextInt(1, 200))
                    .toList();
            ids.addAll(some);
            replica.write(some.stream().map(id -> put(id, "n", "1")).toList(), 0);
            ids.remove(some.getFirst());
            replica.write(List.of(new Edit(Op.DELETE, Merge.KEEP, key(some.getFirst()), List.of(), List.of())), 0);
            if (round % 30 == 0) {
                replica.store.flush();
            }
            String prefix = text(random, 0, 3);
            String after = text(random, 0, 4);
            try (View view = replica.store.view()) {
                assertEquals(
                        ids.tailSet(after, false).stream()
                                .filter(id -> id.startsWith(prefix))
                                .toList(),
                        ids(view.scan("things", prefix, after)),
                        "seed " + seed);
            }
        }
    }

    @Test
    void aViewStaysAtItsInstantThroughWritesFlushesAndEvenClosing() {
        replica.write(List.of(put("on-disk", "n", "1")), 0);
        replica.store.flush();
        replica.write(List.of(put("on-heap", "n", "1")), 0);
        try (View view = replica.store.view()) {
            replica.write(List.of(put("on-disk", "n", "2"), put("on-heap", "n", "2"), put("later", "n", "2")), 0);
            replica.store.flush();
            replica.store.close();
            assertEquals(List.of(Field.of("n", "1")), view.get(key("on-disk")).body());
            assertEquals(List.of(Field.of("n", "1")), view.get(key("on-heap")).body());
            assertNull(view.get(key("later")));
            assertEquals(List.of("on-heap"), ids(view.all(key("on-disk"))));
        }
    }

    @Test
    void aLastingViewShowsAllThatWasAppliedBeforeIt(@TempDir Path folder) {
        try (TestReplica busy = new TestReplica("bob", folder, new MemtableBudget(0, 1 << 20, 100))) {
            for (int count = 1; count <= 5; count++) {
                busy.write(List.of(put("r" + count, "n", "1")), 0);
                try (View view = busy.store.lastingView()) {
                    assertEquals(count, ids(view.all(null)).size());
                    assertEquals(busy.store.applied(), view.applied());
                }
            }
        }
    }

    @Test
    void usingAClosedViewThrowsAndDoesNotCrashTheProcess() {
        View view = replica.store.view();
        RecordCursor records = view.all(null);
        view.close();
        assertThrows(IllegalStateException.class, records::next);
        assertThrows(IllegalStateException.class, () -> view.get(key("a")));
    }

    private static String text(Random random, int leastPieces, int bound) {
        return random.ints(random.nextInt(leastPieces, bound), 0, PIECES.size())
                .mapToObj(PIECES::get)
                .collect(Collectors.joining());
    }

    /** Suspends the cursor now and then, which must change nothing. */
    private static List<String> ids(RecordCursor records) {
        List<String> ids = new ArrayList<>();
        while (records.nextRecord() instanceof Merged record) {
            ids.add(record.key().id());
            if (ids.size() % 7 == 1) {
                records.suspend();
            }
        }
        return ids;
    }
}
