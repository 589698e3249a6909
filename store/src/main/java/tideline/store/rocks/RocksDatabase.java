package tideline.store.rocks;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import tideline.base.disk.FileTrees;
import tideline.store.api.StoreFailedException;
import tideline.store.row.KeyRange;
import tideline.store.work.StoreHost;

/** Rows on disk, and a label that says which writes they add up to. The two change together or not at all. */
public final class RocksDatabase implements AutoCloseable {
    static final byte[] LABEL_KEY = {0};
    private static final String CACHE_FOLDER = "incoming";
    private static final int FEW_OPEN_TABLES = 32;

    private final StoreHost host;
    private final RocksOptions rocksOptions;
    private final RocksDB db;
    private final CompactionTuner compactionTuner;
    private final Path stagingFolder;
    private final AtomicLong stagedFiles = new AtomicLong();
    private final RefCounted refCounted;

    private RocksDatabase(RocksOptions rocksOptions, RocksDB db, Path stagingFolder, StoreHost host) {
        this.host = host;
        this.rocksOptions = rocksOptions;
        this.db = db;
        this.compactionTuner = new CompactionTuner(db, () -> host.freeBytes(stagingFolder));
        this.stagingFolder = stagingFolder;
        this.refCounted = new RefCounted(() -> {
            db.close();
            rocksOptions.close();
        });
    }

    public static RocksDatabase open(Path folder, StoreHost host) {
        RocksDB.loadLibrary();
        ManifestCheck.check(folder);
        Path stagingFolder = folder.resolve("staging");
        RocksOptions rocksOptions = new RocksOptions();
        try {
            Files.createDirectories(stagingFolder);
            Files.createDirectories(folder.resolve(CACHE_FOLDER));
            RocksDatabase database =
                    new RocksDatabase(rocksOptions, host.open(rocksOptions.options(), folder), stagingFolder, host);
            StagedFiles.discardAllIn(stagingFolder);
            return database;
        } catch (RocksDBException e) {
            rocksOptions.close();
            throw RocksFailures.of(e);
        } catch (IOException e) {
            throw RocksFailures.of(e);
        }
    }

    /** For reading only, once every block of every file has passed its checksum. Writes nothing to the folder. */
    public static RocksDatabase openVerified(Path folder, StoreHost host) {
        RocksDB.loadLibrary();
        ManifestCheck.check(folder);
        RocksOptions rocksOptions = new RocksOptions();
        RocksDB db = null;
        try {
            db = RocksDB.openReadOnly(rocksOptions.options().setCreateIfMissing(false), folder.toString());
            db.verifyChecksum();
            return new RocksDatabase(rocksOptions, db, folder.resolve("staging"), host);
        } catch (RocksDBException e) {
            if (db != null) {
                db.close();
            }
            rocksOptions.close();
            throw RocksFailures.of(e);
        }
    }

    /**
     * The label, if opening the store would delete tables that its list of files does not name. Those are what a crash
     * left of a flush or a compaction, unless the list has lost its end. A store with no label gives no bytes.
     */
    public static byte @Nullable [] labelBesideUnlistedTables(Path folder) {
        RocksDB.loadLibrary();
        ManifestCheck.cutTornTail(folder);
        long tables = FileTrees.children(folder).stream()
                .filter(file -> file.toString().endsWith(".sst"))
                .count();
        if (tables == 0) {
            return null;
        }
        try (RocksOptions rocksOptions = new RocksOptions();
                RocksDB db = RocksDB.openReadOnly(
                        rocksOptions.options().setMaxOpenFiles(FEW_OPEN_TABLES), folder.toString())) {
            return db.getLiveFilesMetaData().size() == tables
                    ? null
                    : Objects.requireNonNullElse(db.get(LABEL_KEY), new byte[0]);
        } catch (RocksDBException e) {
            throw RocksFailures.of(e);
        }
    }

    /** The rows as they are now. */
    public DiskView diskView() {
        refCounted.retain();
        return new DiskView(db, refCounted);
    }

    public StagedFiles stage() {
        refCounted.retain();
        return new StagedFiles(
                rocksOptions.options(),
                this::newFile,
                () -> host.random().nextLong(),
                stagingFolder.resolveSibling(CACHE_FOLDER),
                refCounted);
    }

    /** Lets compaction keep up with a flush that is to come. For one thread at a time. */
    public void prepareForFlush(boolean isBacklog) {
        compactionTuner.use(isBacklog ? CompactionTuner.Threshold.BACKLOG : CompactionTuner.Threshold.STEADY);
        compactionTuner.awaitRoom();
    }

    /** Says that the last ingest was a snapshot, whose files no flush is to wait for. For one thread at a time. */
    public void noteInstall() {
        compactionTuner.noteInstall();
    }

    /** Does the compaction that is due, and from now on may use every core for it. Not beside {@link #prepareForFlush}. */
    public void finishCompaction() {
        compactionTuner.finish();
    }

    /** Merges in the staged rows and replaces the label, durably and at one instant. For one thread at a time. */
    public void ingest(StagedFiles staging, byte[] label) {
        try (StagedFiles labelStaging = stage();
                IngestExternalFileOptions options = new IngestExternalFileOptions()) {
            // The label has a file to itself. Inside another, it would make that one overlap all that sorts between.
            labelStaging.write(out -> out.putValue(LABEL_KEY, label));
            List<String> files = Stream.concat(labelStaging.files(), staging.files())
                    .map(Path::toString)
                    .toList();
            db.ingestExternalFile(files, options.setMoveFiles(true).setWriteGlobalSeqno(false));
        } catch (RocksDBException e) {
            RuntimeException failure = RocksFailures.of(e);
            throw failure instanceof UncheckedIOException unknownOutcome
                    ? new StoreFailedException(unknownOutcome)
                    : failure;
        }
    }

    /** To rid the files of all that has been replaced or deleted in a range of keys by now. */
    public RangeCompaction planCompaction(KeyRange range) {
        return new RangeCompaction(db, range);
    }

    /** A range of keys that lies in many small files, if there is one. */
    public Optional<KeyRange> rangeInSmallFiles() {
        return SmallFiles.worthMerging(db);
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
            throw RocksFailures.of(e);
        }
    }

    /** The folder is released once every edition and staging is closed too. */
    @Override
    public void close() {
        refCounted.release();
    }

    private Path newFile() {
        host.beforeNewFile();
        return stagingFolder.resolve(stagedFiles.incrementAndGet() + ".sst");
    }
}
