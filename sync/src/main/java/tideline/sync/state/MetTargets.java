package tideline.sync.state;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tideline.clock.ClockMap;
import tideline.sync.commit.TrackedMap;
import tideline.sync.wire.Membership;
import tideline.sync.wire.StateMessage.Met;
import tideline.sync.wire.Target;

/**
 * For each depot, the latest date at which this replica holds all that the depot held. Whatever an earlier target of
 * that depot still lacks, the depot itself has lost, so that target can end. Depots pass these dates on behind their own
 * maps, and a date counts only once that map is held. So it is true by whichever way, and however late, it comes.
 *
 * <p>Dates order the maps of one run, but not two runs: a depot that has lost its entry, and whose clock is behind, dates its
 * maps before its last run's. So a date comes with a time at which its run was alive, and ends no target announced after that.
 */
public final class MetTargets {
    /** @param aliveMillis by this replica's clock, a time at which the run that announced the target had not ended */
    public record Known(Target target, long aliveMillis) {
        private boolean outdates(Known other) {
            long lead = target.sequence() - other.target.sequence();
            if (isGivenUp(target)) {
                return lead >= 0;
            }
            return isGivenUp(other.target) ? lead > 0 : lead >= 0 && aliveMillis >= other.aliveMillis;
        }
    }

    private static final class Offer {
        final Met met;
        final long leftMillis;
        int firstUnreadable;

        Offer(Met met, long leftMillis) {
            this.met = met;
            this.leftMillis = leftMillis;
        }
    }

    private final String self;
    private final TrackedMap readable;
    private final SortedMap<String, List<Known>> byHolder = new TreeMap<>();
    private final SortedMap<String, Offer> offersByDepot = new TreeMap<>();

    private Predicate<String> isInReach = _ -> false;

    MetTargets(String self, TrackedMap readable) {
        this.self = self;
        this.readable = readable;
    }

    static boolean isGivenUp(Target met) {
        return met.run() == Target.GIVEN_UP;
    }

    public Stream<Known> all() {
        return byHolder.values().stream().flatMap(List::stream);
    }

    /** Only these count after a restart, which leaves no way to tell how long ago a run was alive. */
    Stream<Target> givenUp() {
        return all().map(Known::target).filter(MetTargets::isGivenUp);
    }

    /** 0 if there is none. */
    public long sequenceOf(String holder) {
        return of(holder).mapToLong(each -> each.target().sequence()).max().orElse(0);
    }

    public void add(Target met, long aliveMillis) {
        var news = new Known(met, aliveMillis);
        if (met.sequence() > 0
                && of(met.holder()).noneMatch(each -> each.outdates(news))
                && !met.holder().equals(self)
                && (byHolder.size() < Membership.MOST_DEPOTS || byHolder.containsKey(met.holder()))) {
            List<Known> known = byHolder.computeIfAbsent(met.holder(), _ -> new ArrayList<>());
            known.removeIf(news::outdates);
            known.add(news);
        }
    }

    /** @param leftMillis the message left no earlier */
    public void offer(String depot, Met met, long leftMillis) {
        offersByDepot.put(depot, new Offer(met, leftMillis));
    }

    /**
     * Where dates come from others' clocks, they cannot order two maps of one run. But a run loses no writes. Dates count only
     * while their holder is in reach, because a relay whose machine was frozen understates how long ago a run was alive.
     */
    boolean supersedes(Target target, long announcedMillis) {
        return of(target.holder())
                .filter(each -> each.target().sequence() > target.sequence())
                .filter(each -> each.target().run() == 0 || each.target().run() != target.run())
                .anyMatch(each -> isGivenUp(each.target())
                        || (each.aliveMillis() > announcedMillis && isInReach.test(target.holder())));
    }

    void review(Predicate<String> isLinked, Predicate<String> isInReachNow) {
        isInReach = isInReachNow;
        offersByDepot.values().removeIf(this::takeIfHeld);
        offersByDepot.keySet().removeIf(isLinked.negate());
    }

    private Stream<Known> of(String holder) {
        return byHolder.getOrDefault(holder, List.of()).stream();
    }

    private boolean takeIfHeld(Offer offer) {
        offer.firstUnreadable = readable.firstMissing(offer.met.writes(), offer.firstUnreadable);
        boolean isHeld = offer.firstUnreadable == offer.met.writes().size();
        if (isHeld) {
            offer.met
                    .entries()
                    .forEach(each -> add(each.target().with(ClockMap.EMPTY), offer.leftMillis - each.ageMillis()));
        }
        return isHeld;
    }
}
