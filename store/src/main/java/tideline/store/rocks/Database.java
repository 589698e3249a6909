package tideline.store.rocks;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import tideline.store.run.KeyRange;
import tideline.store.work.StoreHost;

/** Rows on disk, and a label that says which writes they add up to. The two change together or not at all. */
public final class Database implements AutoCloseable {
    static final byte[] LABEL_KEY = {0};
    private static final String CACHE_FOLDER = "incoming";

    private final StoreHost host;
    private final Tuning tuning;
    private final RocksDB db;
    private final Compaction compaction;
    private final Path stagingFolder;
    private final AtomicLong stagedFiles = new AtomicLong();
    private final Shared shared;

    private Database(Tuning tuning, RocksDB db, Path stagingFolder, StoreHost host) {
        this.host = host;
        this.tuning = tuning;
        this.db = db;
        this.compaction = new Compaction(db);
        this.stagingFolder = stagingFolder;
        this.shared = new Shared(() -> {
            db.close();
            tuning.close();
        });
    }

    public static Database open(Path folder, StoreHost host) {
        RocksDB.loadLibrary();
        Manifest.check(folder);
        Path stagingFolder = folder.resolve("staging");
        Tuning tuning = new Tuning();
        try {
            Files.createDirectories(stagingFolder);
            Files.createDirectories(folder.resolve(CACHE_FOLDER));
            Database database = new Database(tuning, host.open(tuning.options(), folder), stagingFolder, host);
            Staging.discardAllIn(stagingFolder);
            return database;
        } catch (RocksDBException e) {
            tuning.close();
            throw Failures.of(e);
        } catch (IOException e) {
            throw Failures.of(e);
        }
    }

    /** For reading only, once every block of every file has passed its checksum. Writes nothing to the folder. */
    public static Database openVerified(Path folder, StoreHost host) {
        RocksDB.loadLibrary();
        Manifest.check(folder);
        Tuning tuning = new Tuning();
        RocksDB db = null;
        try {
            db = RocksDB.openReadOnly(tuning.options().setCreateIfMissing(false), folder.toString());
            db.verifyChecksum();
            return new Database(tuning, db, folder.resolve("staging"), host);
        } catch (RocksDBException e) {
            if (db != null) {
                db.close();
            }
            tuning.close();
            throw Failures.of(e);
        }
    }

    /** The rows as they are now. */
    public Edition edition() {
        shared.retain();
        return new Edition(db, shared);
    }

    public Staging stage() {
        shared.retain();
        return new Staging(
                tuning.options(),
                this::newFile,
                () -> host.random().nextLong(),
                stagingFolder.resolveSibling(CACHE_FOLDER),
                shared);
    }

    /** Lets compaction keep up with a flush that is to come. For one thread at a time. */
    public void prepareForFlush(boolean isBacklog) {
        compaction.use(isBacklog ? Compaction.Threshold.BACKLOG : Compaction.Threshold.STEADY);
        compaction.awaitRoom();
    }

    /** Says that the last ingest was a snapshot, whose files no flush is to wait for. For one thread at a time. */
    public void noteInstall() {
        compaction.noteInstall();
    }

    /** Does the compaction that is due, and from now on may use every core for it. Not beside {@link #prepareForFlush}. */
    public void finishCompaction() {
        compaction.finish();
    }

    /** Merges in the staged rows and replaces the label, durably and at one instant. For one thread at a time. */
    public void ingest(Staging staging, byte[] label) {
        try (Staging labelStaging = stage();
                IngestExternalFileOptions options = new IngestExternalFileOptions()) {
            // The label has a file to itself. Inside another, it would make that one overlap all that sorts between.
            labelStaging.write(out -> out.putValue(LABEL_KEY, label));
            List<String> files = Stream.concat(labelStaging.files(), staging.files())
                    .map(Path::toString)
                    .toList();
            db.ingestExternalFile(files, options.setMoveFiles(true).setWriteGlobalSeqno(false));
        } catch (RocksDBException e) {
            throw Failures.of(e);
        }
    }

    /** To rid the files of all that has been replaced or deleted in a range of keys by now. */
    public PlannedCompaction planCompaction(KeyRange range) {
        return new PlannedCompaction(db, range);
    }

    /**
     * RocksDB deletes a compaction's inputs as it ends, unless a point read or an ingest still pins them. Then they stay
     * until the next compaction, which on a quiet replica never comes. Allowing deletions again makes it look.
     */
    public void deleteObsoleteFiles() {
        try {
            db.disableFileDeletions();
            db.enableFileDeletions();
        } catch (RocksDBException e) {
            throw Failures.of(e);
        }
    }

    /** The folder is released once every edition and staging is closed too. */
    @Override
    public void close() {
        shared.release();
    }

    private Path newFile() {
        host.beforeNewFile();
        return stagingFolder.resolve(stagedFiles.incrementAndGet() + ".sst");
    }
}
