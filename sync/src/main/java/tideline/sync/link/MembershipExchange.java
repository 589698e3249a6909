package tideline.sync.link;

import org.jspecify.annotations.Nullable;
import tideline.sync.metadata.FleetMembership;
import tideline.sync.metadata.ReplicaMetadata.Contact;
import tideline.sync.wire.Membership;
import tideline.sync.wire.Message.MembershipUpdate;
import tideline.sync.wire.Peer;

/** What the two ends of one link tell each other about the fleet that they belong to. */
final class MembershipExchange {
    private final FleetMembership fleet;
    private final Peer peer;
    private final @Nullable String address;
    private Membership told;

    /** @param address null if the peer dialled */
    MembershipExchange(FleetMembership fleet, Peer peer, @Nullable String address) {
        this.fleet = fleet;
        this.peer = peer;
        this.address = address;
        told = fleet.membership();
    }

    /** What the peer has been told, or is about to be in a hello. */
    Membership told() {
        return told;
    }

    /** Must go before any request, so that a peer who turns out to be a stranger leaves before it sends a write. */
    void tellIfChanged() {
        Membership membership = fleet.membership();
        boolean isNews = !membership.equals(told);
        // Even an equal one is kept, so that the next comparison finds the same list, and reads none of it.
        told = membership;
        if (isNews) {
            peer.send(new MembershipUpdate(membership));
        }
    }

    boolean admits(Membership theirs, boolean hasCertificate) {
        if (hasCertificate) {
            // An earlier release may have saved one.
            fleet.forgetLearntName();
        }
        if (peer.isNeighbour()) {
            return fleet.admitsNeighbour(theirs, hasCertificate);
        }
        if (address != null && !hasCertificate) {
            fleet.recognise(new Contact(address, peer.name()), theirs);
        }
        return fleet.admits(theirs, hasCertificate);
    }

    /** Pools what the two know of their fleet, unless they are neighbours. False if the peer is not admitted. */
    boolean join(Membership theirs, boolean hasCertificate) {
        boolean admitted = admits(theirs, hasCertificate);
        if (admitted && !peer.isNeighbour()) {
            fleet.join(hasCertificate ? theirs.named(null) : theirs, peer.role());
            if (address != null) {
                fleet.remember(new Contact(address, peer.name()));
            }
        }
        return admitted;
    }

    String whyRefused(String ownName) {
        String problem = peer.isNeighbour() ? "are not known to be of one fleet" : "belong to different fleets";
        return "%s and %s %s".formatted(peer.name(), ownName, problem);
    }
}
