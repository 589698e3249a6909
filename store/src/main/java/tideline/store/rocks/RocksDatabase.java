package tideline.store.rocks;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tideline.base.disk.DiskFullException;
import tideline.base.disk.FileTrees;
import tideline.base.disk.SystemError;
import tideline.store.api.FileCheck;
import tideline.store.api.StoreDamagedException;
import tideline.store.api.StoreFailedException;
import tideline.store.rocks.CompactionTuner.Threshold;
import tideline.store.row.KeyRange;
import tideline.store.work.StoreHost;

/** Rows on disk, and a label that says which writes they add up to. The two change together or not at all. */
public final class RocksDatabase implements AutoCloseable {
    static final byte[] LABEL_KEY = {0};
    private static final Logger LOG = LoggerFactory.getLogger(RocksDatabase.class);
    private static final String CACHE_FOLDER = "incoming";

    private final StoreHost host;
    private final RocksOptions rocksOptions;
    private final Path folder;
    private final Path stagingFolder;
    private final AtomicLong stagedFiles = new AtomicLong();
    private final RefCounted refCounted;
    private final ManifestCopy manifestCopy;
    private final DamageReports reports = new DamageReports();
    private volatile Consumer<StoreFailedException> scratchListener = _ -> {};

    /** Null while the disk has had no room for the files that RocksDB makes when it opens. */
    private volatile @Nullable Writable writable;

    /** Serves reads until then, and afterwards those that began before. */
    private @Nullable ReadOnly readOnly;

    private record Writable(RocksDB db, CompactionTuner compactionTuner) {}

    private record ReadOnly(RocksDB db, RefCounted shares) {}

    private RocksDatabase(Path folder, StoreHost host) {
        this.host = host;
        this.rocksOptions = new RocksOptions();
        rocksOptions.errors().onDamage(reports::tell);
        this.folder = folder;
        this.stagingFolder = folder.resolve("staging");
        this.manifestCopy = new ManifestCopy(folder);
        rocksOptions.errors().afterCompactions(manifestCopy::update);
        this.refCounted = new RefCounted(() -> {
            if (writable instanceof Writable open) {
                open.db().close();
                manifestCopy.update();
            }
            rocksOptions.close();
        });
    }

    /** A store that exists opens on a full disk too. It then takes no rows until there is room. */
    public static RocksDatabase open(Path folder, StoreHost host) {
        RocksDB.loadLibrary();
        ManifestCheck.check(folder);
        RocksDatabase database = new RocksDatabase(folder, host);
        try {
            database.openSomehow();
            return database;
        } catch (RuntimeException failure) {
            database.close();
            throw failure;
        }
    }

    /** For reading only, once every block of every file has passed its checksum. Writes nothing to the folder. */
    public static RocksDatabase openVerified(Path folder, StoreHost host) {
        RocksDB.loadLibrary();
        ManifestCheck.check(folder);
        RocksDatabase database = new RocksDatabase(folder, host);
        try {
            database.openReadOnly().verifyChecksum();
            return database;
        } catch (RocksDBException e) {
            database.close();
            throw RocksFailures.of(e);
        }
    }

    /** The rows as they are now. Not beside {@link #ingest}. */
    public DiskView diskView() {
        if (readOnly instanceof ReadOnly(RocksDB db, RefCounted shares)) {
            shares.retain();
            return viewOf(db, shares);
        }
        refCounted.retain();
        return viewOf(requireWritable().db(), refCounted);
    }

    /** The listener is told of all damage that is met in the tables, on whichever thread meets it. It must not throw. */
    public void onDamage(Consumer<StoreDamagedException> listener) {
        reports.listen(listener);
    }

    /** See {@link tideline.store.api.Store#fileChecks}. */
    public List<FileCheck> tableChecks(Supplier<Map<String, Long>> liveTables) {
        return liveTables.get().entrySet().stream()
                .map(table -> new FileCheck(
                        Long.parseLong(table.getKey().replace(".sst", "")),
                        table.getValue(),
                        () -> check(table.getKey(), liveTables)))
                .sorted(Comparator.comparingLong(FileCheck::number))
                .toList();
    }

    public StagedFiles stage() {
        refCounted.retain();
        return new StagedFiles(
                rocksOptions.options(),
                () -> newFile(".sst"),
                () -> host.random().nextLong(),
                stagingFolder.resolveSibling(CACHE_FOLDER),
                refCounted);
    }

