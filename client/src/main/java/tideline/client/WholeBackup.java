package tideline.client;

import java.io.InputStream;
import java.nio.ByteBuffer;

/**
 * A backup that cannot end before its last part, since a proxy may give a proper end to half an answer. After the first line,
 * each part is {@code length:4 checksum:4 bytes}. An empty part ends the snapshot, and another ends the parcels.
 */
final class WholeBackup extends InputStream {
    private static final int FIRST_LINE_BYTES = 16;
    private static final int PREFIX_BYTES = 8;
    private static final int VERSION_WITHOUT_PARCELS = 2;

    private final Download in;
    private final Http http;
    private final ByteBuffer prefix = ByteBuffer.allocate(PREFIX_BYTES);
    private long position;
    private long nextPrefixPosition = FIRST_LINE_BYTES;
    private int emptyPartsToCome = 2;

    WholeBackup(Download in, Http http) {
        this.in = in;
        this.http = http;
    }

    @Override
    public int read() {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
    }

    @Override
    public int read(byte[] bytes, int offset, int length) {
        int count = in.read(bytes, offset, length);
        if (count >= 0) {
            follow(ByteBuffer.wrap(bytes).slice(offset, count));
        } else if (emptyPartsToCome > 0) {
            throw http.noAnswer("the backup was cut short");
        }
        return count;
    }

    @Override
    public void close() {
        in.close();
    }

    private void follow(ByteBuffer piece) {
        long start = position;
        position += piece.limit();
        long versionIndex = FIRST_LINE_BYTES + PREFIX_BYTES - start;
        if (versionIndex >= 0
                && versionIndex < piece.limit()
                && piece.get((int) versionIndex) == VERSION_WITHOUT_PARCELS) {
            emptyPartsToCome--;
        }
        while (nextPrefixPosition < position) {
            prefix.put(piece.get((int) (nextPrefixPosition++ - start)));
            if (!prefix.hasRemaining()) {
                long partBytes = Integer.toUnsignedLong(prefix.clear().getInt(0));
                nextPrefixPosition += partBytes;
                emptyPartsToCome -= partBytes == 0 ? 1 : 0;
            }
        }
    }
}
