package tideline.sync.link;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import tideline.sync.Role;
import tideline.sync.local.Context;
import tideline.sync.local.Memo;
import tideline.sync.wire.Membership;
import tideline.sync.wire.Membership.Rank;
import tideline.sync.wire.Message.Hello;

/**
 * Keeps two fleets' data apart, with no registry. Every replica starts with a random fleet id, and takes on that of any
 * peer with a better claim, unless both have data.
 *
 * <p>The exception is a fleet founded twice: a wiped depot with nobody to restore from founds one of its own, and may
 * take writes before the old members are back. Of two replicas that disagree, the one with the older disk therefore
 * asks itself whether the other is a depot that it used to know, on a new disk. journal/empty-disk.md has the cases.
 */
public final class Fleet {
    private static final Comparator<Membership> WEAKEST_FIRST = Comparator.comparing(Membership::rank)
            .thenComparing(Membership::hasData)
            .thenComparingLong(Membership::fleetId);

    private final Context context;
    private final Acquaintances acquaintances;
    private final long bornMillis;
    private final TreeSet<Long> formerIds = new TreeSet<>();
    private long id;
    private Rank rank;
    private boolean foundedAlone;

    public Fleet(Context context, @Nullable Memo memo) {
        this.context = context;
        acquaintances = new Acquaintances(context, memo == null ? List.of() : memo.depots());
        bornMillis = memo == null ? context.steadyWallMillis() : memo.bornMillis();
        if (memo == null) {
            id = context.host().random().nextLong();
            rank = context.isDepot() ? Rank.PROPOSED : Rank.NONE;
        } else {
            id = memo.membership().fleetId();
            rank = memo.membership().rank();
            foundedAlone = memo.membership().foundedAlone();
            formerIds.addAll(memo.membership().formerIds());
        }
        if (context.settings().fleet() instanceof String name) {
            adopt(UUID.nameUUIDFromBytes(name.getBytes(UTF_8)).getLeastSignificantBits());
            rank = Rank.NAMED;
        }
    }

    public Membership membership() {
        return new Membership(
                id,
                List.copyOf(formerIds),
                rank,
                foundedAlone,
                !context.newest().isEmpty());
    }

    public List<Memo.Depot> depotsKnown() {
        return acquaintances.all();
    }

    /** When this disk was first used. */
    public long bornMillis() {
        return bornMillis;
    }

    long diskAgeMillis() {
        return Math.max(0, context.steadyWallMillis() - bornMillis);
    }

    /** This depot has left restoring with nobody to catch up from. */
    void found(boolean alone) {
        foundedAlone |= alone && rank == Rank.PROPOSED;
        raiseRank(Rank.FOUNDED);
    }

    /**
     * Each end judges from the same two greetings, so one of them can leave the decision to the other.
     *
     * @param certified whether the fleet's own authority vouches for the peer, which leaves nothing to guess
     */
    boolean admits(Hello ours, Hello theirs, boolean certified) {
        Membership their = theirs.membership();
        if (isCompatible(their)) {
            return true;
        }
        boolean foundedTwice = their.foundedAlone() == foundedAlone
                && (theirs.diskAgeMillis() > ours.diskAgeMillis() || acquaintances.isReborn(theirs));
        return (rank != Rank.NAMED || their.rank() != Rank.NAMED) && (certified || foundedTwice);
    }

    /** Both ends have admitted each other. */
    void join(Hello ours, Hello theirs) {
        Membership their = theirs.membership();
        boolean reunion = !isCompatible(their) && rank != Rank.NAMED && their.rank() != Rank.NAMED;
        merge(theirs, their, reunion ? theirs.diskAgeMillis() > ours.diskAgeMillis() : yieldsTo(their));
    }

    /** For a linked peer, whose membership may since have changed. */
    boolean agreesWith(Hello peer, Membership their) {
        boolean compatible = isCompatible(their);
        if (compatible) {
            merge(peer, their, yieldsTo(their));
        }
        return compatible;
    }

    private boolean isCompatible(Membership their) {
        if (their.fleetId() == id) {
            return true;
        }
        Membership our = membership();
        boolean namedApart = context.settings().fleet() != null && their.rank() == Rank.NAMED;
        return !namedApart
                && (!our.isCommitted() || !their.isCommitted() || our.succeeds(their) || their.succeeds(our));
    }

    private boolean yieldsTo(Membership their) {
        Membership our = membership();
        boolean byRank =
                our.succeeds(their) == their.succeeds(our) || (rank == Rank.NAMED) != (their.rank() == Rank.NAMED);
        return byRank ? WEAKEST_FIRST.compare(their, our) > 0 : their.succeeds(our);
    }

    private void merge(Hello peer, Membership their, boolean yields) {
        if (yields && their.fleetId() != id && context.settings().fleet() == null) {
            adopt(their.fleetId());
            foundedAlone = false;
        }
        if (their.fleetId() == id) {
            their.formerIds().forEach(this::remember);
            foundedAlone |= their.foundedAlone();
            raiseRank(their.rank());
            if (membership().isFounded() && (peer.role() == Role.TRAIN || !context.isDepot())) {
                raiseRank(Rank.WITH_TRAINS);
            }
        }
        acquaintances.heardFrom(peer);
    }

    private void adopt(long newId) {
        // An empty train that strays in from another fleet must not open this one to all of that.
        if (newId != id
                && (context.isDepot() ? membership().isFounded() : membership().isCommitted())) {
            remember(id);
        }
        id = newId;
    }

    /** Which ones go at the bound does not matter, so long as every replica keeps the same. */
    private void remember(long formerId) {
        formerIds.add(formerId);
        if (formerIds.size() > Membership.MOST_FORMER_IDS) {
            formerIds.removeFirst();
        }
    }

    private void raiseRank(Rank atLeast) {
        rank = rank.compareTo(atLeast) < 0 ? atLeast : rank;
    }
}
