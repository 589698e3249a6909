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
import tideline.sync.wire.Membership;
import tideline.sync.wire.Target;

/**
 * The {@linkplain Target targets} that this replica has yet to meet, one for each holder. They outlive links and restarts.
 * A target ends when its writes are readable, or its holder is retired, revoked or started again, and never by a timer.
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
            replace(new Target(each.holder(), sequence, each.certificate(), each.writes()));
        }
    }

    /** Grows with each change that must be saved at once. A target that has only grown can wait. */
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

    /** Changes when the holder has come back on a new link. What it then holds is a new backlog, which must be told at once. */
    public long roundOf(Target target) {
        return byHolder.get(target.holder()) instanceof Unmet unmet ? unmet.round : 0;
    }

    void startRound(String holder) {
        if (byHolder.get(holder) instanceof Unmet unmet) {
            unmet.round = ++rounds;
        }
    }

    /** One write that was not readable at the last review. */
    Tag witnessOf(Target target) {
        int at = byHolder.get(target.holder()) instanceof Unmet unmet ? unmet.firstUnreadable : 0;
        return new Tag(target.writes().clock(at), target.writes().tick(at));
    }

    /** What a holder says itself takes the place of all that was known of it. */
    void replace(Target target) {
        ClockMap lacked = target.writes().where(head -> !readable.covers(head));
        Unmet before = byHolder.get(target.holder());
        if (lacked.isEmpty() || target.holder().equals(env.name())) {
            removeIf(each -> each.holder().equals(target.holder()));
        } else if (before != null) {
            revision += before.target.sequence() == target.sequence() ? 0 : 1;
            before.target = target.with(lacked);
            before.firstUnreadable = 0;
            all = null;
        } else if (byHolder.size() < Membership.MOST_DEPOTS) {
            byHolder.put(target.holder(), new Unmet(target.with(lacked), env.nowMillis()));
            revision++;
            all = null;
            env.changed();
        }
    }

    /** For a target that a depot has passed on. */
    public void add(Target relayed) {
        Target known = byHolder.get(relayed.holder()) instanceof Unmet unmet ? unmet.target : null;
        if (hasLapsed(relayed) || (known != null && known.sequence() > relayed.sequence())) {
            return;
        }
        boolean isSameRun = known != null && known.sequence() == relayed.sequence();
        replace(known != null && isSameRun ? relayed.with(relayed.writes().union(known.writes())) : relayed);
    }

    /** @param isLinked a holder that is linked speaks for itself, whatever the roster says of it */
    void review(Predicate<String> isLinked) {
        for (Unmet unmet : byHolder.values()) {
            unmet.firstUnreadable = readable.firstMissing(unmet.target.writes(), unmet.firstUnreadable);
        }
        removeIf(target -> byHolder.get(target.holder()) instanceof Unmet unmet
                && (unmet.firstUnreadable == target.writes().size()
                        || isRevoked(target)
                        || (hasLapsed(target) && !isLinked.test(target.holder()))));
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

    private boolean hasLapsed(Target target) {
        return roster.listingOf(target.holder()).sequence() > target.sequence() || isRevoked(target);
    }

    private boolean isRevoked(Target target) {
        return env.host().revocations().isRevoked(target.certificate());
    }
}
