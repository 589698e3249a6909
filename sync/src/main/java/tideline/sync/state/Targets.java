package tideline.sync.state;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.sync.commit.TrackedMap;
import tideline.sync.host.Environment;
import tideline.sync.roster.Roster;
import tideline.sync.wire.Listing;
import tideline.sync.wire.Membership;
import tideline.sync.wire.Target;

/**
 * The {@linkplain Target targets} that this replica has yet to meet, one for each holder. They outlive links and restarts.
 * A target ends when its writes are readable, and never by a timer. It <em>lapses</em> if its holder is retired or revoked, or
 * if the holder's entry has a later edition from another run, which may have lost the writes. An operator who gives them up
 * makes such an edition. The editions of the run that announced the writes end nothing.
 */
public final class Targets {
    private static final class Unmet {
        /** Only the heads that were not readable when it came. */
        Target target;

        final long sinceMillis;
        int firstUnreadable;
        long round;

        Unmet(Target target, long sinceMillis) {
            this.target = target;
            this.sinceMillis = sinceMillis;
        }
    }

    private final Environment env;
    private final Roster roster;
    private final TrackedMap readable;
    private final SortedMap<String, Unmet> byHolder = new TreeMap<>();
    private @Nullable List<Target> all;
    private long revision;
    private long rounds;

    Targets(Environment env, Roster roster, TrackedMap readable, List<Target> saved) {
        this.env = env;
        this.roster = roster;
        this.readable = readable;
        for (Target each : saved) {
            long sequence = each.sequence() == Target.UNDATED ? env.loop().wallMillis() : each.sequence();
            replace(new Target(each.holder(), sequence, each.run(), each.certificate(), each.writes()));
        }
    }

    /** Grows with each change. All must be saved at once. */
    long revision() {
        return revision;
    }

    /** The same list until the next change. */
    public List<Target> all() {
        if (all == null) {
            all = byHolder.values().stream().map(unmet -> unmet.target).toList();
        }
        return all;
    }

    public boolean isEmpty() {
        return byHolder.isEmpty();
    }

    public boolean isAnyHeldBy(String holder) {
        return byHolder.containsKey(holder);
    }

    /** For how long its holder has had some target here. */
    public long ageMillis(Target target) {
        return byHolder.get(target.holder()) instanceof Unmet unmet ? env.nowMillis() - unmet.sinceMillis : 0;
    }

    /** Changes with all that other depots must be told at once, which is all but the steady growth on a link to the holder. */
    public long roundOf(Target target) {
        return byHolder.get(target.holder()) instanceof Unmet unmet ? unmet.round : 0;
    }

    private void startRound(String holder) {
        if (byHolder.get(holder) instanceof Unmet unmet) {
            unmet.round = ++rounds;
        }
    }

    /** One write that was not readable at the last review. */
    Tag witnessOf(Target target) {
        int at = byHolder.get(target.holder()) instanceof Unmet unmet ? unmet.firstUnreadable : 0;
        return new Tag(target.writes().clock(at), target.writes().tick(at));
    }

    /** What a holder says as its link comes up takes the place of all that was known of it. */
    void replace(Target target) {
        put(target);
        startRound(target.holder());
    }

    /** For a later map on that link. Other depots may have passed on more of that run's writes than the map has. */
    void extend(Target target) {
        put(withKnownWrites(target));
    }

    /**
     * For a target that a depot has passed on, which names only the writes that this depot lacks.
     *
     * @param isHeard whether that depot hears the run now. The run is then alive, though its date may be unknown or too early.
     * @return whether it took the place of an earlier run's target
     */
    public boolean add(Target relayed, boolean isHeard) {
        Target ousted = byHolder.get(relayed.holder()) instanceof Unmet known && !known.target.isOfSameRunAs(relayed)
                ? known.target
                : null;
        if (isRevoked(relayed)
                || (hasLapsed(relayed) && !isHeard)
                || (ousted != null && ousted.sequence() > relayed.sequence())) {
            return false;
        }
        if (put(withKnownWrites(relayed))) {
            startRound(relayed.holder());
        }
        return ousted != null;
    }

    /** @param isLinked whether the run that gave a target is linked here or at a peer. It then speaks for itself, whatever the roster says. */
    void review(Predicate<Target> isLinked) {
        for (Unmet unmet : byHolder.values()) {
            unmet.firstUnreadable = readable.firstMissing(unmet.target.writes(), unmet.firstUnreadable);
        }
        removeIf(target -> byHolder.get(target.holder()) instanceof Unmet unmet
                && (unmet.firstUnreadable == target.writes().size()
                        || isRevoked(target)
                        || (hasLapsed(target) && !isLinked.test(target))));
    }

    /** Whether the next review will end some target for its holder's sake. */
    public boolean hasAnyLapsed() {
        return all().stream().anyMatch(this::hasLapsed);
    }

    public void removeIf(Predicate<Target> isOver) {
        if (byHolder.values().removeIf(unmet -> isOver.test(unmet.target))) {
            revision++;
            all = null;
        }
    }

    private Target withKnownWrites(Target target) {
        return byHolder.get(target.holder()) instanceof Unmet known && known.target.isOfSameRunAs(target)
                ? target.union(known.target)
                : target;
    }

    /** Returns whether the target has a new date or run, or names a write that is lacking and was not yet awaited. */
    private boolean put(Target target) {
        ClockMap lacked = target.writes().where(head -> !readable.covers(head));
        Unmet before = byHolder.get(target.holder());
        if (lacked.isEmpty() || target.holder().equals(env.name())) {
            removeIf(each -> each.holder().equals(target.holder()));
            return false;
        }
        if (before == null && byHolder.size() >= Membership.MOST_DEPOTS) {
            return false;
        }
        boolean isNews = before == null
                || !before.target.equals(target.with(before.target.writes()))
                || !lacked.notPlainlyIn(before.target.writes()).isEmpty();
        Unmet unmet = byHolder.computeIfAbsent(target.holder(), _ -> new Unmet(target, env.nowMillis()));
        unmet.target = target.with(lacked);
        unmet.firstUnreadable = 0;
        all = null;
        if (isNews) {
            revision++;
            env.changed();
        }
        return isNews;
    }

    boolean hasLapsed(Target target) {
        Listing listing = roster.listingOf(target.holder());
        return (listing.sequence() > target.sequence() && !listing.wasLastEditedBy(target.run())) || isRevoked(target);
    }

    private boolean isRevoked(Target target) {
        return env.host().revocations().isRevoked(target.certificate());
    }
}
