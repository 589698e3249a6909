package tideline.record.origin;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Replaced;
import tideline.record.Write;

/**
 * Copies writes that can never be applied under their own tags to new clocks, one for each run of consecutive ticks. So a
 * new clock's tick says exactly which originals have their copies. A copy keeps its original's stamp, and replaces what
 * the original did among the writes that are held and the copies before it.
 */
public final class Reissue {
    private final CausalContext held;
    private final ToLongFunction<Tag> newClock;

    /** By the old clock. */
    private final Map<Long, List<CopiedRun>> runs = new LinkedHashMap<>();

    /** The other runs were copied earlier, perhaps by another replica, so no tick may be added to them. */
    private final Set<Long> newClocks = new HashSet<>();

    /** @param newClock gives the clock for the run that begins with an original */
    public Reissue(CausalContext held, ToLongFunction<Tag> newClock) {
        this.held = held;
        this.newClock = newClock;
    }

    /** Its originals get no more copies, and later copies replace its values as they would have the originals'. */
    public void noteCopied(CopiedRun earlier) {
        runs.computeIfAbsent(earlier.first().clock(), _ -> new ArrayList<>()).add(earlier);
    }

    public boolean hasCopyOf(Tag original) {
        return runsOf(original).anyMatch(run -> run.hasCopyOf(original));
    }

    public Write copy(Write original) {
        Tag old = original.tag();
        Tag tag = nextTagFor(old);
        List<Replaced> named = new ArrayList<>(original.replaces());
        List<Replaced> replaces = new ArrayList<>();
        if (original.merge() == Merge.KEEP
                && !original.isSparing()
                && !original.fields().isEmpty()) {
            // The original replaced its own clock's earlier values without saying so.
            List<String> fields = original.fields().stream().map(Field::name).toList();
            named.add(new Replaced(new Tag(old.clock(), held.tickOf(old.clock())), fields, false));
            copiesUpTo(old)
                    .filter(last -> last.clock() != tag.clock())
                    .forEach(last -> replaces.add(new Replaced(last, fields, false)));
        }
        replaces.addAll(SalvagedCopies.heldPartOf(named, held));
        for (Replaced entry : original.replaces()) {
            runsOf(entry.tag()).flatMap(run -> run.copiesOf(entry).stream()).forEach(replaces::add);
        }
        return original.withTag(tag).withReplaces(replaces);
    }

    /** A write to the original's record that changes nothing, as long as its clock has no earlier value there. */
    public static Write mark(Tag tag, Write original) {
        return new Write(
                tag,
                original.stamp(),
                Op.PATCH,
                Merge.KEEP,
                original.key(),
                List.of(),
                List.of(new Replaced(tag, List.of(), true)));
    }

    /** All the copies that this has made so far. */
    public ClockMap copies() {
        return ClockMap.of(runs.values().stream()
                .flatMap(List::stream)
                .filter(run -> newClocks.contains(run.clock()))
                .map(run -> new Tag(run.clock(), run.length()))
                .toList());
    }

    /** The copies so far of those originals that are among some writes. */
    public ClockMap copiesAmong(CausalContext originals) {
        return ClockMap.of(runs.keySet().stream()
                .flatMap(clock -> copiesUpTo(new Tag(clock, originals.tickOf(clock))))
                .toList());
    }

    private Tag nextTagFor(Tag original) {
        List<CopiedRun> ofClock = runs.computeIfAbsent(original.clock(), _ -> new ArrayList<>());
        CopiedRun run = ofClock.stream()
                .filter(each -> newClocks.contains(each.clock()) && each.lastOriginalTick() + 1 == original.tick())
                .findFirst()
                .orElseGet(() -> new CopiedRun(original, newClock.applyAsLong(original), 0));
        newClocks.add(run.clock());
        ofClock.remove(run);
        ofClock.add(new CopiedRun(run.first(), run.clock(), run.length() + 1));
        return new Tag(run.clock(), run.length() + 1);
    }

    /** The last in each run. */
    private Stream<Tag> copiesUpTo(Tag original) {
        return runsOf(original)
                .filter(run -> run.first().tick() <= original.tick())
                .map(run -> run.lastCopyUpTo(original.tick()));
    }

    private Stream<CopiedRun> runsOf(Tag original) {
        return runs.getOrDefault(original.clock(), List.of()).stream();
    }
}
