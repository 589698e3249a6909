package tideline.client;

import java.io.IOException;
import java.util.zip.CRC32C;

/**
 * Checks that each sending of an upload begins with all that an earlier one read. A source that hands out one stream again
 * gives only the rest of it, which would be saved as the whole file. One thread uses it.
 */
final class SameBytesCheck {
    private final CRC32C checksum = new CRC32C();
    private long readBytes;
    private long earlierBytes;
    private long earlierChecksum;

    void begin() {
        if (readBytes > earlierBytes) {
            earlierBytes = readBytes;
            earlierChecksum = checksum.getValue();
        }
        readBytes = 0;
        checksum.reset();
    }

    /** Before the piece is sent. */
    void add(byte[] piece, int size) throws IOException {
        int repeated = (int) Math.max(0, Math.min(earlierBytes - readBytes, size));
        checksum.update(piece, 0, repeated);
        if (repeated > 0 && readBytes + repeated == earlierBytes && checksum.getValue() != earlierChecksum) {
            throw changed();
        }
        checksum.update(piece, repeated, size - repeated);
        readBytes += size;
    }

    void end() throws IOException {
        if (readBytes < earlierBytes) {
            throw changed();
        }
    }

    private static IOException changed() {
        return new IOException("it had to be sent again, and its source gave other bytes than the first time");
    }
}
