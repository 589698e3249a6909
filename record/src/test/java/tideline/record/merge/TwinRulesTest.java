package tideline.record.merge;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tideline.base.bytes.ByteWriter;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Rank;
import tideline.clock.Tag;
import tideline.record.Byline;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Merged;
import tideline.record.Op;
import tideline.record.Origin;
import tideline.record.Replaced;
import tideline.record.Write;
import tideline.record.large.LargeRecord;
import tideline.record.update.PartName;

/** Writes with origins, of any ranks and with any tombstones, against a definition that looks at all of them at once. */
class TwinRulesTest {
    private static final Key KEY = new Key("defects", "D1");
    private static final List<String> NAMES = List.of("a", "b", "c");
    private static final String RECEIPT = new PartName("", PartName.Kind.RECEIPT, "tablet").text();

    private static final Comparator<Write> RISING = Comparator.comparing(Write::rank)
            .thenComparing(write -> write.origin() != null)
            .thenComparing(Write::identity)
            .thenComparing(Write::tag);

    @Test
    void anyOrderGroupingAndRepetitionGivesTheSameBytesAndTheDefinedValues() {
        for (int seed = 0; seed < 6_000; seed++) {
            var random = new Random(seed);
            List<Write> writes = anyWrites(random);
            RecordState once = inAnyGrouping(writes, random, false);
            assertEquals(once, inAnyGrouping(writes, random, false), "seed " + seed);
            assertEquals(once, inAnyGrouping(writes, random, true).reduced(), "in passes, seed " + seed);
            assertEquals(definedValues(writes), valuesOf(once.visible(KEY)), "seed " + seed);
            assertEquals(definedValues(writes), valuesOf(LargeRecord.of(once).visible(KEY)), "seed " + seed);
        }
    }

    @Test
    void snapshotsAndReclaimingChangeNothingThatReplicasWithTwinsShow() {
        for (int seed = 0; seed < 500; seed++) {
            String name = "seed " + seed;
            var history = new AtomicReference<RandomHistory>();
            history.set(new RandomHistory(
                    new Random(seed),
                    (replica, _, _, shown) -> assertEquals(history.get().expectedAt(replica), shown, name)));
            history.get().withTwins().run(80);
        }
    }

    @Test
    void aTwinThatComesAfterEverythingIsReclaimedStaysRemoved() {
        Write first = patch(new Tag(1, 1), 10, Field.of("a", "1")).withOrigin(Origin.lasting(7, 1));
        var removed = List.of(new Replaced(first.identity(), List.of(), true));
        var delete = new Write(new Tag(2, 1), 11, Op.DELETE, Merge.KEEP, KEY, List.of(), removed);
        RecordState swept = RecordState.of(first)
                .merge(RecordState.of(delete))
                .reclaiming(CausalContext.ofTicks(ClockMap.of(List.of(first.tag(), delete.tag(), new Tag(7, 1)))));
        assertNull(swept.merge(RecordState.of(first.withTag(new Tag(3, 1)).withStamp(12)))
                .visible(KEY));
    }

    @Test
    void aLatestCopyUnderALowerClockIsNotHiddenByTheOriginalThatItRemoves() {
        var original = new Write(new Tag(9, 1), 10, Op.PUT, Merge.LATEST, KEY, List.of(Field.of("a", "1")), List.of());
        Write copy = original.withOrigin(new Origin(original.tag()))
                .withTag(new Tag(1, 1))
                .withReplaces(List.of(new Replaced(original.tag(), List.of(), true)));
        assertEquals(
                List.of("a=1"),
                valuesOf(RecordState.of(original).merge(RecordState.of(copy)).visible(KEY)));
    }

    @Test
    void twinsThatRepeatDifferentReceiptsKeepBoth() {
        Write one = patch(new Tag(1, 1), 10, Field.of(RECEIPT, "-5")).withOrigin(Origin.lasting(7, 1));
        Write other = patch(new Tag(2, 1), 11, Field.of(RECEIPT, "-3")).withOrigin(Origin.lasting(7, 1));
        assertEquals(
                2, RecordState.of(one).merge(RecordState.of(other)).survivors().size());
        for (PartName.Kind kind : PartName.Kind.values()) {
            var part = new PartName("bolts", kind, "x\ny");
            assertEquals(!part.isOfCounter(), Origin.appliesTo(part.text()), kind.name());
        }
    }

