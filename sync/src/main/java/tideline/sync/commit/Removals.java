package tideline.sync.commit;

import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.clock.TickRanges;
import tideline.log.outbox.Parcel;
import tideline.record.Key;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.record.origin.BlindRemovals;
import tideline.record.origin.FormerWrites;
import tideline.sync.host.Environment;

/** Says what blind writes would have replaced. The replica removes that by writes of its own, just before it logs them. */
public interface Removals {
    /**
     * On the commit lane.
     *
     * @param logged what the log has already
     */
    void addTo(BlindRemovals removals, CausalContext logged);

    /**
     * For blind parcels in order, whose needs the store shows, apart from each other's writes.
     *
     * @param findCopies gives the reissued copies of a write among some writes
     */
    static Removals of(List<Parcel> blind, Environment env, BiFunction<Tag, CausalContext, List<Tag>> findCopies) {
        var history = new ReclaimHistory(env);
        return (removals, logged) -> blind.forEach(parcel -> {
            String writer = env.lineage().require(parcel.lastTags().clock(0)).writer();
            var former = new FormerWrites(
                    env.lineage(), writer, parcel.needs().union(before(parcel)), tag -> findCopies.apply(tag, logged));
            CausalContext needs = env.causalContext(parcel.needs().union(before(parcel)));
            boolean hasAllTombstones = needs.covers(env.store().reclaimed());
            Function<Key, Optional<CausalContext>> surveyed =
                    hasAllTombstones ? _ -> Optional.empty() : history.beyond(needs);
            for (Block block : parcel.blocks()) {
                for (Write write : block.writes()) {
                    if (logged.covers(write.tag())) {
                        removals.pass(write, former);
                    } else {
                        boolean isCertain = hasAllTombstones
                                || surveyed.apply(write.key())
                                        .filter(held -> removals.hasAllLaterTombstones(write.key(), former, held))
                                        .isPresent();
                        removals.add(write, former, isCertain && !parcel.lacksNeeds());
                    }
                }
            }
        });
    }

    /** The earlier ticks of its clock, which its needs leave out. */
    private static ClockMap before(Parcel parcel) {
        TickRanges first = parcel.blocks().getFirst().ranges();
        return first.firstTick(0) == 1
                ? ClockMap.EMPTY
                : ClockMap.of(List.of(new Tag(first.clock(0), first.firstTick(0) - 1)));
    }
}
