package tideline.record.origin;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
    private static final class Run {
        final long clock;
        final long firstOldTick;
        long length;

        Run(long clock, long firstOldTick) {
            this.clock = clock;
            this.firstOldTick = firstOldTick;
        }

        long nextOldTick() {
            return firstOldTick + length;
        }
    }

    private final CausalContext held;
    private final ToLongFunction<Tag> newClock;

    /** By the old clock. */
    private final Map<Long, List<Run>> runs = new LinkedHashMap<>();

    /** @param newClock gives the clock for the run that begins with an original */
    public Reissue(CausalContext held, ToLongFunction<Tag> newClock) {
        this.held = held;
        this.newClock = newClock;
    }

    public boolean hasCopyOf(Tag original) {
        return runsOf(original)
                .anyMatch(run -> run.firstOldTick <= original.tick() && original.tick() < run.nextOldTick());
    }

    public Write copy(Write original) {
        Tag old = original.tag();
        Tag tag = nextTagFor(old);
        List<Replaced> named = new ArrayList<>(original.replaces());
        List<Replaced> replaces = new ArrayList<>();
        if (original.merge() == Merge.KEEP && !original.fields().isEmpty()) {
            // The original replaced its own clock's earlier values without saying so.
            List<String> fields = original.fields().stream().map(Field::name).toList();
            named.add(new Replaced(new Tag(old.clock(), held.tickOf(old.clock())), fields, false));
            copiesUpTo(old)
                    .filter(last -> last.clock() != tag.clock())
                    .forEach(last -> replaces.add(new Replaced(last, fields, false)));
        }
        replaces.addAll(SalvagedCopies.heldPartOf(named, held));
        for (Replaced entry : original.replaces()) {
            copiesUpTo(entry.tag()).forEach(last -> replaces.add(new Replaced(last, entry.fields(), entry.presence())));
        }
        return new Write(
                tag, original.stamp(), original.op(), original.merge(), original.key(), original.fields(), replaces);
    }

    /** In place of a copy, for a write that is saved in another way: one that changes nothing. */
    public Write mark(Write original) {
        Tag tag = nextTagFor(original.tag());
        return new Write(
                tag,
                original.stamp(),
                Op.PATCH,
                Merge.KEEP,
                original.key(),
                List.of(),
                List.of(new Replaced(tag, List.of(), true)));
    }

    /** All the copies so far. */
    public ClockMap copies() {
        return ClockMap.of(runs.values().stream()
                .flatMap(List::stream)
                .map(run -> new Tag(run.clock, run.length))
                .toList());
    }

    /** The copies so far of those originals that are among some writes. */
    public ClockMap copiesAmong(CausalContext originals) {
        return ClockMap.of(runs.keySet().stream()
                .flatMap(clock -> copiesUpTo(new Tag(clock, originals.tickOf(clock))))
                .toList());
    }

    private Tag nextTagFor(Tag original) {
        Run run = runsOf(original)
                .filter(each -> each.nextOldTick() == original.tick())
                .findFirst()
                .orElse(null);
        if (run == null) {
            run = new Run(newClock.applyAsLong(original), original.tick());
            runs.computeIfAbsent(original.clock(), _ -> new ArrayList<>()).add(run);
        }
        return new Tag(run.clock, ++run.length);
    }

    /** The last in each run. */
    private Stream<Tag> copiesUpTo(Tag original) {
        return runsOf(original)
                .filter(run -> run.firstOldTick <= original.tick())
                .map(run -> new Tag(run.clock, Math.min(run.length, original.tick() - run.firstOldTick + 1)));
    }

    private Stream<Run> runsOf(Tag original) {
        return runs.getOrDefault(original.clock(), List.of()).stream();
    }
}
