package tideline.store.rocks;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Status;
import tideline.base.disk.DiskFullException;
import tideline.base.disk.SystemError;
import tideline.store.api.StoreDamagedException;

/** Sorts RocksDB's failures by what the caller can do about them. */
final class RocksFailures {
    /** RocksDB's own words, which no locale changes. */
    private static final Pattern READ_FAILED = Pattern.compile("While (pread|reading)");

    private static final Pattern PLACE = Pattern.compile("While pread offset ([0-9]+) len ([0-9]+): (.+\\.sst)");
    private static final Pattern TABLE = Pattern.compile("[0-9]+\\.sst");
    private static final int PIECE_BYTES = 256 << 10;

    private RocksFailures() {}

    static RuntimeException of(RocksDBException failure) {
        Status status = failure.getStatus();
        if ((status != null && status.getCode() == Status.Code.Corruption) || namesLostFile(failure)) {
            return corruption(failure);
        }
        if (READ_FAILED.matcher(String.valueOf(failure.getMessage())).find()) {
            return refusal(failure);
        }
        // Java has no name for "compaction too large", nor for a dropped column family, which cannot happen here.
        return status != null
                        && (status.getSubCode() == Status.SubCode.NoSpace || status.getCode() == Status.Code.Undefined)
                ? new DiskFullException("no room for the store", failure)
                : of(new IOException(failure.getMessage(), failure));
    }

    /**
     * Null unless a compaction's failure was to read a table. A merge that finds no memory is also called corruption.
     *
     * @param status in RocksDB's words
     */
    static @Nullable StoreDamagedException damageBehind(String status) {
        if (!TABLE.matcher(status).find()) {
            return null;
        }
        var failure = new RocksDBException(status);
        return status.startsWith("Corruption")
                ? corruption(failure)
                : READ_FAILED.matcher(status).find() ? refusal(failure) : null;
    }

    /** An iterator that meets a bad checksum looks just like one that has finished. */
    static void requireCleanEnd(RocksIterator iterator) {
        try {
            iterator.status();
        } catch (RocksDBException e) {
            throw of(e);
        }
    }

    static RuntimeException of(IOException failure) {
        return SystemError.NO_ROOM.isBehind(failure)
                ? new DiskFullException("no room for the store", failure)
                : new UncheckedIOException(failure);
    }

    /**
     * Nobody else deletes RocksDB's files, so one that is gone was lost, or its name was garbled. But if Java can find the
     * file, RocksDB has looked in the wrong place, which says nothing about the store.
     */
    private static boolean namesLostFile(RocksDBException failure) {
        Matcher missing = Pattern.compile(": (/.*?): " + Pattern.quote(SystemError.NO_SUCH_FILE.text()))
                .matcher(String.valueOf(failure.getMessage()));
        return missing.find() && Files.notExists(Path.of(missing.group(1)));
    }

    private static StoreDamagedException corruption(RocksDBException failure) {
        return new StoreDamagedException("the store is damaged: " + failure.getMessage(), failure).in(tableIn(failure));
    }

    /** Only one refusal of a table is kept, so it has not passed until all of the table has been checked. */
    private static StoreDamagedException refusal(RocksDBException failure) {
        Matcher place = PLACE.matcher(String.valueOf(failure.getMessage()));
        if (!place.find()) {
            return StoreDamagedException.ofRefusal(failure);
        }
        Path table = Path.of(place.group(3));
        long offset = Long.parseLong(place.group(1));
        long length = Long.parseLong(place.group(2));
        return StoreDamagedException.ofRefusal(failure, () -> answers(table, offset, length) && isSound(table))
                .in(tableIn(failure));
    }

    private static boolean isSound(Path table) {
        RuntimeException failure = SuspectTables.damageIn(table);
        if (failure instanceof StoreDamagedException damage && !damage.mayPass()) {
            throw damage;
        }
        return failure == null;
    }

    private static String tableIn(RocksDBException failure) {
        Matcher table = TABLE.matcher(String.valueOf(failure.getMessage()));
        return table.find() ? table.group() : "";
    }

    /** A table that has gone was merged into others, and so was read after all. */
    private static boolean answers(Path table, long offset, long length) {
        try (FileChannel file = FileChannel.open(table)) {
            ByteBuffer piece = ByteBuffer.allocate(PIECE_BYTES);
            for (long done = 0, count = 0; done < length && count >= 0; done += count) {
                count = file.read(piece.clear().limit((int) Math.min(PIECE_BYTES, length - done)), offset + done);
            }
            return true;
        } catch (NoSuchFileException _) {
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
