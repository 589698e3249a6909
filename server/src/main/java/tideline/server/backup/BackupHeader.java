package tideline.server.backup;

import java.util.List;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.FieldReader;
import tideline.base.bytes.FieldWriter;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.log.UnknownFormatException;

/**
 * What a backup is of.
 *
 * @param metadata the replica's metadata file, which names its fleet; or empty
 * @param map exactly the writes that its snapshot holds
 * @param hasParcels whether the outbox follows the snapshot, as it does in every new backup
 * @param revocations the lists of revoked certificates that the replica had accepted
 */
public record BackupHeader(
        String replica, long takenMillis, byte[] metadata, ClockMap map, boolean hasParcels, List<byte[]> revocations) {
    private static final int VERSION = 3;

    /** Of the releases that had no outbox. */
    private static final int WITHOUT_PARCELS = 2;

    byte[] toBytes() {
        ByteWriter out = new ByteWriter()
                .oneByte(hasParcels ? VERSION : WITHOUT_PARCELS)
                .string(replica)
                .signedLong(takenMillis)
                .sized(metadata);
        map.writeTo(out);
        new FieldWriter(out).values(1, revocations, (list, to) -> to.sized(list));
        return out.toBytes();
    }

    static BackupHeader readFrom(ByteReader in) {
        int version = in.oneByte();
        if (version != VERSION && version != WITHOUT_PARCELS) {
            throw new UnknownFormatException("the backup", version, VERSION);
        }
        return new BackupHeader(
                Clock.readWriter(in),
                in.signedLong(),
                in.sized(),
                ClockMap.readFrom(in),
                version == VERSION,
                new FieldReader(in).values(1, Integer.MAX_VALUE, ByteReader::sized));
    }
}
