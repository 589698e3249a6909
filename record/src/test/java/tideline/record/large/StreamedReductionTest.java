package tideline.record.large;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tideline.base.bytes.ByteWriter;
import tideline.clock.CachedCausalContext;
import tideline.clock.CausalContext;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Replaced;
import tideline.record.Write;
import tideline.record.entry.EntrySource;
import tideline.record.entry.Reduction;
import tideline.record.entry.StoredRecord;
import tideline.record.merge.RecordState;

class StreamedReductionTest {
    private static final Key KEY = new Key("things", "r");
    private static final long CLOCK = 1;

    /** With so small a window, only the first 65,536 entries and cells can be marked as garbage. */
    @Test
    void aTombstoneIsNotReclaimedWhileItsValueCouldNotBeDropped() {
        ByteWriter entries = new ByteWriter();
        long tick = 1;
        for (; tick < 40_000; tick++) {
            entries.raw(patch(tick, Field.of("kept", "1"), List.of()));
        }
        entries.raw(patch(tick, Field.of("removed", "1"), List.of()));
        entries.raw(patch(
                tick + 1,
                Field.tombstone("removed"),
                List.of(new Replaced(new Tag(CLOCK, tick), List.of("removed"), false))));
        Lineage lineage = new Lineage();
        lineage.add(new Clock(CLOCK, "train", List.of()));
        CachedCausalContext everything =
                new CachedCausalContext(new CausalContext(lineage, ClockMap.of(List.of(new Tag(CLOCK, tick + 1)))));

        ByteWriter swept = new ByteWriter();
        new LargeRecord(List.of(EntrySource.of(entries.toBytes(), 0, entries.size())), 4_096)
                .reclaim(everything)
                .appendAll(swept);

        assertEquals(
                List.of(Field.of("kept", "1")),
                new RecordState(swept.toBytes()).visible(KEY).body());
    }

    @Test
    void aTombstoneIsNotReclaimedBeforeItsValueHasCome() {
        byte[] removal =
                patch(1, Field.tombstone("removed"), List.of(new Replaced(new Tag(2, 1), List.of("removed"), false)));
        Lineage lineage = new Lineage();
        lineage.add(new Clock(CLOCK, "train", List.of()));
        var reclaimed = new CachedCausalContext(new CausalContext(lineage, ClockMap.of(List.of(new Tag(CLOCK, 1)))));

        ByteWriter swept = new ByteWriter();
        LargeRecord.of(new RecordState(removal)).reclaim(reclaimed).appendAll(swept);

        assertEquals(removal.length, swept.size());
    }

    @Test
    void aRecordOnTheHeapGivesTheSamePiecesAsALargeOne() {
        ByteWriter entries = new ByteWriter();
        for (long tick = 1; tick <= 3; tick++) {
            entries.raw(patch(tick, Field.of("f" + tick, "1"), List.of()));
        }
        Lineage lineage = new Lineage();
        lineage.add(new Clock(CLOCK, "train", List.of()));
        var held = new CachedCausalContext(new CausalContext(lineage, ClockMap.of(List.of(new Tag(CLOCK, 1)))));
        RecordState small = new RecordState(entries.toBytes());

        for (StoredRecord record : List.of(small, LargeRecord.of(small))) {
            List<String> pieces = new ArrayList<>();
            Reduction lacking = record.reduceLacking(held);
            for (ByteWriter piece = new ByteWriter(); lacking.appendSome(1, piece); piece.clear()) {
                pieces.add(new RecordState(piece.toBytes())
                        .visible(KEY)
                        .body()
                        .getFirst()
                        .name());
            }
            assertEquals(List.of("f2", "f3"), pieces.stream().sorted().toList());
        }
    }

    private static byte[] patch(long tick, Field field, List<Replaced> replaces) {
        return RecordState.of(
                        new Write(new Tag(CLOCK, tick), tick, Op.PATCH, Merge.KEEP, KEY, List.of(field), replaces))
                .bytes();
    }
}
