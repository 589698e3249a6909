package tideline.record.origin;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import tideline.base.bytes.ByteReader;
import tideline.clock.CausalContext;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Replaced;
import tideline.record.Write;
import tideline.record.entry.StoredRecord;

/**
 * Copies writes that can never be applied under their own tags to new clocks, one for each run of consecutive ticks. So a
 * new clock's tick says exactly which originals have their copies. A {@link WriteCopy} also replaces the
 * copies of what its original replaced.
 */
public final class Reissue {
    private final Lineage lineage;
    private final CausalContext held;
    private final ToLongFunction<Write> newClock;
    private final CopiedRuns runs = new CopiedRuns();
    private final Set<Key> givenValues = new HashSet<>();

    /** Those of copies that were made earlier, perhaps by another replica. No tick may be added to them. */
    private final Set<Long> closedClocks = new HashSet<>();

    /** @param newClock gives the {@linkplain #clockFor clock} for the run that begins with an original */
    public Reissue(Lineage lineage, CausalContext held, ToLongFunction<Write> newClock) {
        this.lineage = lineage;
        this.held = held;
        this.newClock = newClock;
    }

    public static long clockFor(String reissuer, Tag first, long chance) {
        return Clock.idFor(reissuer, WriteCopy.clockAbove(List.of(first), chance));
    }

    /**
     * A run's clock must be random, since two disks of one name may each reissue the same originals. So one write under this
     * other clock, which is named after both, says which originals the run copies.
     *
     * @param first the run's first original. A second mark has tick 0 here, for those who must search for the first
     * @param clock that of the copies
     */
    public static long markClock(String reissuer, Tag first, long clock) {
        long original = new SplittableRandom(first.clock() + first.tick()).nextLong();
        return Clock.idFor(reissuer, new SplittableRandom(original + clock).nextLong());
    }

    /** A write to the original's record that changes nothing, provided that its clock has no earlier value in that record. */
    public static Write mark(Tag tag, Write original) {
        return mark(tag, original.stamp(), original.key());
    }

    public static Write mark(Tag tag, long stamp, Key key) {
        return new Write(tag, stamp, Op.PATCH, Merge.KEEP, key, List.of(), List.of(new Replaced(tag, List.of(), true)));
    }

    /** For each original that another replica may copy too, before it is {@linkplain #copy copied} here. */
    public static Write asTwin(Write original, boolean allowsOrigins) {
        return WriteCopy.asTwin(original, allowsOrigins && !isMark(original));
    }

    private static boolean isMark(Write write) {
        return write.replaces().stream().anyMatch(entry -> entry.tag().equals(write.tag()));
    }

    /** The run that begins with this original has been copied already, as far as that copy. */
    public void noteCopied(Tag first, Tag lastCopy) {
        runs.add(first, lastCopy);
        closedClocks.add(lastCopy.clock());
    }

    public boolean hasCopyOf(Tag original) {
        return runs.hasCopyOf(original);
    }

    /**
     * One write for each, in order.
     *
     * @param isImported whether an original is saved in another way, so that a write which changes nothing takes its place
     */
    public List<Write> copy(List<Write> originals, Predicate<Write> isImported, Function<Key, StoredRecord> store) {
        var earlier = new EarlierCopies(originals, store, lineage, held);
        List<Write> copies = new ArrayList<>();
        for (Write original : originals) {
            Tag tag = nextTagFor(original);
            copies.add(
                    isImported.test(original)
                            ? mark(tag, original)
                            : write(earlier.restOf(new WriteCopy(original, false)), tag));
        }
        return copies;
    }

    /** All the copies that this has made so far. */
    public ClockMap copies() {
        return runs.copies(_ -> ByteReader.MAX_TICK).where(last -> !closedClocks.contains(last.clock()));
    }

    /** The copies so far of those originals that are among some writes. */
    public ClockMap copiesAmong(CausalContext originals) {
        return runs.copies(originals::tickOf);
    }

    private Write write(WriteCopy rest, Tag tag) {
        Write original = rest.original();
        if (!rest.valued().isEmpty()) {
            givenValues.add(original.key());
        }
        List<Replaced> overwritten = runs.overwrittenBy(rest).stream()
                .filter(entry -> entry.tag().clock() != tag.clock())
                .toList();
        return new WriteCopy(original, rest.onlyRemoves() && !givenValues.contains(original.key()))
                .alsoReplacing(runs.copiesOf(original.replaces()))
                .alsoReplacing(overwritten)
                .as(tag, original.stamp());
    }

    private Tag nextTagFor(Write original) {
        CopiedRuns.Run run = runs.endingBefore(original.tag())
                .filter(each -> !closedClocks.contains(each.lastCopy().clock()))
                .orElseGet(() -> new CopiedRuns.Run(original.tag(), new Tag(newClock.applyAsLong(original), 0)));
        var tag = new Tag(run.lastCopy().clock(), run.lastCopy().tick() + 1);
        runs.add(run.first(), tag);
        return tag;
    }
}
