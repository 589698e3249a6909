package tideline.server.backup;

import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.log.UnknownFormatException;
import tideline.record.range.RangeSet;

/**
 * What a backup is of.
 *
 * @param metadata the replica's metadata file, which names its fleet; or empty
 * @param map exactly the writes that its snapshot holds
 * @param hasParcels whether files and the outbox follow the snapshot, as they do in every new backup
 * @param scope the records that the snapshot has
 */
public record BackupHeader(
        String replica, long takenMillis, byte[] metadata, ClockMap map, boolean hasParcels, RangeSet scope) {
    private static final int VERSION = 4;

    /** Of a scoped replica. A release that knows no scopes must refuse it. */
    private static final int WITH_SCOPE = 5;
    /** Of the releases that had no outbox. */
    private static final int WITHOUT_PARCELS = 2;

    public BackupHeader(String replica, long takenMillis, byte[] metadata, ClockMap map, boolean hasParcels) {
        this(replica, takenMillis, metadata, map, hasParcels, RangeSet.ALL);
    }

    byte[] toBytes() {
        ByteWriter out = new ByteWriter()
                .oneByte(!scope.isAll() ? WITH_SCOPE : hasParcels ? VERSION : WITHOUT_PARCELS)
                .string(replica)
                .signedLong(takenMillis)
                .sized(metadata);
        map.writeTo(out);
        if (!scope.isAll()) {
            scope.writeTo(out);
        }
        return out.toBytes();
    }

    static BackupHeader readFrom(ByteReader in) {
        int version = in.oneByte();
        if (version != VERSION && version != WITHOUT_PARCELS && version != WITH_SCOPE) {
            throw new UnknownFormatException("the backup", version, WITH_SCOPE);
        }
        return new BackupHeader(
                Clock.readWriter(in),
                in.signedLong(),
                in.sized(),
                ClockMap.readFrom(in),
                version >= VERSION,
                version == WITH_SCOPE ? RangeSet.readFrom(in) : RangeSet.ALL);
    }
}