    @Test
    void aBylineKeepsEachOfItsPartsAndAMalformedOriginIsIllegal() {
        var origin = Origin.lasting(-3, 12);
        var rank = new Rank(10, List.of(4L));
        for (String author : new String[] {null, "ann"}) {
            String byline = Byline.of(origin, author, rank);
            assertEquals(origin, Byline.originIn(byline));
            assertEquals(author, Byline.authorIn(byline));
            assertEquals(rank, Byline.rankOf(10, byline));
            assertTrue(isLegal(byline) && isLegal(Byline.of(origin, author, Rank.of(10))));
        }
        String clock = "#0123456789abcdef:";
        Stream.of(
                        "#",
                        "##",
                        "#ann",
                        clock + "1",
                        clock + "0#",
                        clock + "99999999999999#",
                        clock + "1##",
                        "a" + clock + "1#")
                .forEach(byline -> assertFalse(isLegal(byline), byline));
    }

    private static boolean isLegal(String byline) {
        return Byline.isLegal(byline.getBytes(UTF_8), 0, byline.length());
    }

    private static Write patch(Tag tag, long stamp, Field field) {
        return new Write(tag, stamp, Op.PATCH, Merge.KEEP, KEY, List.of(field), List.of());
    }

    private static List<Write> anyWrites(Random random) {
        List<Write> writes = new ArrayList<>();
        double shareOfLatest = random.nextInt(3) * 0.2;
        for (int tick = 1, last = random.nextInt(2, 10); tick <= last; tick++) {
            String value = "" + tick;
            List<Field> fields = Stream.concat(
                            someNames(random).stream(), Stream.of(RECEIPT).limit(random.nextInt(4) / 3))
                    .map(name -> Field.of(name, value))
                    .toList();
            Merge merge = random.nextDouble() < shareOfLatest ? Merge.LATEST : Merge.KEEP;
            Op op = random.nextInt(4) == 0 ? Op.PUT : Op.PATCH;
            var write = new Write(new Tag(random.nextInt(3), tick), tick, op, merge, KEY, fields, anyRemovals(random));
            writes.add(
                    random.nextInt(3) == 0
                            ? write
                            : write.withOrigin(anyOrigin(random))
                                    .withTag(new Tag(2L + tick, tick))
                                    .withStamp(random.nextInt(1, 10)));
        }
        return writes;
    }

    private static List<Replaced> anyRemovals(Random random) {
        Tag last =
                random.nextBoolean() ? anyOrigin(random).identity() : new Tag(random.nextInt(6), random.nextInt(1, 9));
        List<String> names = random.nextBoolean() ? List.of() : someNames(random);
        return random.nextInt(3) == 0 ? List.of(new Replaced(last, names, names.isEmpty())) : List.of();
    }

    private static Origin anyOrigin(Random random) {
        return Origin.lasting(random.nextInt(2), random.nextInt(1, 4));
    }

    private static List<String> someNames(Random random) {
        return NAMES.stream().filter(_ -> random.nextBoolean()).toList();
    }

    private static RecordState inAnyGrouping(List<Write> writes, Random random, boolean isLarge) {
        List<RecordState> states = new ArrayList<>();
        writes.forEach(write -> states.addAll(Collections.nCopies(random.nextInt(1, 3), RecordState.of(write))));
        while (states.size() > 1) {
            Collections.shuffle(states, random);
            var joined = new RecordState(new ByteWriter()
                    .raw(states.removeLast().bytes())
                    .raw(states.removeLast().bytes())
                    .toBytes());
            var reduced = new ByteWriter();
            (isLarge ? LargeRecord.of(joined).reduce() : joined.reduceQuickly()).appendAll(reduced);
            states.add(new RecordState(reduced.toBytes()));
        }
        return states.getFirst();
    }

    /** Each field's values, from the one that is shown down. */
    private static List<String> definedValues(List<Write> writes) {
        return NAMES.stream()
                .flatMap(name -> writes.stream()
                        .sorted(RISING.reversed())
                        .filter(write ->
                                sets(write, name) && writes.stream().noneMatch(other -> undoes(other, write, name)))
                        .map(write -> name + "=" + write.tag().tick()))
                .toList();
    }

    private static boolean undoes(Write other, Write write, String name) {
        boolean covers = other.merge() == Merge.LATEST
                ? other.op() == Op.PUT || sets(other, name)
                : sets(other, name) && reaches(other.identity(), write);
        return (covers && RISING.compare(other, write) > 0)
                || other.replaces().stream()
                        .anyMatch(entry -> reaches(entry.tag(), write)
                                && (entry.presence() || entry.fields().contains(name)));
    }

    private static boolean reaches(Tag last, Write write) {
        return last.clock() == write.identity().clock()
                && last.tick() >= write.identity().tick();
    }

    private static boolean sets(Write write, String name) {
        return write.fields().stream().anyMatch(field -> field.name().equals(name));
    }

    private static List<String> valuesOf(Merged record) {
        return record == null
                ? List.of()
                : Stream.concat(
                                record.body().stream(),
                                record.conflicts().stream().map(Merged.Conflict::field))
                        .sorted(Comparator.comparing(Field::name))
                        .map(Field::toString)
                        .toList();
    }
}
