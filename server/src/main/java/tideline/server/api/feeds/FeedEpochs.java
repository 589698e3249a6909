package tideline.server.api.feeds;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/**
 * Tells whether a position that the change feed once gave out means the same in this log.
 *
 * <p>A wiped, restored or cloned disk uses the same positions for other writes. So each start draws a random id, and
 * notes how long the log was. A position from an earlier run holds if every start since then found the log at least
 * that long. That cannot see a machine that is reverted within one run, which is what {@link LogPrefix} is for.
 *
 * <p>The file is a checksum and then (id, log length) for the latest runs, newest first. It is overwritten in place,
 * which needs no room on a full disk. If that is torn, earlier cursors are refused, which is safe.
 */
public final class FeedEpochs {
    /** So many of an id's lowest bits are given out as they are. */
    static final int PLAIN_BITS = 24;

    private static final int FILE_BYTES = 4096;
    private static final int ENTRY_BYTES = 2 * Long.BYTES;
    private static final int FIRST = ENTRY_BYTES;

    private final ByteBuffer entries;

    private FeedEpochs(ByteBuffer entries) {
        this.entries = entries;
    }

    /** Notes a new run. Call it before anything is appended to the log. */
    public static FeedEpochs begin(Path path, long id, long logEnd) throws IOException {
        ByteBuffer before = readOrBlank(path);
        ByteBuffer after = ByteBuffer.allocate(FILE_BYTES);
        if (before.getLong(0) == checksum(before)) {
            after.put(FIRST + ENTRY_BYTES, before, FIRST, FILE_BYTES - FIRST - ENTRY_BYTES);
        }
        after.putLong(FIRST, id).putLong(FIRST + Long.BYTES, logEnd).putLong(0, checksum(after));
        try (FileChannel file = FileChannel.open(path, CREATE, WRITE)) {
            while (after.hasRemaining()) {
                file.write(after, after.position());
            }
            file.force(true);
        } catch (IOException _) {
            // A replica must start on a full disk. The next run must not believe a list that lacks this one.
            Files.deleteIfExists(path);
        }
        return new FeedEpochs(after.clear());
    }

    long current() {
        return entries.getLong(FIRST);
    }

    /** The run whose id has the same plain bits, or else the argument. */
    long runLike(long id) {
        for (int at = FIRST; at < FILE_BYTES; at += ENTRY_BYTES) {
            if (Long.numberOfTrailingZeros(entries.getLong(at) ^ id) >= PLAIN_BITS) {
                return entries.getLong(at);
            }
        }
        return id;
    }

    boolean stillHolds(long run, long position) {
        for (int at = FIRST; at < FILE_BYTES; at += ENTRY_BYTES) {
            if (entries.getLong(at) == run) {
                return true;
            }
            if (entries.getLong(at + Long.BYTES) < position) {
                return false;
            }
        }
        return false;
    }

    private static ByteBuffer readOrBlank(Path path) {
        ByteBuffer bytes = ByteBuffer.allocate(FILE_BYTES);
        try (FileChannel file = FileChannel.open(path, READ)) {
            file.read(bytes, 0);
        } catch (IOException _) {
            // It is missing or refused. Writing the whole sector again makes a disk replace it.
        }
        return bytes;
    }

    private static long checksum(ByteBuffer file) {
        var checksum = new CRC32C();
        checksum.update(file.slice(FIRST, FILE_BYTES - FIRST));
        return checksum.getValue();
    }
}
