package tideline.record.origin;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.record.Merge;
import tideline.record.Replaced;

/** Says which tags some {@linkplain Reissue reissued} writes have now. Each run of consecutive ticks has a clock to itself. */
final class CopiedRuns {
    /** @param first its first original */
    record Run(Tag first, Tag lastCopy) {
        long nextOldTick() {
            return first.tick() + lastCopy.tick();
        }
    }

    /** By the old clock, and then by the new. */
    private final Map<Long, Map<Long, Run>> runs = new LinkedHashMap<>();

    /** The run that begins with this original goes at least as far as that copy. */
    void add(Tag first, Tag copy) {
        runs.computeIfAbsent(first.clock(), _ -> new LinkedHashMap<>())
                .merge(
                        copy.clock(),
                        new Run(first, copy),
                        (known, run) -> known.lastCopy.tick() > copy.tick() ? known : run);
    }

    Optional<Run> endingBefore(Tag original) {
        return runsOf(original)
                .filter(run -> run.nextOldTick() == original.tick())
                .findFirst();
    }

    boolean hasCopyOf(Tag original) {
        return runsOf(original)
                .anyMatch(run -> run.first.tick() <= original.tick() && original.tick() < run.nextOldTick());
    }

    /** Names the copies of the values that are named. */
    List<Replaced> copiesOf(List<Replaced> originals) {
        return originals.stream()
                .flatMap(entry ->
                        copiesUpTo(entry.tag()).map(last -> new Replaced(last, entry.fields(), entry.presence())))
                .toList();
    }

    /** Names the copies of the values that a write replaced without saying so, which are its own clock's. */
    List<Replaced> overwrittenBy(WriteCopy copy) {
        return copy.original().merge() == Merge.KEEP ? copiesOf(copy.ownValues()) : List.of();
    }

    /** @param lastTick gives, for an old clock, the last original that is wanted */
    ClockMap copies(LongUnaryOperator lastTick) {
        return ClockMap.of(runs.keySet().stream()
                .flatMap(clock -> copiesUpTo(new Tag(clock, lastTick.applyAsLong(clock))))
                .toList());
    }

    /** The last in each run. */
    private Stream<Tag> copiesUpTo(Tag original) {
        return runsOf(original)
                .filter(run -> run.first.tick() <= original.tick())
                .map(run -> new Tag(
                        run.lastCopy.clock(), Math.min(run.lastCopy.tick(), original.tick() - run.first.tick() + 1)));
    }

    private Stream<Run> runsOf(Tag original) {
        return runs.getOrDefault(original.clock(), Map.of()).values().stream();
    }
}
