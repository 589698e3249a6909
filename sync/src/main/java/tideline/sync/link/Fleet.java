package tideline.sync.link;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.TreeSet;
import java.util.UUID;
import tideline.sync.Role;
import tideline.sync.Settings;
import tideline.sync.local.Context;
import tideline.sync.wire.Membership;
import tideline.sync.wire.Membership.Stage;

/**
 * Keeps two fleets' data apart, with no registry. A fleet is known by its depots, and a depot by its settings, which
 * are all that outlives its disk. Two replicas with data are strangers if they know no depot in common. A fleet that is
 * wiped and founded again has the same depots, so its old members always know it. journal/empty-disk.md has the cases.
 */
public final class Fleet {
    private final Context context;
    private final Membership bySettings;
    private Membership membership;

    public Fleet(Context context, Membership saved) {
        this.context = context;
        Settings settings = context.settings();
        bySettings =
                new Membership(Stage.NEW, settings.fleet(), context.isDepot() ? List.of(hash(settings)) : List.of());
        membership = bySettings.plus(saved);
    }

    public Membership membership() {
        if (membership.stage() == Stage.FOUNDED && !context.newest().isEmpty()) {
            membership = membership.atLeast(Stage.COMMITTED);
        }
        return membership;
    }

    /** This depot has left restoring with nobody to catch up from. */
    void found() {
        membership = membership.atLeast(Stage.FOUNDED);
    }

    /** @param certified whether the fleet's own authority vouches for the peer */
    boolean admits(Membership their, boolean certified) {
        Membership our = membership();
        return !our.isNamedApartFrom(their)
                && (certified || !our.isCommitted() || !their.isCommitted() || our.overlaps(their));
    }

    /**
     * Learns what an admitted peer knows. If they have nothing in common, the one with less to lose forgets where it
     * has been, so that an empty replica which strays in from another fleet does not open this one to all of that.
     */
    void join(Membership their, Role theirRole) {
        Membership our = membership();
        int seniority = our.overlaps(their) ? 0 : rank(our, context.settings().role()) - rank(their, theirRole);
        if (seniority <= 0) {
            membership = (seniority < 0 ? bySettings : our).plus(their);
        }
    }

    private static int rank(Membership membership, Role role) {
        return role == Role.TRAIN && !membership.isCommitted()
                ? -1
                : membership.stage().ordinal();
    }

    private static long hash(Settings depot) {
        String identity = depot.name() + " " + depot.address() + " " + new TreeSet<>(depot.peers());
        return UUID.nameUUIDFromBytes(identity.getBytes(UTF_8)).getLeastSignificantBits();
    }
}
