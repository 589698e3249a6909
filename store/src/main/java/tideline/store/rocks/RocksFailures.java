package tideline.store.rocks;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.regex.Pattern;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Status;
import tideline.base.disk.DiskFullException;
import tideline.store.api.StoreDamagedException;

/** Sorts RocksDB's failures by what the caller can do about them. */
final class RocksFailures {
    /** RocksDB's own words, which no locale changes. */
    private static final Pattern READ_FAILED = Pattern.compile("While (pread|reading)");

    private RocksFailures() {}

    static RuntimeException of(RocksDBException failure) {
        Status status = failure.getStatus();
        // Nobody else deletes RocksDB's files, so one that is not there was lost, or its name was garbled.
        if ((status != null && status.getCode() == Status.Code.Corruption)
                || String.valueOf(failure.getMessage()).contains("No such file")) {
            return new StoreDamagedException("the store is damaged: " + failure.getMessage(), failure);
        }
        if (READ_FAILED.matcher(String.valueOf(failure.getMessage())).find()) {
            return StoreDamagedException.ofRefusal(failure);
        }
        // Java has no name for "compaction too large", nor for a dropped column family, which cannot happen here.
        return status != null
                        && (status.getSubCode() == Status.SubCode.NoSpace || status.getCode() == Status.Code.Undefined)
                ? new DiskFullException("no room for the store", failure)
                : of(new IOException(failure.getMessage(), failure));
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
        String message = String.valueOf(failure.getMessage());
        return message.contains("No space left") || message.contains("quota exceeded")
                ? new DiskFullException("no room for the store", failure)
                : new UncheckedIOException(failure);
    }
}
