package tideline.clock;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.PropertyDefaults;
import org.junit.jupiter.api.Test;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.clock.RandomLineage.Moment;

/** Holds maps of heads against plain sets of tags, over histories with restarts and forks. */
@PropertyDefaults(tries = 600)
class ClockMapTest {
    @Property
    void aMapIsTheHeadsOfWhatIsHeld(@ForAll long seed) {
        RandomLineage history = new RandomLineage(seed);
        history.moments.forEach(moment -> assertEquals(history.headsOf(moment.tags()), moment.map()));
    }

    @Property
    void aMapCoversExactlyWhatIsHeld(@ForAll long seed) {
        RandomLineage history = new RandomLineage(seed);
        Moment one = history.anyMoment();
        Moment other = history.anyMoment();
        CausalContext causalContext = history.coverage(one.map());
        history.shuffledTags().forEach(tag -> assertEquals(one.tags().contains(tag), causalContext.covers(tag)));

        CausalContext both = causalContext.copy();
        both.add(other.map());
        for (Tag tag : history.shuffledTags()) {
            assertEquals(one.tags().contains(tag) || other.tags().contains(tag), both.covers(tag));
            assertEquals(one.tags().contains(tag), causalContext.covers(tag));
        }
    }

    @Property
    void joinAndMeetAreUnionAndIntersection(@ForAll long seed) {
        RandomLineage history = new RandomLineage(seed);
        Moment one = history.anyMoment();
        Moment other = history.anyMoment();
        Set<Tag> union = new HashSet<>(one.tags());
        union.addAll(other.tags());
        Set<Tag> intersection = new HashSet<>(one.tags());
        intersection.retainAll(other.tags());

        assertEquals(history.headsOf(union), one.map().join(other.map(), history.lineage));
        assertEquals(history.headsOf(intersection), one.map().meet(history.coverage(other.map())));
        assertEquals(
                union.size() - one.tags().size(), history.coverage(one.map()).countMissing(other.map()));
    }

    @Property
    void theClocksMissingAreEnoughToPlaceEveryHead(@ForAll long seed) {
        RandomLineage history = new RandomLineage(seed);
        Moment source = history.anyMoment();
        Moment requester = history.anyMoment();
        Lineage known = new Lineage();
        source.tags().forEach(tag -> known.add(history.lineage.require(tag.clock())));
        CausalContext held = new CausalContext(known, requester.map());
        source.tags()
                .forEach(tag -> assertTrue(!held.covers(tag) || requester.tags().contains(tag)));

        history.coverage(source.map()).clocksMissing(requester.map()).forEach(known::add);
        source.tags().forEach(tag -> assertEquals(requester.tags().contains(tag), held.covers(tag)));
    }

    @Property
    void aStretchIsAdmittedOnlyIfItLeavesNoHole(@ForAll long seed) {
        RandomLineage history = new RandomLineage(seed);
        Moment held = history.anyMoment();
        for (Tag tag : history.allTags) {
            List<Tag> needs = tag.tick() == 1
                    ? history.lineage.require(tag.clock()).parents()
                    : List.of(new Tag(tag.clock(), tag.tick() - 1));
            TickRanges ranges = TickRanges.of(List.of(tag), history.lineage::require);
            assertEquals(
                    held.tags().containsAll(needs), history.coverage(held.map()).admits(ranges));
        }
    }

    @Property
    void aMapSurvivesBeingWrittenAsChangesFromAnyOther(@ForAll long seed) {
        RandomLineage history = new RandomLineage(seed);
        ClockMap base = history.anyMoment().map();
        ClockMap map = history.anyMoment().map();
        ByteWriter out = new ByteWriter();
        map.writeChanges(base, out);
        assertEquals(map, ClockMap.readChanges(base, new ByteReader(out.toBytes())));
    }

    @Example
    void aClockThatWasFoundToHaveNoSuccessorMayGetOne() {
        var lineage = new Lineage();
        lineage.add(new Clock(1, "train", List.of()));
        var held = new CausalContext(lineage, ClockMap.of(List.of(new Tag(2, 1))));
        assertEquals(0, held.tickOf(1));

        lineage.add(new Clock(2, "train", List.of(new Tag(1, 7))));

        assertEquals(7, held.tickOf(1));
    }

    @Example
    void tenThousandRestartsLeaveOneEntry() {
        Lineage lineage = new Lineage();
        ClockMap map = ClockMap.EMPTY;
        for (long clock = 1; clock <= 10_000; clock++) {
            lineage.add(new Clock(clock, "train", map.heads()));
            map = map.advance(TickRanges.of(List.of(new Tag(clock, 1), new Tag(clock, 2)), lineage::require));
        }
        assertEquals(List.of(new Tag(10_000, 2)), map.heads());
        assertEquals(2, new CausalContext(lineage, map).tickOf(1));
    }

    @Test
    void madeUpAncestorsDoNotMakeTheCountOfMissingWritesGoRound() {
        var lineage = new Lineage();
        List<Tag> tip = List.of();
        for (long clock = 1; clock <= 530_000; clock++) {
            lineage.add(new Clock(clock, "stolen", tip));
            tip = List.of(new Tag(clock, 1L << 44));
        }
        assertTrue(new CausalContext(lineage, ClockMap.EMPTY).countMissing(ClockMap.of(tip)) > 0);
    }
}
