package tideline.client;

import java.io.ByteArrayOutputStream;
import java.io.InputStream;
import java.nio.ByteBuffer;

/**
 * A backup that cannot end before its last part, since a proxy may give a proper end to half an answer. After the first line,
 * each part is {@code length:4 checksum:4 bytes}. The first is the header, which says how many {@linkplain BackupSections sections} follow. An empty part ends each.
 */
final class WholeBackup extends InputStream {
    private static final int FIRST_LINE_BYTES = 16;
    private static final int PREFIX_BYTES = 8;

    private final Download in;
    private final Http http;
    private final ByteBuffer prefix = ByteBuffer.allocate(PREFIX_BYTES);
    private long position;
    private long nextPrefixPosition = FIRST_LINE_BYTES;
    private final ByteArrayOutputStream header = new ByteArrayOutputStream();
    private long headerEnd;
    private int emptyParts;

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
        } else if (emptyParts == 0 || emptyParts < BackupSections.countIn(header.toByteArray())) {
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
        noteHeader(piece, start);
        while (nextPrefixPosition < position) {
            prefix.put(piece.get((int) (nextPrefixPosition++ - start)));
            if (!prefix.hasRemaining()) {
                long partBytes = Integer.toUnsignedLong(prefix.clear().getInt(0));
                nextPrefixPosition += partBytes;
                emptyParts += partBytes == 0 ? 1 : 0;
                if (headerEnd == 0) {
                    headerEnd = nextPrefixPosition;
                    noteHeader(piece, start);
                }
            }
        }
    }

    private void noteHeader(ByteBuffer piece, long start) {
        long from = Math.max(start, FIRST_LINE_BYTES + PREFIX_BYTES);
        long until = Math.min(position, headerEnd);
        if (from < until) {
            header.write(piece.array(), piece.arrayOffset() + (int) (from - start), (int) (until - from));
        }
    }
}
