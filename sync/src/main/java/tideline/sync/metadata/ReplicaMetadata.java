package tideline.sync.metadata;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.MalformedException;
import tideline.base.disk.ChecksummedFile;
import tideline.base.disk.Disk;
import tideline.clock.ClockMap;
import tideline.sync.metadata.SavedGaps.Doubt;
import tideline.sync.wire.Membership;

/**
 * The little that a replica remembers besides its writes, in one checksummed file. Losing it is safe: the replica is
 * then restoring, and keeps its log until peers have confirmed it again.
 *
 * @param restoring for older releases. It follows from the gaps.
 * @param contacts the depots of its fleet that have answered at its peers' addresses
 * @param confirmed this replica's own writes that some peer has
 * @param confirmer on a depot, a peer that has confirmed all of those, or else empty
 * @param depots see {@link KnownDepots}. They and what follows come last, where the first release does not look.
 * @param doubted this replica's own writes that were confirmed, and that a depot was then found to lack
 * @param lastContact null unless the replica is cut off
 */
public record ReplicaMetadata(
        boolean restoring,
        Membership membership,
        List<Contact> contacts,
        ClockMap confirmed,
        List<Lease> leases,
        List<KnownDepot> depots,
        ClockMap doubted,
        String confirmer,
        SavedGaps gaps,
        @Nullable LastContact lastContact) {

    public static final String FILE = "memo";
    /** What 0.1.0 spoke, though it did not save that. */
    private static final int FIRST_LINK_VERSION = 2;

    private static final int VERSION = 4;

    /**
     * Saved among the contacts. An earlier release drops one that is not among its peers, and so saves a memo of its own as it
     * starts. Otherwise it could hand writes out, and leave behind a memo which says that they never left.
     */
    private static final Contact NOBODY = new Contact("", "");

    /** With no more known of its gaps than older releases save. */
    public ReplicaMetadata(
            boolean restoring,
            Membership membership,
            List<Contact> contacts,
            ClockMap confirmed,
            List<Lease> leases,
            List<KnownDepot> depots,
            ClockMap doubted) {
        this(
                restoring,
                membership,
                contacts,
                confirmed,
                leases,
                depots,
                doubted,
                "",
                restoring ? SavedGaps.NONE.doubting(Doubt.UNKNOWN) : SavedGaps.NONE,
                null);
    }

    public record Contact(String address, String name) {}

    /** @param absentMillis roughly how long this replica has run without a link to it */
    public record KnownDepot(String name, int version, long absentMillis, String certificate) {}

    public record Lease(String holder, long position) {}

    /** Null if the file's bytes are damaged. */
    public static @Nullable ReplicaMetadata parse(byte @Nullable [] bytes) {
        return ChecksummedFile.parse(bytes, ReplicaMetadata::readFrom).orElse(null);
    }

    private static ReplicaMetadata readFrom(ByteReader in) {
        MalformedException.unless(in.varLong() == VERSION, "unknown version");
        boolean restoring = in.bool();
        Membership membership = Membership.readFrom(in);
        var released = new ReplicaMetadata(
                restoring,
                membership,
                in.list(_ -> new Contact(in.string(), in.string())).stream()
                        .filter(contact -> !contact.equals(NOBODY))
                        .toList(),
                ClockMap.readFrom(in),
                in.list(_ -> new Lease(in.string(), in.varLong())),
                in.remaining() == 0
                        ? unnamedDepotsIn(membership)
                        : in.list(_ -> new KnownDepot(in.string(), (int) in.upTo(Short.MAX_VALUE), in.varLong(), "")),
                in.remaining() == 0 ? ClockMap.EMPTY : ClockMap.readFrom(in));
        if (in.remaining() == 0) {
            return released;
        }
        List<KnownDepot> certified = released.depots.stream()
                .map(depot -> new KnownDepot(depot.name(), depot.version(), depot.absentMillis(), in.string()))
                .toList();
        return new ReplicaMetadata(
                released.restoring,
                released.membership,
                released.contacts,
                released.confirmed,
                released.leases,
                certified,
                released.doubted,
                in.string(),
                SavedGaps.readFrom(in),
                in.remaining() > 0 && in.bool() ? LastContact.readFrom(in) : null);
    }

    /** All that the first release saved of the other depots is their hashes. */
    private static List<KnownDepot> unnamedDepotsIn(Membership membership) {
        return membership.depots().size() < 2
                ? List.of()
                : List.of(new KnownDepot(KnownDepots.UNNAMED, FIRST_LINK_VERSION, 0, ""));
    }

    /** For a log that starts again with other positions, and may lack what this one had. */
    public ReplicaMetadata forNewLog() {
        return doubting(Doubt.UNKNOWN, null);
    }

    /** Likewise, where the old log was set aside, and so can tell what this disk held. */
    public ReplicaMetadata afterDamage() {
        return doubting(Doubt.DAMAGED, accountForNewLog());
    }

    /**
     * What is still true of which writes have left the disk, whichever of them a new log takes back. An account that rests on
     * the log having them all is not: one that had links, or was saved while restoring, or says where a clock ended.
     */
    public @Nullable LastContact accountForNewLog() {
        return restoring || lastContact == null || lastContact.hadLinks()
                ? null
                : new LastContact(
                        lastContact.handedOut(),
                        lastContact.revocations(),
                        List.of(),
                        LastContact.Unfinished.NONE,
                        false);
    }

    public void save(Disk disk) {
        disk.replace(FILE, toBytes());
        if (lastContact != null) {
            new MemoSeal(disk).put();
        }
    }

    byte[] toBytes() {
        ByteWriter out = new ByteWriter().varLong(VERSION).bool(restoring);
        membership.writeTo(out);
        out.list(
                Stream.concat(contacts.stream(), Stream.of(NOBODY)).toList(),
                (contact, _) -> out.string(contact.address()).string(contact.name()));
        confirmed.writeTo(out);
        out.list(leases, (lease, _) -> out.string(lease.holder()).varLong(lease.position()));
        out.list(
                depots,
                (depot, _) -> out.string(depot.name()).varLong(depot.version()).varLong(depot.absentMillis()));
        doubted.writeTo(out);
        depots.forEach(depot -> out.string(depot.certificate()));
        gaps.writeTo(out.string(confirmer));
        out.bool(lastContact != null);
        if (lastContact != null) {
            lastContact.writeTo(out);
        }
        return ChecksummedFile.toBytes(out);
    }

    ReplicaMetadata with(List<Claim> more) {
        return new ReplicaMetadata(
                restoring,
                membership,
                contacts,
                confirmed,
                leases,
                depots,
                doubted,
                confirmer,
                gaps.with(more),
                lastContact);
    }

    ReplicaMetadata with(LastContact other) {
        return new ReplicaMetadata(
                restoring, membership, contacts, confirmed, leases, depots, doubted, confirmer, gaps, other);
    }

    private ReplicaMetadata doubting(Doubt least, @Nullable LastContact account) {
        return new ReplicaMetadata(
                true,
                membership,
                contacts,
                confirmed,
                List.of(),
                depots,
                doubted,
                confirmer,
                gaps.doubting(least),
                account);
    }
}
