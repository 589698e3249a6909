package tideline.sync.commit;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.log.SalvagedLog;
import tideline.sync.host.Environment;
import tideline.sync.metadata.LastContact;
import tideline.sync.metadata.Memo;
import tideline.sync.metadata.ReplicaMetadata;

/**
 * Which of this replica's own writes may have left it. A peer that says that it holds any other has some explaining to
 * do: see {@link TagDisputes}.
 */
public final class HandedOutWrites {
    /** Longer than any load holds up a save. A disk that has hung must not keep the only copies from leaving. */
    private static final long LONGEST_HOLD_MILLIS = 30_000;

    private static final long NOT_HELD = Long.MAX_VALUE;

    private final Environment env;

    /** The writes of a run that ended while it was in contact, and so left no account of what it had sent. */
    private final CausalContext unaccounted;

    private final Set<Long> ended = new HashSet<>();

    private ClockMap map;
    private long revocationsAtContact;
    private boolean isInContact;
    private boolean hasLinks;
    private long heldSinceMillis = NOT_HELD;
    private boolean mayHandOut;

    /** @param saved null unless the last run ended while it was cut off */
    HandedOutWrites(Environment env, ClockMap written, @Nullable LastContact saved) {
        this.env = env;
        unaccounted = env.causalContext(saved == null ? written : ClockMap.EMPTY);
        map = saved == null || saved.hadLinks() ? written : written.meet(env.causalContext(saved.handedOut()));
        revocationsAtContact = saved == null ? revocations() : saved.revocations();
        ended.addAll(saved == null ? List.of() : saved.ended());
    }

    /**
     * For a log that has replaced a damaged one, and may lack some of the writes that had left it. Null unless that one said
     * exactly which those were, or honest peers would seem to hold ticks that never left this disk.
     */
    static @Nullable ClockMap beforeDamage(Environment env, List<SalvagedLog> setAside) {
        return setAside.size() == 1
                        && Memo.load(setAside.getFirst().disk()) instanceof ReplicaMetadata old
                        && old.accountForNewLog() instanceof LastContact account
                        && account.handedOut().heads().stream()
                                .allMatch(head -> env.lineage().knows(head.clock()))
                ? account.handedOut().union(env.outbox().shown().writtenBy(env.name(), env.lineage()))
                : null;
    }

    ClockMap map() {
        return map;
    }

    /** They must be this replica's own. */
    public void add(ClockMap own) {
        if (!own.notPlainlyIn(map).isEmpty()) {
            map = map.join(own, env.lineage());
        }
    }

    public boolean covers(ClockMap own) {
        return own.notPlainlyIn(map).isEmpty() || env.causalContext(map).covers(own);
    }

    /**
     * @param isHeard whether any peer but a neighbour is being heard, and nothing that peers say is in doubt
     * @param isLinked whether any link is up, be it a neighbour's or one that has fallen silent
     * @return whether that is news which should be saved
     */
    public boolean noteContact(boolean isHeard, boolean isLinked) {
        boolean isNews = (isHeard != isInContact || isLinked != hasLinks) && !map.isEmpty();
        hasLinks = isLinked;
        isInContact = isHeard;
        revocationsAtContact = isHeard ? revocations() : revocationsAtContact;
        return isNews;
    }

    /**
     * Null while it is in contact, since what it hands out then changes faster than it could be saved. Null too while no
     * peer knows any of its clocks.
     */
    public @Nullable LastContact toSave(LastContact.Unfinished disputes) {
        return (isInContact || map.isEmpty()) && disputes.equals(LastContact.Unfinished.NONE)
                ? null
                : new LastContact(
                        map,
                        revocationsAtContact,
                        clocks().filter(ended::contains).toList(),
                        disputes,
                        hasLinks);
    }

    /** @param maySayUnlinked whether the disk may still have an account that no write must leave behind */
    public void noteSaved(boolean maySayUnlinked, boolean hasFailed) {
        if (!maySayUnlinked) {
            heldSinceMillis = NOT_HELD;
        } else if (hasLinks) {
            heldSinceMillis = Math.min(heldSinceMillis, env.nowMillis());
        }
        boolean could = mayHandOut;
        mayHandOut =
                hasLinks && (!maySayUnlinked || hasFailed || heldSinceMillis <= env.nowMillis() - LONGEST_HOLD_MILLIS);
        if (mayHandOut && !could) {
            env.changed();
        }
    }

    /** False from the first link until the disk says that there is one. */
    public boolean mayHandOut() {
        return mayHandOut;
    }

    /** The replica is stopping, and writes no more. */
    public void noteStop() {
        isInContact = false;
        hasLinks = false;
        clocks().filter(this::hasSeenAllOf).forEach(ended::add);
    }

    /** Whether this disk has every write that was ever made under a clock, unless the machine was reverted with no sign. */
    boolean hasSeenAllOf(long clock) {
        env.reviewRunningClock();
        return ended.contains(clock) || env.runningClock().isOfThisRun(clock);
    }

    /** Whether the holder has ticks of the clock that are known not to have come from this disk, as it now is. */
    boolean isPassedBy(CausalContext held, long clock) {
        return unaccounted.tickOf(clock) == 0
                && held.tickOf(clock) > env.causalContext(map).tickOf(clock);
    }

    public boolean isAnyRevokedSinceContact() {
        return revocations() != revocationsAtContact;
    }

    private Stream<Long> clocks() {
        return map.heads().stream().map(Tag::clock);
    }

    private long revocations() {
        return env.host().revocations().digest();
    }
}