    /** The listener hears of each page of a {@link RunFile} that cannot be read, on the thread that wanted it. */
    public void onScratchFailure(Consumer<StoreFailedException> listener) {
        scratchListener = listener;
    }

    public RunFile newRunFile() {
        return new RunFile(newFile(".runs"), host.nanoTime(), refCounted, failure -> scratchListener.accept(failure));
    }

    public long freeBytes() {
        return host.freeBytes(folder);
    }

    /**
     * Lets compaction keep up with a flush that is to come. For one thread at a time.
     *
     * @return whether it has only now found room to open for writing, so that earlier views should be let go
     */
    public boolean prepareForFlush(boolean isBacklog) {
        if (writable instanceof Writable(var _, CompactionTuner tuner)) {
            tuner.use(isBacklog ? Threshold.BACKLOG : host.isBusy() ? Threshold.BUSY : Threshold.STEADY);
            tuner.awaitRoom();
            return false;
        }
        try {
            // Even with nothing to flush, since only a compaction may be able to make more room.
            openWritable();
            return true;
        } catch (DiskFullException _) {
            // Each try sets RocksDB's own log aside, and only one that succeeds clears those away.
            FileTrees.children(folder).stream()
                    .filter(file -> file.getFileName().toString().startsWith("LOG.old."))
                    .forEach(FileTrees::delete);
            return false;
        }
    }

    /** Merges the newest files early, if readers have lost enough time to them. Not beside {@link #prepareForFlush}. */
    public void compactIfPaidBy(ReadOverhead readers) {
        if (writable instanceof Writable(var _, CompactionTuner tuner)) {
            tuner.hurryIfPaidBy(readers);
        }
    }

    /** Says that the last ingest was a snapshot, whose files no flush is to wait for. For one thread at a time. */
    public void noteInstall() {
        requireWritable().compactionTuner().noteInstall();
    }

    /** Does the compaction that is due, and from now on may use every core for it. Not beside {@link #prepareForFlush}. */
    public void finishCompaction() {
        requireWritable().compactionTuner().finish();
    }

    /** Merges in the staged rows and replaces the label, durably and at one instant. For one thread at a time. */
    public void ingest(StagedFiles staging, byte[] label) {
        try {
            ingest(staging, label, 1);
        } catch (StoreDamagedException damage) {
            // RocksDB reads older tables to find how deep a file may go, unless it follows one that went to the top
            // level.
            // Files that overlap go in one after another, each above the last.
            try {
                ingest(staging, label, 2);
            } catch (StoreDamagedException _) {
                ingest(staging, label, rocksOptions.options().numLevels() + 1);
            }
            // Only now is it known not to lie in the staged files.
            reports.tell(damage);
        }
    }

    private void ingest(StagedFiles staging, byte[] label, int labelCopies) {
        try (StagedFiles labelStaging = stage();
                IngestExternalFileOptions options = new IngestExternalFileOptions()) {
            // The label has a file to itself. Inside another, it would make that one overlap all that sorts between.
            for (int copy = 0; copy < labelCopies; copy++) {
                labelStaging.write(out -> out.putValue(LABEL_KEY, label));
            }
            List<String> files = Stream.concat(labelStaging.files(), staging.files())
                    .map(Path::toString)
                    .toList();
            requireWritable()
                    .db()
                    .ingestExternalFile(files, options.setMoveFiles(true).setWriteGlobalSeqno(false));
            manifestCopy.update();
        } catch (RocksDBException e) {
            RuntimeException failure = RocksFailures.of(e);
            boolean isInDoubt = failure instanceof UncheckedIOException && !SystemError.NO_DESCRIPTORS.isBehind(e);
            throw isInDoubt || rocksOptions.errors().hasStopped() ? new StoreFailedException(failure) : failure;
        }
    }

    /** See {@link RangeDrop}. It waits for a compaction that is running. Not beside another {@link #ingest}. */
    public void drop(List<KeyRange> ranges, Runnable ingestMarkers) {
        if (ranges.isEmpty()) {
            ingestMarkers.run();
            return;
        }
        try {
            RangeDrop.run(requireWritable().db(), ranges, ingestMarkers);
            manifestCopy.update();
        } catch (RocksDBException e) {
            throw RocksFailures.of(e);
        }
    }

