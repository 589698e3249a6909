package tideline.record.merge;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tideline.base.bytes.ByteWriter;
import tideline.clock.Tag;
import tideline.record.Field;
import tideline.record.FieldLookup;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Merged;
import tideline.record.Op;
import tideline.record.Replaced;
import tideline.record.Write;
import tideline.record.large.LargeRecord;

/** Merging is commutative, associative and idempotent, even for writes that no honest replica would make. */
class MergeLawsTest {
    private static final Key KEY = new Key("c", "k");
    private static final int CLOCKS = 2;
    private static final int TICKS = 6;

    @Test
    void anyOrderGroupingOrRepetitionGivesTheSameRecord() {
        for (int seed = 0; seed < 20_000; seed++) {
            var random = new Random(seed);
            List<RecordState> parts = anyWrites(random);
            var all = new ByteWriter();
            parts.forEach(part -> all.raw(part.bytes()));
            var whole = new RecordState(all.toBytes());

            while (parts.size() > 1) {
                Collections.shuffle(parts, random);
                RecordState one = parts.removeLast();
                parts.add(one.merge(random.nextInt(4) == 0 ? parts.getLast() : parts.removeLast()));
            }
            var streamed = new ByteWriter();
            LargeRecord.of(whole).reduce().appendAll(streamed);

            assertEquals(whole.reduced(), parts.getFirst(), "seed " + seed);
            assertEquals(whole.reduced(), new RecordState(streamed.toBytes()).reduced(), "seed " + seed);
            assertEquals(whole.reduced().visible(KEY), whole.visible(KEY), "seed " + seed);
        }
    }

    @Test
    void fieldsThatAreFoundInPlaceAreThoseOfTheMergedRecord() {
        int foundInPlace = 0;
        for (int seed = 0; seed < 20_000; seed++) {
            var random = new Random(seed);
            var some = new ByteWriter();
            anyWrites(random).stream().filter(_ -> random.nextInt(3) == 0).forEach(part -> some.raw(part.bytes()));
            var state = new RecordState(some.toBytes());

            if (SurvivingFields.of(state) instanceof FieldLookup fields) {
                foundInPlace++;
                List<Field> body = new ArrayList<>();
                List<Field> losers = new ArrayList<>();
                for (String name : List.of("a", "b", "c")) {
                    Stream.ofNullable(fields.jsonOf(name)).forEach(json -> body.add(new Field(name, json)));
                    fields.anyConflict(name, json -> !losers.add(new Field(name, json)));
                }
                Merged record = Objects.requireNonNull(state.visible(KEY), "seed " + seed);
                assertEquals(record.body(), body, "seed " + seed);
                assertEquals(
                        record.conflicts().stream().map(Merged.Conflict::field).toList(), losers, "seed " + seed);
            }
        }
        assertTrue(foundInPlace > 15_000, foundInPlace + " were found in place");
    }

    private static List<RecordState> anyWrites(Random random) {
        List<RecordState> states = new ArrayList<>();
        for (int clock = 0; clock < CLOCKS; clock++) {
            for (int tick = 1, stamp = 0; tick <= TICKS; tick++) {
                stamp += random.nextInt(1, 4);
                Merge merge = random.nextInt(10) == 0 ? Merge.LATEST : Merge.KEEP;
                String value = Integer.toString(clock * TICKS + tick);
                states.add(RecordState.of(new Write(
                        new Tag(clock, tick),
                        stamp,
                        random.nextInt(4) == 0 ? Op.PUT : Op.PATCH,
                        merge,
                        KEY,
                        someNames(random).stream()
                                .map(name -> Field.of(name, value))
                                .toList(),
                        random.nextBoolean() ? List.of(anyReplaced(random)) : List.of(),
                        merge == Merge.KEEP && random.nextInt(4) > 0,
                        tick % 2 == 0 ? null : "user-" + tick)));
            }
        }
        return states;
    }

    private static Replaced anyReplaced(Random random) {
        var last = new Tag(random.nextInt(CLOCKS), 1 + random.nextInt(TICKS));
        return random.nextInt(8) == 0
                ? new Replaced(last, List.of(), true)
                : new Replaced(last, someNames(random), false, random.nextLong(last.tick()));
    }

    private static List<String> someNames(Random random) {
        return Stream.of("a", "b").filter(_ -> random.nextInt(4) > 0).toList();
    }
}
