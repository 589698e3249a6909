package tideline.sync.link;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import tideline.sync.Role;
import tideline.sync.local.Context;
import tideline.sync.local.Memo;
import tideline.sync.wire.Membership;
import tideline.sync.wire.Membership.Rank;

/**
 * Keeps two fleets' data apart, with no registry. Every replica starts with a random fleet id, and takes on that of any
 * peer with a better claim, unless both have data.
 *
 * <p>The exception is for a wiped depot that has no peers to wait for: it founds a fleet of its own at once, and may
 * take writes before its trains are back. So a replica with a weaker claim is let in if its name is already known.
 */
public final class Fleet {
    private static final int MOST_NAMES = 20_000;

    private final Context context;
    private final SequencedSet<String> met = new LinkedHashSet<>();
    private long id;
    private Rank rank;

    public Fleet(Context context, @Nullable Memo memo) {
        this.context = context;
        id = memo == null
                ? context.host().random().nextLong()
                : memo.membership().fleetId();
        rank = memo != null ? memo.membership().rank() : context.isDepot() ? Rank.PROPOSED : Rank.NONE;
        met.addAll(memo == null ? List.of() : memo.met());
        if (context.settings().fleet() instanceof String name) {
            id = UUID.nameUUIDFromBytes(name.getBytes(UTF_8)).getLeastSignificantBits();
            rank = Rank.NAMED;
        }
    }

    public Membership membership() {
        return new Membership(id, rank, !context.newest().isEmpty());
    }

    public List<String> met() {
        return List.copyOf(met);
    }

    /** This depot has left restoring with nobody to catch up from. */
    void found() {
        raiseRank(Rank.ALONE);
    }

    boolean admits(String name, Membership theirs) {
        Membership ours = membership();
        if (theirs.fleetId() == id) {
            return true;
        }
        if (!ours.isCommitted() || !theirs.isCommitted()) {
            return context.settings().fleet() == null || theirs.rank() != Rank.NAMED;
        }
        // Only the better claim's holder can tell an old member from a stranger. The other leaves it to them.
        return theirs.rank().compareTo(rank) > 0 || (theirs.rank().compareTo(rank) < 0 && met.contains(name));
    }

    /** Both ends have admitted each other. */
    void join(String name, Role role, Membership theirs) {
        if (theirs.fleetId() != id && Membership.WEAKEST_FIRST.compare(theirs, membership()) > 0) {
            id = theirs.fleetId();
        }
        raiseRank(theirs.rank());
        if (membership().isFounded()) {
            raiseRank(role == Role.TRAIN || !context.isDepot() ? Rank.WITH_TRAINS : Rank.AMONG_DEPOTS);
        }
        met.addLast(name);
        if (met.size() > MOST_NAMES) {
            met.removeFirst();
        }
    }

    /** For a linked peer, whose membership may since have changed. */
    boolean agreesWith(String name, Role role, Membership theirs) {
        boolean admitted = admits(name, theirs);
        if (admitted) {
            join(name, role, theirs);
        }
        return admitted;
    }

    private void raiseRank(Rank atLeast) {
        rank = rank.compareTo(atLeast) < 0 ? atLeast : rank;
    }
}
