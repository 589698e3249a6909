package tideline.client;

import java.nio.ByteBuffer;

/** Reads from a backup's header how many sections follow it: the snapshot, the files if it has any, and the parcels. */
final class BackupSections {
    private static final int WITHOUT_PARCELS = 2;
    private static final int WITHOUT_FILES = 3;
    private static final int WITH_FILES = 4;

    /** Twice the number of the field that says so, in later versions. */
    private static final long HAS_FILES_KEY = 12;

    private BackupSections() {}

    static int countIn(byte[] header) {
        var in = ByteBuffer.wrap(header);
        return switch (in.get()) {
            case WITHOUT_PARCELS -> 1;
            case WITHOUT_FILES -> 2;
            case WITH_FILES -> 3;
            default -> hasFiles(in) ? 3 : 2;
        };
    }

    /** The replica's name, the time, the metadata and the clock map come before the numbered fields. */
    private static boolean hasFiles(ByteBuffer in) {
        skip(in, varint(in));
        varint(in);
        skip(in, varint(in));
        for (long clocks = varint(in); clocks > 0; clocks--) {
            skip(in, Long.BYTES);
            varint(in);
        }
        while (in.hasRemaining()) {
            long key = varint(in);
            long valueOrLength = varint(in);
            if (key == HAS_FILES_KEY) {
                return valueOrLength != 0;
            }
            skip(in, key % 2 == 0 ? 0 : valueOrLength);
        }
        return false;
    }

    private static long varint(ByteBuffer in) {
        long value = 0;
        for (int shift = 0; ; shift += 7) {
            byte next = in.get();
            value |= (next & 0x7fL) << shift;
            if (next >= 0) {
                return value;
            }
        }
    }

    private static void skip(ByteBuffer in, long bytes) {
        in.position(Math.toIntExact(in.position() + bytes));
    }
}
