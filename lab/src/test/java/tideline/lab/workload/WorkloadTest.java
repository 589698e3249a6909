package tideline.lab.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.record.Key;
import tideline.record.Replaced;
import tideline.record.Write;
import tideline.record.merge.RecordState;
import tideline.record.origin.WritePreparer;

class WorkloadTest {
    private static final int WRITES = 200_000;
    private static final long START_MILLIS = 1_800_000_000_000L;

    private final Workload workload = new Workload(7, 1_000_000);
    private final Lineage lineage = new Lineage();

    @Test
    void writesComeInTheStatedMix() {
        Map<String, Long> counts = history().stream()
                .collect(groupingBy(write -> write.op() + " " + write.key().collection(), counting()));

        assertEquals(0.85, share(counts.get("PATCH assets")), 0.005);
        assertEquals(0.10, share(counts.get("PATCH defects")), 0.005);
        assertEquals(0.04, share(counts.get("PUT defects")), 0.003);
        assertEquals(0.01, share(counts.get("DELETE defects")), 0.002);
    }

    @Test
    void aTenthOfTheWritersMakeHalfOfTheWrites() {
        Map<Long, Long> counts =
                history().stream().collect(groupingBy(w -> w.tag().clock(), counting()));
        long ofTheBusiest = counts.values().stream().sorted().skip(2_160).reduce(0L, Long::sum);

        assertEquals(2_400, counts.size());
        assertEquals(0.5, share(ofTheBusiest), 0.01);
        assertEquals(
                1,
                IntStream.range(0, 25).mapToDouble(i -> Workload.shareOf(i, 25)).sum(),
                1e-9);
    }

    @Test
    void theHottestAssetGetsItsZipfShare() {
        double zeta = IntStream.rangeClosed(1, 1_000_000)
                .mapToDouble(rank -> Math.pow(rank, -0.99))
                .sum();
        String hottest = workload.hottestAsset();
        long hits = history().stream().filter(w -> w.key().id().equals(hottest)).count();

        assertEquals(0.85 * 0.5 / zeta, share(hits), 0.002);
    }

    @Test
    void ticksHaveNoHolesAndWritesReplaceOnlyOlderWritesToTheirRecord() {
        Map<Tag, Write> earlier = new HashMap<>();
        long replacements = 0;
        for (Write write : history()) {
            Tag tag = write.tag();
            assertTrue(tag.tick() == 1 || earlier.containsKey(new Tag(tag.clock(), tag.tick() - 1)));
            for (Replaced replaced : write.replaces()) {
                assertEquals(write.key(), earlier.get(replaced.tag()).key());
                assertTrue(earlier.get(replaced.tag()).stamp() < write.stamp());
                replacements++;
            }
            earlier.put(tag, write);
        }
        assertTrue(replacements > WRITES / 50, "only " + replacements);
    }

    @Test
    void writesNameTheValuesThatARealOriginWouldHaveNamed() {
        List<Write> writes = history().subList(0, 60_000);
        Map<Key, RecordState> spread = new HashMap<>();
        int arrived = 0;
        int differing = 0;
        for (int i = 0; i < writes.size(); i++) {
            for (; arrived / 30 + 250 <= i / 30; arrived++) {
                spread.merge(writes.get(arrived).key(), RecordState.of(writes.get(arrived)), RecordState::merge);
            }
            Write write = writes.get(i);
            String writer = lineage.writerOf(write.tag().clock());
            WritePreparer preparer = new WritePreparer(key -> spread.getOrDefault(key, RecordState.EMPTY));
            Edit edit = new Edit(write.op(), write.merge(), write.key(), write.fields(), List.of());
            Write real = preparer.prepare(List.of(edit), write.tag(), 0, 0).getFirst();
            differing += tagsReplacedBy(real).equals(tagsReplacedBy(write)) ? 0 : 1;
        }
        // The two may rank equal stamps differently.
        assertTrue(differing < 90, differing + " of about 9,000 differ");
    }

    @Test
    void aRestartOpensAClockThatNamesTheLastOne() {
        WriteHistory history = new WriteHistory(workload, 3, lineage, START_MILLIS);
        Tag before = history.restartEveryWriter().get().getFirst().tag();
        Tag after = history.restartEveryWriter().get().getFirst().tag();

        assertEquals(List.of(before), lineage.require(after.clock()).parents());
    }

    @Test
    void aPreloadedAssetIsAboutThreeHundredBytes() {
        double mean = IntStream.range(0, 1_000)
                .map(i -> Ndjson.body(workload.preloaded(i, START_MILLIS).fields()).length)
                .average()
                .orElseThrow();

        assertEquals(300, mean, 30);
    }

    @ParameterizedTest
    @EnumSource
    void everyShapeRepeatsFromItsSeedAndIsLegalJson(RecordShape shape) throws IOException {
        Writer writer = new Workload(7, 10_000, shape).writer(1);
        Writer twin = new Workload(7, 10_000, shape).writer(1);
        ObjectMapper json = new ObjectMapper();
        for (int i = 0; i < 100; i++) {
            Edit edit = writer.next(START_MILLIS);
            JsonNode line = json.readTree(new String(Ndjson.batch(List.of(edit)), UTF_8));

            assertEquals(edit, twin.next(START_MILLIS));
            assertEquals(edit.fields().size(), line.path("body").size());
        }
    }

    private List<Write> history() {
        return new WriteHistory(workload, Workload.WRITERS, lineage, START_MILLIS)
                .next(WRITES)
                .get();
    }

    private static List<Tag> tagsReplacedBy(Write write) {
        return write.replaces().stream().map(Replaced::tag).toList();
    }

    private static double share(long count) {
        return (double) count / WRITES;
    }
}
