package tideline.server.api.call;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import tideline.base.disk.Disk;
import tideline.files.FileService;
import tideline.files.FileStatus;
import tideline.files.catalog.LocalCopy;
import tideline.files.content.CopyKind;
import tideline.files.content.FileDraft;
import tideline.files.content.FileId;
import tideline.files.link.FileReply;
import tideline.files.link.FileReply.Outcome;

/** The replica's files as a request's thread sees them. See {@link BlockingReplica}. */
public final class BlockingFiles {
    private static final long FIRST_PAUSE_NANOS = Duration.ofMillis(2).toNanos();
    private static final long LONGEST_PAUSE_NANOS = Duration.ofMillis(500).toNanos();

    private static final long SURVEY_NANOS = Duration.ofMinutes(1).toNanos();

    private final BlockingReplica replica;
    private final FileService files;
    private final Disk folder;
    private final AtomicLong drafts = new AtomicLong();

    public BlockingFiles(BlockingReplica replica, FileService files, Disk folder) {
        this.replica = replica;
        this.files = files;
        this.folder = folder;
    }

    public FileStatus status() throws IOException {
        return replica.ask(files::status);
    }

    /** See {@link tideline.files.catalog.FileCache#makeRoom}. */
    public boolean makeRoom(long bytes) throws IOException {
        return replica.call(then -> files.cache().makeRoom(bytes, then));
    }

    /** See {@link tideline.base.budget.DiskBudget.Holder#giveWay}. */
    public boolean giveWay() {
        try {
            return replica.ask(files.cache()::giveWay);
        } catch (IOException _) {
            return false;
        }
    }

    public FileDraft newDraft() {
        return new FileDraft(folder, drafts.incrementAndGet());
    }

    /** See {@link tideline.files.catalog.FileCatalog#install}. */
    public boolean install(FileDraft draft, FileId id) throws IOException {
        return replica.call(then -> files.catalog().install(draft.name(), id, then));
    }

    public void endUpload(FileId id, boolean mayBeSaved) throws IOException {
        replica.<Boolean>call(then -> {
            files.catalog().endUpload(id, mayBeSaved);
            then.accept(true);
        });
    }

    public boolean isOnPeer(FileId id) throws IOException {
        return replica.ask(() -> files.isOnPeer(id));
    }

    public boolean awaitOnPeer(FileId id, long deadlineNanos, BooleanSupplier givesUp) throws IOException {
        long startNanos = System.nanoTime();
        while (!isOnPeer(id)) {
            if (!pause(startNanos, deadlineNanos, givesUp)) {
                return false;
            }
        }
        return true;
    }

    /**
     * As {@link tideline.files.fetch.FileFetcher#read}, and it tries again until the deadline. A chunk that is on this disk is
     * read however long that takes.
     */
    public FileReply read(
            FileId id, int chunk, int lastChunk, @Nullable String writer, long deadlineNanos, BooleanSupplier givesUp)
            throws IOException {
        long startNanos = System.nanoTime();
        while (true) {
            var reply = new CompletableFuture<FileReply>();
            replica.awaitCondition(
                    then -> {
                        files.fetcher().read(id, chunk, lastChunk, writer, answer -> {
                            reply.complete(answer);
                            then.run();
                        });
                        return () -> {};
                    },
                    Duration.ofNanos(deadlineNanos - System.nanoTime()),
                    givesUp);
            FileReply result = reply.isDone() ? reply.join() : readStored(id, chunk);
            if (result.outcome() == Outcome.HELD
                    || result.outcome() == Outcome.RECLAIMED
                    || !pause(startNanos, deadlineNanos, givesUp)) {
                return result;
            }
        }
    }

    /** Asks no peer. If the copy has just been found damaged, this waits to learn which of its chunks are sound. */
    public FileReply readOnceSurveyed(FileId id, int chunk) throws IOException {
        long startNanos = System.nanoTime();
        FileReply reply = readStored(id, chunk);
        while (reply.outcome() == Outcome.BUSY && pause(startNanos, startNanos + SURVEY_NANOS, () -> false)) {
            reply = readStored(id, chunk);
        }
        return reply;
    }

    private FileReply readStored(FileId id, int chunk) throws IOException {
        return replica.call(then -> files.fetcher().readStored(id, chunk, then));
    }

    /** Leaves out those that have only partly arrived. */
    public List<FileId> stored() throws IOException {
        return replica.ask(() -> files.catalog().all().stream()
                .filter(BlockingFiles::hasArrived)
                .map(LocalCopy::id)
                .toList());
    }

    public boolean isStored(FileId id) throws IOException {
        return replica.ask(() -> files.catalog().get(id) instanceof LocalCopy copy && hasArrived(copy));
    }

    private static boolean hasArrived(LocalCopy copy) {
        return copy.kind() != CopyKind.PARTIAL;
    }

    /** For a tenth of the time so far. Returns false if the wait is over. */
    private boolean pause(long startNanos, long deadlineNanos, BooleanSupplier givesUp) {
        long nowNanos = System.nanoTime();
        if (deadlineNanos - nowNanos <= 0 || replica.isStopping() || givesUp.getAsBoolean()) {
            return false;
        }
        LockSupport.parkNanos(Math.min(
                deadlineNanos - nowNanos,
                Math.clamp((nowNanos - startNanos) / 10, FIRST_PAUSE_NANOS, LONGEST_PAUSE_NANOS)));
        return true;
    }
}
