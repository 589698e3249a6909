package tideline.record.origin;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Replaced;
import tideline.record.Write;

class ReissueTest {
    private static final long OLD = 1;

    private final Reissue reissue =
            new Reissue(new CausalContext(new Lineage(), ClockMap.EMPTY), first -> 100 + first.tick());

    @Test
    void theTagsOfTheCopiesSayWhichOriginalsWereCopiedInWhateverOrderTheyCame() {
        List<Tag> tags = LongStream.of(8, 9, 3, 10, 4)
                .mapToObj(tick -> reissue.copy(patch(tick)).tag())
                .toList();

        assertEquals(
                List.of(new Tag(108, 1), new Tag(108, 2), new Tag(103, 1), new Tag(108, 3), new Tag(103, 2)), tags);
        assertTrue(reissue.hasCopyOf(new Tag(OLD, 4)));
        assertFalse(reissue.hasCopyOf(new Tag(OLD, 5)));
    }

    @Test
    void aCopyReplacesItsWritersValueFromBeforeASecondHole() {
        Tag earlier = reissue.copy(patch(3)).tag();

        assertEquals(
                List.of(new Replaced(earlier, List.of("limit"), false)),
                reissue.copy(patch(5)).replaces());
    }

    private static Write patch(long tick) {
        return new Write(
                new Tag(OLD, tick),
                tick,
                Op.PATCH,
                Merge.KEEP,
                new Key("tracks", "T1"),
                List.of(Field.of("limit", Long.toString(tick))),
                List.of());
    }
}
