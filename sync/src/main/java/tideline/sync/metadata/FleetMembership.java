package tideline.sync.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import tideline.sync.host.Environment;
import tideline.sync.metadata.ReplicaMetadata.Contact;
import tideline.sync.model.ReplicaSettings;
import tideline.sync.model.Role;
import tideline.sync.wire.Membership;
import tideline.sync.wire.Membership.Stage;

/**
 * Keeps two fleets' data apart, with no registry. A fleet is known by its depots, and a depot by its settings, which
 * are all that outlives its disk. Two replicas with data are strangers if they know no depot in common. A fleet that is
 * wiped and founded again has the same depots, so its old members always know it. If one has new settings as well,
 * whoever dials it still knows it by its name at that address. journal/empty-disk.md has the cases.
 */
public final class FleetMembership {
    private final Environment env;
    private final Membership bySettings;
    private final List<Contact> contacts = new ArrayList<>();
    private Membership membership;

    public FleetMembership(Environment env, @Nullable ReplicaMetadata saved) {
        this.env = env;
        ReplicaSettings settings = env.settings();
        bySettings = new Membership(Stage.NEW, settings.fleet(), env.isDepot() ? List.of(hash(settings)) : List.of());
        membership = bySettings;
        if (saved != null) {
            membership = bySettings.plus(saved.membership());
            contacts.addAll(saved.contacts());
            contacts.removeIf(contact -> !settings.peers().contains(contact.address()));
        }
    }

    public Membership membership() {
        if (membership.stage() == Stage.FOUNDED && !env.newest().isEmpty()) {
            membership = membership.atLeast(Stage.COMMITTED);
        }
        return membership;
    }

    public List<Contact> contacts() {
        return List.copyOf(contacts);
    }

    /** The name of the depot that last answered at an address, or else that address. */
    public String nameAt(String address) {
        return contacts.stream()
                .filter(contact -> contact.address().equals(address))
                .map(Contact::name)
                .findFirst()
                .orElse(address);
    }

    /** This depot has left restoring with nobody to catch up from. */
    public void found() {
        membership = membership.atLeast(Stage.FOUNDED);
    }

    /**
     * Takes a depot for one of ours if one of that name has answered there before. It has already judged this replica
     * by its greeting, and will refuse it once more.
     */
    public void recognise(Contact contact, Membership their) {
        Membership our = membership();
        if (contacts.contains(contact) && their.isCommitted() && !our.isNamedApartFrom(their)) {
            membership = our.plus(their);
        }
    }

    /** For a depot that this replica has dialled, and that has let it join. */
    public void remember(Contact contact) {
        if (!contacts.contains(contact)) {
            contacts.removeIf(former -> former.address().equals(contact.address()));
            contacts.add(contact);
        }
    }

    /**
     * For a fleet with certificates, where the authority says who belongs, and only an operator's own flag names a
     * replica. Were names passed on, one stolen key could tell two depots different ones, and part them for good.
     */
    public void forgetLearntName() {
        membership = membership.named(bySettings.name());
    }

    /** @param certified whether the fleet's own authority vouches for the peer */
    public boolean admits(Membership their, boolean certified) {
        Membership our = membership();
        return !our.isNamedApartFrom(their)
                && (certified || !our.isCommitted() || !their.isCommitted() || our.overlaps(their));
    }

    /**
     * A neighbour's word makes nobody a member. So without certificates, each must have been let in by a depot, or an
     * empty train could carry one fleet's writes into another. Or an operator must have said that the two belong together,
     * which is all that a train with no depot can go by.
     */
    public boolean admitsNeighbour(Membership their, boolean certified) {
        Membership our = membership();
        boolean isNamedAlike = bySettings.name() != null && bySettings.name().equals(their.name());
        boolean haveJoined = our.stage() != Stage.NEW && their.stage() != Stage.NEW;
        return !our.isNamedApartFrom(their) && (certified || isNamedAlike || (haveJoined && our.overlaps(their)));
    }

    /**
     * Learns what an admitted peer knows. If they have nothing in common, the one with less to lose forgets where it
     * has been, so that an empty replica which strays in from another fleet does not open this one to all of that.
     */
    public void join(Membership their, Role theirRole) {
        Membership our = membership();
        int seniority = our.overlaps(their) ? 0 : rank(our, env.settings().role()) - rank(their, theirRole);
        if (seniority < 0) {
            contacts.clear();
            membership = bySettings.plus(their);
        } else if (seniority == 0) {
            membership = our.plus(their);
        }
    }

    private static int rank(Membership membership, Role role) {
        return role == Role.TRAIN && !membership.isCommitted()
                ? -1
                : membership.stage().ordinal();
    }

    private static long hash(ReplicaSettings depot) {
        String identity = depot.name() + " " + depot.address() + " " + new TreeSet<>(depot.peers());
        return UUID.nameUUIDFromBytes(identity.getBytes(UTF_8)).getLeastSignificantBits();
    }
}
