package tideline.sync.refill;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import tideline.clock.CausalContext;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.clock.TickSet;
import tideline.record.origin.CopiedRun;

/**
 * Tells from a map alone which writes have been reissued, so the answer outlasts restarts and snapshots. Thread-safe.
 *
 * <p>Each run of copies follows two <em>marks</em>, which are writes that change nothing, under clocks whose ids are hashes.
 * One hashes the copies' clock with the originals' clock, and the other with the first original. The first mark says that a
 * search for the second is worthwhile, and the two together rule out a match by chance.
 *
 * <p>A third mark says that the copies carry their originals' values. Earlier builds make no such mark, and leave the values
 * out if an operator has printed them for an import.
 */
public final class CopyFinder {
    private final Lineage lineage;

    /** Only such a clock can have copies. */
    private final List<Clock> parentless = new ArrayList<>();

    private int clocksSeen;

    /** The first original of each run that has been found, by the clock of its copies. */
    private final Map<Long, Tag> found = new LinkedHashMap<>();

    public CopyFinder(Lineage lineage) {
        this.lineage = lineage;
    }

    /** The clock under which earlier builds reissue a run. Some of them make no marks. */
    private static long clockFor(String reissuer, Tag first) {
        return Clock.idFor(reissuer, hashOf(first));
    }

    static List<Long> markClocksFor(String reissuer, Tag first, long copiesClock) {
        return List.of(
                markClock(reissuer, new Tag(first.clock(), 0), copiesClock),
                markClock(reissuer, first, copiesClock),
                valuesMarkClock(reissuer, copiesClock));
    }

    /** The originals of those runs that are known to carry their values. */
    public TickSet withValuesCopied(List<CopiedRun> runs, CausalContext held) {
        var originals = new TickSet();
        runs.stream()
                .filter(run -> lineage.writerOf(run.clock()) instanceof String reissuer
                        && held.covers(valuesMarkClock(reissuer, run.clock()), 1))
                .forEach(run -> originals.add(run.first().clock(), run.first().tick(), run.lastOriginalTick()));
        return originals;
    }

    /** The held copies of those writes of a map that are not held themselves. Not on the loop. */
    public ClockMap copiesOfMissing(ClockMap map, CausalContext held) {
        var wanted = new CausalContext(lineage, map);
        var missing = new TickSet();
        LongStream.concat(
                        map.heads().stream().mapToLong(Tag::clock),
                        IntStream.range(0, lineage.size())
                                .mapToLong(index -> lineage.get(index).id()))
                .filter(clock -> wanted.tickOf(clock) > held.tickOf(clock))
                .forEach(clock -> missing.add(clock, held.tickOf(clock) + 1, wanted.tickOf(clock)));
        return ClockMap.of(runsOf(missing, held).stream()
                .filter(run -> wanted.covers(run.first()))
                .map(run -> run.lastCopyUpTo(wanted.tickOf(run.first().clock())))
                .toList());
    }

    /** The held copies of one write. Not on the loop. */
    public List<Tag> copiesOf(Tag original, CausalContext held) {
        var originals = new TickSet();
        originals.add(original.clock(), original.tick(), original.tick());
        return runsOf(originals, held).stream()
                .filter(run -> run.hasCopyOf(original))
                .map(run -> run.lastCopyUpTo(original.tick()))
                .toList();
    }

    /** The held runs that copy any of these writes, and perhaps others. It looks at every writer, so not on the loop. */
    public synchronized List<CopiedRun> runsOf(TickSet originals, CausalContext held) {
        for (; clocksSeen < lineage.size(); clocksSeen++) {
            if (lineage.get(clocksSeen) instanceof Clock clock
                    && clock.parents().isEmpty()) {
                parentless.add(clock);
            }
        }
        for (TickSet.Span span : originals.spans()) {
            for (Clock clock : parentless) {
                if (!found.containsKey(clock.id())) {
                    firstCopiedBy(clock, span, held).ifPresent(first -> found.put(clock.id(), first));
                }
            }
        }
        return found.entrySet().stream()
                .map(run -> new CopiedRun(run.getValue(), run.getKey(), held.tickOf(run.getKey())))
                .filter(run -> run.length() > 0)
                .toList();
    }

    private static Optional<Tag> firstCopiedBy(Clock clock, TickSet.Span span, CausalContext held) {
        if (clockFor(clock.writer(), span.first()) == clock.id()) {
            return Optional.of(span.first());
        }
        Predicate<Tag> isMarked = tag -> held.covers(markClock(clock.writer(), tag, clock.id()), 1);
        if (!isMarked.test(new Tag(span.clock(), 0))) {
            return Optional.empty();
        }
        // The reissuer may have had more of the originals than this replica has, or fewer.
        return LongStream.rangeClosed(Math.max(1, span.firstTick() - held.tickOf(clock.id()) + 1), span.lastTick())
                .mapToObj(tick -> new Tag(span.clock(), tick))
                .filter(isMarked)
                .findFirst();
    }

    private static long valuesMarkClock(String reissuer, long copiesClock) {
        return markClock(reissuer, new Tag(copiesClock, 0), copiesClock);
    }

    private static long markClock(String reissuer, Tag original, long copiesClock) {
        return Clock.idFor(reissuer, new SplittableRandom(hashOf(original) + copiesClock).nextLong());
    }

    private static long hashOf(Tag tag) {
        return new SplittableRandom(tag.clock() + tag.tick()).nextLong();
    }
}
