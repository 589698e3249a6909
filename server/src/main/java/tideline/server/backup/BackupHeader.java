package tideline.server.backup;

import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.log.UnknownFormatException;

/**
 * What a backup is of.
 *
 * @param metadata the replica's metadata file, which names its fleet; or empty
 * @param map exactly the writes that it holds
 */
public record BackupHeader(String replica, long takenMillis, byte[] metadata, ClockMap map) {
    private static final int VERSION = 2;

    byte[] toBytes() {
        ByteWriter out = new ByteWriter()
                .oneByte(VERSION)
                .string(replica)
                .signedLong(takenMillis)
                .sized(metadata);
        map.writeTo(out);
        return out.toBytes();
    }

    static BackupHeader readFrom(ByteReader in) {
        int version = in.oneByte();
        if (version != VERSION) {
            throw new UnknownFormatException("the backup", version, VERSION);
        }
        return new BackupHeader(Clock.readWriter(in), in.signedLong(), in.sized(), ClockMap.readFrom(in));
    }
}