    /** To rid the files of all that has been replaced or deleted in a range of keys by now. */
    public RangeCompaction planCompaction(KeyRange range) {
        return new RangeCompaction(requireWritable().db(), range);
    }

    /** A range of keys that lies in many small files, if there is one. */
    public Optional<KeyRange> rangeInSmallFiles() {
        return Optional.ofNullable(writable)
                .flatMap(open -> SmallFiles.worthMerging(
                        open.db(), open.compactionTuner().fileBytes()));
    }

    /**
     * RocksDB deletes a compaction's inputs as it ends, unless a point read or an ingest still pins them. Then they stay
     * until the next compaction, which on a quiet replica never comes. Allowing deletions again makes it look.
     */
    public void deleteObsoleteFiles() {
        try {
            if (writable instanceof Writable(RocksDB db, var _)) {
                db.disableFileDeletions();
                db.enableFileDeletions();
            }
        } catch (RocksDBException e) {
            throw RocksFailures.of(e);
        }
    }

    /** The folder is released once every edition and staging is closed too. */
    @Override
    public void close() {
        retireReadOnly();
        refCounted.release();
    }

    private void check(String table, Supplier<Map<String, Long>> liveTables) {
        Path file = folder.resolve(table);
        RuntimeException failure = SuspectTables.damageIn(file);
        // A refusal may pass, but writing the same bytes again does no harm, and makes a disk replace a bad sector.
        if (failure instanceof StoreDamagedException && restoreEndOf(table)) {
            LOG.warn("the end of {} was damaged, and is restored from its copy; check the disk", table);
            failure = SuspectTables.damageIn(file);
        }
        if (failure == null && Files.notExists(file)) {
            failure = new StoreDamagedException("the store has lost " + table).in(table);
        }
        // If it has been compacted meanwhile, its rows are in newer tables.
        if (failure != null && liveTables.get().containsKey(table)) {
            throw reports.note(failure);
        }
    }

    private boolean restoreEndOf(String table) {
        try (var options = new RocksOptions()) {
            return new TableEnds(folder).restore(table, options);
        }
    }

    private DiskView viewOf(RocksDB db, RefCounted share) {
        return new DiskView(db, rocksOptions.options(), share, reports);
    }

    private void openSomehow() {
        try {
            if (Files.isDirectory(stagingFolder)) {
                StagedFiles.discardAllIn(stagingFolder);
            }
            openWritable();
        } catch (DiskFullException full) {
            if (Files.notExists(folder.resolve("CURRENT"))) {
                throw full;
            }
            try {
                openReadOnly();
            } catch (RocksDBException e) {
                throw RocksFailures.of(e);
            }
        }
    }

    private void openWritable() {
        try {
            Files.createDirectories(stagingFolder);
            Files.createDirectories(folder.resolve(CACHE_FOLDER));
            RocksDB db = host.open(rocksOptions.options(), folder);
            if (readOnly != null) {
                // Its readers may yet open any table that it knows of.
                db.disableFileDeletions();
            }
            var pause = new CompactionPause(db, rocksOptions.errors(), host::nanoTime);
            writable = new Writable(db, new CompactionTuner(db, () -> host.freeBytes(stagingFolder), pause));
            manifestCopy.update();
            retireReadOnly();
        } catch (RocksDBException e) {
            throw RocksFailures.of(e);
        } catch (IOException e) {
            throw RocksFailures.of(e);
        }
    }

    private RocksDB openReadOnly() throws RocksDBException {
        RocksDB db = RocksDB.openReadOnly(rocksOptions.options().setCreateIfMissing(false), folder.toString());
        refCounted.retain();
        readOnly = new ReadOnly(db, new RefCounted(() -> {
            db.close();
            allowDeletions();
            refCounted.release();
        }));
        return db;
    }

    private void retireReadOnly() {
        if (readOnly instanceof ReadOnly(var _, RefCounted shares)) {
            readOnly = null;
            shares.release();
        }
    }

    private void allowDeletions() {
        try {
            if (writable instanceof Writable open) {
                open.db().enableFileDeletions();
            }
        } catch (RocksDBException e) {
            throw RocksFailures.of(e);
        }
    }

    private Writable requireWritable() {
        if (writable instanceof Writable open) {
            return open;
        }
        throw new DiskFullException("no room to open the store for writing");
    }

    private Path newFile(String suffix) {
        host.beforeNewFile();
        return stagingFolder.resolve(stagedFiles.incrementAndGet() + suffix);
    }
}
