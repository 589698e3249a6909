package tideline.sync.metadata;

import java.util.List;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.FieldReader;
import tideline.base.bytes.FieldWriter;
import tideline.base.disk.ChecksummedFile;
import tideline.base.disk.Disk;
import tideline.clock.ClockMap;
import tideline.sync.wire.Membership;

/**
 * The little that a replica remembers besides its writes, in one checksummed file. Losing it is safe: the replica is
 * then restoring, and keeps its log until peers have confirmed it again.
 *
 * @param contacts the depots of its fleet that have answered at its peers' addresses
 * @param confirmed this replica's own writes that some peer has
 * @param doubted this replica's own writes that were confirmed, and that a depot was then found to lack
 * @param confirmer on a depot, a peer that has confirmed all of those, or else empty
 */
public record ReplicaMetadata(
        Membership membership,
        List<Contact> contacts,
        ClockMap confirmed,
        List<Lease> leases,
        ClockMap doubted,
        String confirmer,
        SavedState state,
        SavedForks forks) {

    public static final String FILE = "memo";

    static final int VERSION = 5;

    public record Contact(String address, String name) {}

    public record Lease(String holder, long position) {}

    public boolean restoring() {
        return state.isRestoring();
    }

    static ReplicaMetadata readFrom(FieldReader in) {
        return new ReplicaMetadata(
                in.value(1, Membership::readFrom),
                in.values(2, Integer.MAX_VALUE, from -> new Contact(from.string(), from.string())),
                in.value(3, ClockMap::readFrom),
                in.values(4, Integer.MAX_VALUE, from -> new Lease(from.string(), from.varLong())),
                in.value(5, ClockMap::readFrom),
                in.string(6),
                in.value(7, from -> SavedState.readFrom(new FieldReader(from))),
                in.optional(8, SavedForks::readFrom).orElse(SavedForks.NONE));
    }

    /** For a log that starts again with other positions, and may lack what this one had. */
    public ReplicaMetadata forNewLog() {
        return doubting(state.ofUnknownAge());
    }

    /** Likewise, where the old log was set aside, and so can tell what this disk held. */
    public ReplicaMetadata afterDamage() {
        return doubting(state.afterDamage());
    }

    public void save(Disk disk) {
        disk.replace(FILE, toBytes());
    }

    byte[] toBytes() {
        return toBytes(new EncodedRoster());
    }

    byte[] toBytes(EncodedRoster roster) {
        ByteWriter bytes = new ByteWriter().varLong(VERSION);
        new FieldWriter(bytes)
                .value(1, membership::writeTo)
                .values(
                        2,
                        contacts,
                        (contact, to) -> to.string(contact.address()).string(contact.name()))
                .value(3, confirmed::writeTo)
                .values(4, leases, (lease, to) -> to.string(lease.holder()).varLong(lease.position()))
                .value(5, doubted::writeTo)
                .string(6, confirmer)
                .value(7, to -> state.writeTo(to, roster))
                .value(8, forks::writeTo);
        return ChecksummedFile.toBytes(bytes);
    }

    private ReplicaMetadata doubting(SavedState doubtful) {
        return new ReplicaMetadata(membership, contacts, confirmed, List.of(), doubted, confirmer, doubtful, forks);
    }
}
