package tideline.sync.metadata;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteReader;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.sync.metadata.ReplicaMetadata.Contact;
import tideline.sync.metadata.ReplicaMetadata.Lease;
import tideline.sync.metadata.SavedState.Losses;
import tideline.sync.metadata.SavedState.OwnDisk;
import tideline.sync.model.Role;
import tideline.sync.wire.Listing;
import tideline.sync.wire.Member;
import tideline.sync.wire.Membership;
import tideline.sync.wire.Target;
import tideline.sync.wire.UpstreamLag;

/**
 * Reads the metadata of releases 0.1.0 to 0.3.0, each of which added fields at the end. The depots that it names seed the
 * roster, and its backlogs become targets.
 */
final class MetadataOfVersion4 {
    static final int VERSION = 4;

    private static final String UNNAMED_DEPOT = "unnamed-depot";

    /** In the order of their ordinals, as is the next. */
    private enum Doubt {
        NONE,
        DAMAGED,
        UNKNOWN
    }

    private enum Claim {
        BACKLOG,
        TRAINS_BACKLOG,
        OWN,
        LOST,
        RELAYED
    }

    private final List<Listing> roster = new ArrayList<>();
    private final List<Target> backlogs = new ArrayList<>();
    private final List<Target> ownWrites = new ArrayList<>();
    private Doubt doubt = Doubt.NONE;
    private long restoreId;
    private boolean newFleet;

    private ClockMap forgiven = ClockMap.EMPTY;
    private long doubtedWallMillis;

    private MetadataOfVersion4() {}

    /** From just after the version. */
    static ReplicaMetadata read(ByteReader in) {
        return new MetadataOfVersion4().convert(in);
    }

    private ReplicaMetadata convert(ByteReader in) {
        doubt = in.bool() ? Doubt.UNKNOWN : Doubt.NONE;
        Membership membership = Membership.readFrom(in);
        List<Contact> contacts = in.list(_ -> new Contact(in.string(), in.string())).stream()
                .filter(contact -> !contact.name().isEmpty())
                .toList();
        ClockMap confirmed = ClockMap.readFrom(in);
        List<Lease> leases = in.list(_ -> new Lease(in.string(), in.varLong()));
        // Release 0.1.0 ends here. All that it saved of the other depots is their hashes.
        boolean hasUnnamedDepot = in.remaining() == 0 && membership.depots().size() > 1;
        List<String> depots = in.remaining() == 0 ? List.of() : in.list(MetadataOfVersion4::readDepot);
        ClockMap doubted = in.remaining() == 0 ? ClockMap.EMPTY : ClockMap.readFrom(in);
        // Release 0.2.0 ends here.
        boolean isLatest = in.remaining() > 0;
        depots.forEach(name -> addDepot(name, isLatest ? in.string() : ""));
        contacts.stream()
                .map(Contact::name)
                .filter(name -> !depots.contains(name))
                .forEach(name -> addDepot(name, ""));
        String confirmer = isLatest ? in.string() : "";
        if (isLatest) {
            readGaps(in);
        }
        var state = new SavedState(
                new OwnDisk(entryFor(contacts), List.of(), newFleet, restoreId),
                new Losses(doubt == Doubt.DAMAGED, forgiven, doubtedWallMillis),
                roster,
                List.of(),
                backlogs,
                ownWrites,
                List.of(),
                hasUnnamedDepot || depots.contains(UNNAMED_DEPOT));
        // The rest said which writes had left the replica. Those that are in doubt are now compared instead.
        in.skip(in.remaining());
        return new ReplicaMetadata(membership, contacts, confirmed, leases, doubted, confirmer, state, SavedForks.NONE);
    }

    /** The replica gives it its role and an id. One that was restoring must join afresh. */
    private @Nullable Member entryFor(List<Contact> contacts) {
        List<String> names = contacts.stream().map(Contact::name).toList();
        return doubt == Doubt.UNKNOWN || !ownWrites.isEmpty()
                ? null
                : new Member(Role.TRAIN, 0, 0, 0, 0, true, false, false, 0, "", names, List.of(), false, false);
    }

    private static String readDepot(ByteReader in) {
        String name = in.string();
        // Its link version, and for how long it had been absent.
        in.varLong();
        in.varLong();
        return name;
    }

    private void addDepot(String name, String certificate) {
        if (Clock.isWriterName(name) && !name.equals(UNNAMED_DEPOT)) {
            roster.add(Listing.of(name, Member.standIn(name, Role.DEPOT, 0, 0, certificate)));
        }
    }

    private void readGaps(ByteReader in) {
        doubt = Doubt.values()[(int) in.upTo(Doubt.values().length - 1)];
        restoreId = in.fixedLong();
        newFleet = in.bool();
        for (int left = in.count(1); left > 0; left--) {
            Claim kind = Claim.values()[(int) in.upTo(Claim.values().length - 1)];
            String holder = in.string();
            // The holder's boot.
            in.fixedLong();
            String certificate = in.string();
            ClockMap writes = ClockMap.readFrom(in).where(head -> !head.equals(UpstreamLag.UNNAMED));
            var target = new Target(holder, Target.UNDATED, 0, certificate, writes);
            switch (kind) {
                case BACKLOG, RELAYED -> addBacklog(target);
                case OWN -> ownWrites.add(target);
                // The logs that were set aside name those too.
                case LOST -> {}
                // The roll call asks that train again.
                case TRAINS_BACKLOG -> {}
            }
        }
        forgiven = ClockMap.readFrom(in);
        doubtedWallMillis = in.remaining() == 0 ? 0 : in.signedLong();
    }

    /** A depot may have had a backlog of its own, and have told of another's. */
    private void addBacklog(Target target) {
        ClockMap all = backlogs.stream()
                .filter(other -> other.holder().equals(target.holder()))
                .map(Target::writes)
                .reduce(target.writes(), ClockMap::union);
        backlogs.removeIf(other -> other.holder().equals(target.holder()));
        backlogs.add(target.with(all));
    }
}
