package tideline.sync.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.UUID;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.FieldReader;
import tideline.base.bytes.FieldWriter;
import tideline.base.bytes.MalformedException;
import tideline.clock.Clock;
import tideline.sync.model.Role;

/**
 * The roster's entry for one disk of one member. The member writes it, unless its release has no roster.
 *
 * @param disk random, and drawn again when the disk proves to be old. It also names the member's roll call.
 * @param generation higher than that of any earlier disk that the member has heard of
 * @param sequence orders the editions of all the name's disks, and its retirements. It is at least the wall time, so that
 *     those which are made in ignorance of each other usually come in their true order too.
 * @param bootId a depot's {@link Message.Hello#instance}, so that each start makes a new edition. It is 0 for a
 *     train, and in an edition that must end the targets of every boot.
 * @param isBootstrapped whether this disk has once caught up with the fleet. It never becomes false again.
 * @param isCalling whether the roll call is open. Once the disk is bootstrapped and the call is closed, neither changes.
 * @param awaitsPeers whether this is a depot that is not bootstrapped, and has yet to hear from some peer that it lists
 * @param featureLevel the highest that the member's release supports
 * @param certificate as a depot last saw it, or empty
 * @param contacts for a train, the members that it may have given writes to, sorted. A depot lists none.
 * @param metAddresses for a depot, the peers' addresses at which this disk or an earlier one has found a member
 * @param mayMeetAny whether this is a depot, or a train that lists one. An address may lead to any depot, so all such
 *     trains and depots answer each other's roll calls.
 * @param hasNeighbours whether this is a train that links with other trains. Any two such trains may have met, so they answer
 *     each other's roll calls. Release 0.4.0 neither sets it nor passes it on.
 */
public record Member(
        Role role,
        long disk,
        long generation,
        long sequence,
        long bootId,
        boolean isBootstrapped,
        boolean isCalling,
        boolean awaitsPeers,
        int featureLevel,
        String certificate,
        List<String> contacts,
        List<String> metAddresses,
        boolean mayMeetAny,
        boolean hasNeighbours) {
    public static final int MOST_CONTACTS = 512;

    /** For each counter. Only a made-up entry comes near it. */
    public static final long MOST = 1L << 60;

    private static final int LONGEST_CERTIFICATE = 256;

    /** The entry that others write for a member which runs a release without a roster. */
    public static Member standIn(String name, Role role, long sequence, long bootId, String certificate) {
        return new Member(
                role,
                standInDisk(name),
                0,
                sequence,
                bootId,
                true,
                false,
                false,
                0,
                certificate,
                List.of(),
                List.of(),
                false,
                false);
    }

    public static long standInDisk(String name) {
        return UUID.nameUUIDFromBytes(name.getBytes(UTF_8)).getLeastSignificantBits();
    }

    public boolean isStandIn() {
        return generation == 0;
    }

    public boolean isDepot() {
        return role == Role.DEPOT;
    }

    /** Whether the disk holds all that the name's earlier disks held, as far as the fleet can supply that. */
    public boolean isRestored() {
        return isBootstrapped && !isCalling;
    }

    /** The next edition, as that boot makes it. */
    public Member after(long earlierSequence, long byBootId) {
        return new Member(
                role,
                disk,
                generation,
                Math.min(MOST, earlierSequence + 1),
                byBootId,
                isBootstrapped,
                isCalling,
                awaitsPeers,
                featureLevel,
                certificate,
                contacts,
                metAddresses,
                mayMeetAny,
                hasNeighbours);
    }

    public void writeTo(FieldWriter out) {
        out.flag(1, isDepot())
                .number(2, disk)
                .number(3, generation)
                .number(4, sequence)
                .number(5, bootId)
                .flag(7, isBootstrapped)
                .flag(8, isCalling)
                .flag(6, awaitsPeers)
                .number(9, featureLevel)
                .string(10, certificate)
                .values(11, contacts, (name, to) -> to.string(name))
                .values(12, metAddresses, (address, to) -> to.string(address))
                .flag(13, mayMeetAny)
                .flag(14, hasNeighbours);
    }

    public static Member readFrom(FieldReader in) {
        return new Member(
                in.flag(1) ? Role.DEPOT : Role.TRAIN,
                in.number(2),
                in.numberUpTo(3, MOST),
                in.numberUpTo(4, MOST),
                in.number(5),
                in.flag(7),
                in.flag(8),
                in.flag(6),
                (int) in.numberUpTo(9, Short.MAX_VALUE),
                readCertificate(in, 10),
                in.values(11, MOST_CONTACTS, Clock::readWriter),
                in.values(12, MOST_CONTACTS, ByteReader::string),
                in.flag(13),
                in.flag(14));
    }

    /** See {@link tideline.sync.host.Connection#certificate}. */
    public static String readCertificate(FieldReader in, int field) {
        String certificate = in.string(field);
        MalformedException.unless(certificate.length() <= LONGEST_CERTIFICATE, "a certificate's label is too long");
        return certificate;
    }
}
