package tideline.sync.state;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.sync.commit.TrackedMap;
import tideline.sync.host.Environment;
import tideline.sync.roster.Roster;
import tideline.sync.wire.Listing;
import tideline.sync.wire.Member;
import tideline.sync.wire.Membership;
import tideline.sync.wire.Target;
import tideline.sync.wire.UpstreamLag;

/**
 * The {@linkplain Target targets} that this replica has yet to meet, one for each holder and date. They outlive links and
 * restarts. A target ends when its writes are readable, when {@linkplain MetTargets a later one is met}, or when its holder
 * is retired or revoked. No timer ends it, and neither does the news that its holder has started again.
 */
public final class Targets {
    private static final int MOST_FOR_A_HOLDER = 4;

    private static final class Unmet {
        /** Only the heads that were not readable when it last grew. */
        Target target;

        final long sinceMillis;

        /** Its holder announced all of it no later than this. */
        long announcedMillis;

        int firstUnreadable;

        Unmet(Target target, long sinceMillis, long announcedMillis) {
            this.target = target;
            this.sinceMillis = sinceMillis;
            this.announcedMillis = announcedMillis;
        }
    }

    private final Environment env;
    private final Roster roster;
    private final MetTargets met;
    private final TrackedMap readable;
    private final List<Unmet> unmet = new ArrayList<>();
    private @Nullable List<Target> all;
    private long revision;

    Targets(Environment env, Roster roster, MetTargets met, TrackedMap readable, List<Target> saved) {
        this.env = env;
        this.roster = roster;
        this.met = met;
        this.readable = readable;
        for (Target each : saved) {
            long sequence = each.sequence() == Target.UNDATED ? env.loop().wallMillis() : each.sequence();
            add(new Target(each.holder(), sequence, each.run(), each.certificate(), each.writes()), env.nowMillis());
        }
    }

    /** Grows with each change that must be saved at once. A target that has only grown can wait. */
    long revision() {
        return revision;
    }

    /** The same list until the next change. */
    public List<Target> all() {
        if (all == null) {
            all = unmet.stream().map(each -> each.target).toList();
        }
        return all;
    }

    public List<Target> olderThan(long millis) {
        return unmet.stream()
                .filter(each -> env.nowMillis() - each.sinceMillis >= millis)
                .map(each -> each.target)
                .toList();
    }

    /** The least time since a target's holder announced it. */
    public long ageMillisOf(Target target) {
        return unmet.stream()
                .filter(each -> each.target.equals(target))
                .mapToLong(each -> Math.min(Member.MOST, env.nowMillis() - each.announcedMillis))
                .findAny()
                .orElse(0);
    }

    public boolean isEmpty() {
        return unmet.isEmpty();
    }

    public boolean isAnyHeldBy(String holder) {
        return hasAnyBefore(holder, Long.MAX_VALUE);
    }

    boolean hasAnyBefore(String holder, long sequence) {
        for (Unmet each : unmet) {
            if (each.target.sequence() < sequence && each.target.holder().equals(holder)) {
                return true;
            }
        }
        return false;
    }

    /** Each names one write that was not readable at the last review. */
    List<Lag> lags() {
        return unmet.stream().map(Targets::lagOf).toList();
    }

    /** For all that a holder holds, as it says itself on a new link. That takes the place of all that was known of it. */
    void replace(Target target) {
        removeIf(each -> each.holder().equals(target.holder()));
        add(target, env.nowMillis());
    }

    /** For a later map on that link. */
    void extend(Target target) {
        removeIf(each -> each.holder().equals(target.holder()) && each.sequence() != target.sequence());
        add(target, env.nowMillis());
    }

    /** A target that a depot passes on has only what that depot lacks, so it takes the place of nothing. */
    public void addRelayed(Target target, long ageMillis) {
        long announcedMillis = env.nowMillis() - ageMillis;
        if (!hasLapsed(target, announcedMillis) && !isRevoked(target)) {
            add(target, announcedMillis);
        }
    }

    /** @param isLinked a holder that is linked speaks for itself, whatever others say of it */
    void review(Predicate<String> isLinked) {
        for (Unmet each : unmet) {
            each.firstUnreadable = readable.firstMissing(each.target.writes(), each.firstUnreadable);
        }
        remove(each -> each.firstUnreadable == each.target.writes().size()
                || isRevoked(each.target)
                || (hasLapsed(each.target, each.announcedMillis) && !isLinked.test(each.target.holder())));
    }

    public void removeIf(Predicate<Target> isOver) {
        remove(each -> isOver.test(each.target));
    }

    private void remove(Predicate<Unmet> isOver) {
        if (unmet.removeIf(isOver)) {
            revision++;
            all = null;
        }
    }

    private void add(Target target, long announcedMillis) {
        ClockMap lacked = lackedOf(target.writes());
        if (lacked.isEmpty() || target.holder().equals(env.name())) {
            return;
        }
        List<Unmet> ofHolder = unmet.stream()
                .filter(each -> each.target.holder().equals(target.holder()))
                .sorted(Comparator.comparingLong(each -> each.target.sequence()))
                .toList();
        for (Unmet each : ofHolder) {
            if (each.target.sequence() == target.sequence()) {
                grow(each, lacked, announcedMillis);
                return;
            }
        }
        if (ofHolder.size() == MOST_FOR_A_HOLDER) {
            grow(ofHolder.get(1), ofHolder.getFirst().target.writes(), ofHolder.getFirst().announcedMillis);
            unmet.remove(ofHolder.getFirst());
        }
        if (unmet.size() < Membership.MOST_DEPOTS) {
            unmet.add(new Unmet(target.with(lacked), env.nowMillis(), announcedMillis));
            revision++;
            all = null;
            env.changed();
        }
    }

    private void grow(Unmet known, ClockMap more, long announcedMillis) {
        known.announcedMillis = Math.max(known.announcedMillis, announcedMillis);
        if (!lackedOf(more.notPlainlyIn(known.target.writes())).isEmpty()) {
            known.target = known.target.with(lackedOf(known.target.writes().union(more)));
            known.firstUnreadable = 0;
            all = null;
            env.changed();
        }
    }

    private ClockMap lackedOf(ClockMap writes) {
        return writes.where(head -> !readable.covers(head));
    }

    /** Nobody passes on what a train holds, so a later edition of its entry is the only sign that it may have lost writes. */
    private boolean hasLapsed(Target target, long announcedMillis) {
        Listing listing = roster.listingOf(target.holder());
        long endedAt = roster.isNoLongerDepot(target.holder()) ? listing.sequence() : listing.retiredAt();
        return endedAt > target.sequence() || met.supersedes(target, announcedMillis);
    }

    private boolean isRevoked(Target target) {
        return env.host().revocations().isRevoked(target.certificate());
    }

    private static Lag lagOf(Unmet unmet) {
        ClockMap writes = unmet.target.writes();
        var witness = new Tag(writes.clock(unmet.firstUnreadable), writes.tick(unmet.firstUnreadable));
        return new Lag(Lag.Kind.NAMED, unmet.target.holder(), new UpstreamLag(witness, 1));
    }
}
