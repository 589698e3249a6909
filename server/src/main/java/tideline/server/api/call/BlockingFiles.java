package tideline.server.api.call;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import tideline.files.FileService;
import tideline.files.FileStatus;
import tideline.files.catalog.FileCatalog;
import tideline.files.catalog.FileTally;
import tideline.files.catalog.LocalCopy;
import tideline.files.content.CopyKind;
import tideline.files.content.CopyName;
import tideline.files.content.FileDraft;
import tideline.files.content.FileFolder;
import tideline.files.content.FileId;
import tideline.files.link.FileReply;
import tideline.files.link.FileReply.Outcome;

/** The replica's files as a request's thread sees them. See {@link BlockingReplica}. */
public final class BlockingFiles {
    private static final long FIRST_PAUSE_NANOS = Duration.ofMillis(2).toNanos();
    private static final long LONGEST_PAUSE_NANOS = Duration.ofMillis(500).toNanos();

    public record Whereabouts(boolean isHere, boolean isOnDepot) {}

    private final BlockingReplica replica;
    private final FileService files;
    private final FileFolder folder;
    private final AtomicLong drafts = new AtomicLong();

    public BlockingFiles(BlockingReplica replica, FileService files, FileFolder folder) {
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
        if (isEmpty()) {
            return false;
        }
        try {
            return replica.ask(files.cache()::giveWay);
        } catch (IOException _) {
            return false;
        }
    }

    public FileDraft newDraft() {
        return new FileDraft(folder.top(), drafts.incrementAndGet());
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

    private boolean isOnPeer(FileId id) throws IOException {
        return replica.call(then -> files.checkOnPeer(id, then));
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

    /** A depot that does not answer in time counts as lacking the file. */
    public List<Whereabouts> locate(List<FileId> ids, Duration timeout) throws IOException {
        Map<FileId, Boolean> onKeeper = new ConcurrentHashMap<>();
        Set<FileId> distinct = Set.copyOf(ids);
        if (!ids.isEmpty()) {
            replica.awaitCondition(
                    then -> {
                        distinct.forEach(id -> files.checkOnKeeper(id, isHeld -> {
                            onKeeper.put(id, isHeld);
                            if (onKeeper.size() == distinct.size()) {
                                then.run();
                            }
                        }));
                        return () -> {};
                    },
                    timeout,
                    () -> false);
        }
        List<Whereabouts> found = new ArrayList<>();
        for (FileId id : ids) {
            found.add(new Whereabouts(isStored(id), onKeeper.getOrDefault(id, false)));
        }
        return found;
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
                    || result.outcome() == Outcome.GONE
                    || !pause(startNanos, deadlineNanos, givesUp)) {
                return result;
            }
        }
    }

    public FileReply readIfWhole(FileId id, int chunk) throws IOException {
        return replica.call(then -> files.fetcher().readIfWhole(id, chunk, then));
    }

    /** Asks no peer. */
    public FileReply readStored(FileId id, int chunk) throws IOException {
        return replica.call(then -> files.fetcher().readStored(id, chunk, then));
    }

    public boolean isEmpty() {
        FileTally tally = files.catalog().tally();
        return tally.isComplete() && tally.count() == 0;
    }

    /** Null while the disk refuses to list the folder. */
    public @Nullable List<Integer> groups() {
        FileTally tally = files.catalog().tally();
        return tally.knowsGroups() ? tally.groupsWith(CopyKind.values()) : null;
    }

    /** Leaves out those that have only partly arrived. Null if the disk refuses to list them. */
    public @Nullable List<CopyName> storedIn(int group) throws IOException {
        Optional<List<CopyName>> copies = replica.call(then -> files.catalog().list(group, then));
        return copies.map(all -> all.stream()
                        .filter(copy -> copy.kind() != CopyKind.PARTIAL)
                        .toList())
                .orElse(null);
    }

    public boolean isDelivered(CopyName copy) {
        return files.isDelivered(copy.kind());
    }

    /** Has the damaged copies repaired, and returns one that is still damaged at the deadline, if there is any. */
    public @Nullable FileId repairAll(long deadlineNanos, BooleanSupplier givesUp) throws IOException {
        FileTally tally = files.catalog().tally();
        for (int group : tally.count(CopyKind.DAMAGED) == 0 ? List.<Integer>of() : tally.groupsWith(CopyKind.DAMAGED)) {
            for (CopyName copy : Objects.requireNonNullElse(storedIn(group), List.<CopyName>of())) {
                if (copy.kind() == CopyKind.DAMAGED && !repair(copy.id(), deadlineNanos, givesUp)) {
                    return copy.id();
                }
            }
        }
        return null;
    }

    public boolean isStored(FileId id) throws IOException {
        FileCatalog catalog = files.catalog();
        return replica.call(then -> catalog.load(
                id, () -> then.accept(catalog.get(id) instanceof LocalCopy copy && copy.kind() != CopyKind.PARTIAL)));
    }

    private boolean repair(FileId id, long deadlineNanos, BooleanSupplier givesUp) throws IOException {
        long startNanos = System.nanoTime();
        while (replica.<Boolean>call(then -> files.repairIfDamaged(id, then))) {
            if (!pause(startNanos, deadlineNanos, givesUp)) {
                return false;
            }
        }
        return true;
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
