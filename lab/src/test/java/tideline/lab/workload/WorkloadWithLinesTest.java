package tideline.lab.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tideline.clock.Lineage;
import tideline.record.Edit;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Write;

class WorkloadWithLinesTest {
    private static final long NOW_MILLIS = 1_800_000_000_000L;

    private final Workload workload = new Workload(7, 1_000_000, RecordShape.LINES);

    @Test
    void idsKeepTheirLengthAndBeginWithTheLine() {
        assertEquals("A0000000000", workload.preloaded(0, NOW_MILLIS).key().id());
        assertEquals("A0010000001", workload.preloaded(2_501, NOW_MILLIS).key().id());
        assertEquals(
                "A3990002499", workload.preloaded(999_999, NOW_MILLIS).key().id());
        assertEquals("L001", textOf(workload.preloaded(2_501, NOW_MILLIS), "line"));
    }

    @Test
    void aDefectIsOnItsAssetsLine() {
        List<Edit> puts = editsOf(1, 10_000)
                .filter(edit -> edit.op() == Op.PUT && edit.key().collection().equals("defects"))
                .toList();

        assertTrue(puts.size() > 300);
        puts.forEach(put -> assertEquals(lineOf(put.key().id()), lineOf(textOf(put, "asset"))));
    }

    @Test
    void aWriterLeavesItsTwentyLinesOnlyForOneInTwentyOfItsPopularRecords() {
        long[] writes = writesByLine(editsOf(1, 200_000));
        long inRegion = IntStream.range(0, Workload.LINES)
                .mapToLong(first -> IntStream.range(first, first + 20)
                        .mapToLong(line -> writes[line % Workload.LINES])
                        .sum())
                .max()
                .orElseThrow();

        assertEquals(1 - 0.5 * 0.05 * 0.95, inRegion / 200_000.0, 0.003);
    }

    @Test
    void halfOfTheLinesTakeFiveTimesTheWritesOfTheRest() {
        long[] writes = writesByLine(IntStream.range(0, 100_000).boxed().flatMap(writer -> editsOf(writer, 4)));
        Arrays.sort(writes);

        assertEquals(
                5,
                (double) Arrays.stream(writes, 200, 400).sum()
                        / Arrays.stream(writes, 0, 200).sum(),
                0.15);
        assertTrue(writes[200] > 3 * writes[199], "no line lies between the busy and the quiet ones");
    }

    @Test
    void theFleetRaisesTenAlertsASecond() {
        List<Write> alerts = new WriteHistory(workload, Workload.WRITERS, new Lineage(), NOW_MILLIS)
                .next(20 * Workload.WRITES_PER_SECOND).get().stream()
                        .filter(write -> write.key().collection().equals("alerts"))
                        .toList();

        assertEquals(200, alerts.size(), 45);
        assertTrue(alerts.stream().allMatch(alert -> alert.op() == Op.PUT && alert.merge() == Merge.KEEP));
    }

    @Test
    void tooFewAssetsToGiveEveryLineADefectAreRefused() {
        assertThrows(IllegalArgumentException.class, () -> new Workload(7, 1_599, RecordShape.LINES));
    }

    private Stream<Edit> editsOf(int index, int count) {
        Writer writer = workload.writer(index);
        return Stream.generate(() -> writer.next(NOW_MILLIS)).limit(count);
    }

    private static long[] writesByLine(Stream<Edit> edits) {
        long[] writes = new long[Workload.LINES];
        edits.forEach(edit -> writes[lineOf(edit.key().id())]++);
        return writes;
    }

    private static int lineOf(String id) {
        return Integer.parseInt(id.substring(1, 4));
    }

    private static String textOf(Edit edit, String name) {
        byte[] json = edit.fields().stream()
                .filter(field -> field.name().equals(name))
                .findFirst()
                .orElseThrow()
                .json();
        return new String(requireNonNull(json), UTF_8).replace("\"", "");
    }
}
