package tideline.files.catalog;

import static tideline.files.content.CopyKind.DAMAGED;
import static tideline.files.content.CopyKind.PARTIAL;
import static tideline.files.content.CopyKind.UNSENT;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tideline.files.content.CopyKind;
import tideline.files.content.CopyName;
import tideline.files.content.FileFolder;
import tideline.files.content.FileId;
import tideline.files.host.FileEnvironment;

/**
 * The copies that this replica holds, and every change to them. A copy counts as whole only once it is durable, and stops
 * counting before it is deleted. The names on the disk are the only index, so a file must be {@linkplain #load loaded}
 * before anything is asked about it. On the loop.
 */
public final class FileCatalog {
    /** A chunk counts as bad once the disk has refused it for so long. */
    private static final long REFUSAL_MILLIS = 3_000;

    private static final long FIRST_REREAD_MILLIS = 25;

    /** A start counts so many copies before the replica answers, and any others afterwards. */
    private static final int COUNTED_AT_START = 200_000;

    private static final long RETRY_MILLIS = 1_000;
    private static final long RECOUNT_MILLIS = 60_000;

    private final FileEnvironment env;
    private final FileLane lane;
    private final LoadedFiles loaded;
    private final List<Consumer<LocalCopy>> watchers = new ArrayList<>();
    private final List<FileId> disposableToLoad = new ArrayList<>();
    private boolean isCounting;
    private long countMillis;

    /**
     * Blocks while it lists the folder, and deletes what a crash has left there.
     *
     * @param keepFreeBytes the room on the disk that files leave for records
     */
    public FileCatalog(FileEnvironment env, FileFolder folder, long keepFreeBytes) {
        this.env = env;
        lane = new FileLane(env, folder, keepFreeBytes);
        loaded = new LoadedFiles(lane, this::onFound);
        countMillis = env.nowMillis();
        FileTally tally = lane.tally();
        try {
            lane.listGroupsNow();
            lane.deleteDraftsNow();
            while (!tally.isComplete() && tally.count() < COUNTED_AT_START) {
                noteCounted(lane.listNow(tally.nextUncounted(0)));
            }
        } catch (UncheckedIOException _) {
            // Records must go on. The count is tried again, and its failure is then reported.
        }
    }

    /** The watcher is shown a copy when it is added or deleted, or its kind changes. A disposable one is added at each start. */
    public void watch(Consumer<LocalCopy> watcher) {
        watchers.add(watcher);
    }

    public FileTally tally() {
        return lane.tally();
    }

    public void onTimer() {
        loaded.forgetUnused();
        disposableToLoad.forEach(id -> load(id, () -> {}));
        disposableToLoad.clear();
        if (!isCounting && env.nowMillis() >= countMillis && !tally().isComplete()) {
            countMillis = env.nowMillis() + RECOUNT_MILLIS;
            count();
        }
    }

    /** The file stays loaded while {@code then} runs, which may be at once. */
    public void load(FileId id, Runnable then) {
        loaded.load(id, then);
    }

    /** Keeps a file loaded, and returns the way to let it go. */
    public Runnable pin(FileId id) {
        return loaded.pin(id);
    }

    /** For a file that is loaded. */
    public @Nullable LocalCopy get(FileId id) {
        return loaded.get(id);
    }

    /** Null also for a file that is not loaded. Disposable copies always are. */
    public @Nullable LocalCopy peek(FileId id) {
        return loaded.peek(id);
    }

    /** False once it has been deleted, or is no longer loaded. */
    public boolean holds(LocalCopy copy) {
        return copy.equals(peek(copy.id()));
    }

    public int loadedFiles() {
        return loaded.size();
    }

    /** Gives the copies in order of id, or nothing if the disk fails. */
    public void list(int group, Consumer<Optional<List<CopyName>>> then) {
        boolean isFirst = !tally().isCounted(group);
        lane.list(group, names -> {
            names.filter(_ -> isFirst).ifPresent(this::noteCounted);
            then.accept(names);
        });
    }

    /** Begins a partial copy, unless there is a copy already. */
    public LocalCopy begin(FileId id) {
        if (get(id) instanceof LocalCopy copy) {
            return copy;
        }
        var copy = new LocalCopy(id, PARTIAL, env.nowMillis());
        copy.kindOnDisk = null;
        copy.sound = new BitSet();
        loaded.set(id, copy);
        announce(copy);
        return copy;
    }

    /** Gives nothing if the chunk proves bad, and the copy is then no longer whole. It waits for a refusal to pass. */
    public void read(LocalCopy copy, int chunk, Consumer<Optional<byte[]>> then) {
        Runnable unpin = pin(copy.id());
        boolean wasThoughtSound = copy.has(chunk);
        readUntil(env.nowMillis() + (wasThoughtSound ? REFUSAL_MILLIS : 0), FIRST_REREAD_MILLIS, copy, chunk, found -> {
            if (found.isEmpty() && wasThoughtSound) {
                // It is surveyed before it is used again, and keeps its other chunks.
                relabel(copy, copy.kind.isDisposable() ? PARTIAL : DAMAGED);
            }
            unpin.run();
            then.accept(found);
        });
    }

    /** Finds out which chunks of a copy are sound, and makes its list of hashes again if only that is bad. */
    public void survey(LocalCopy copy, Runnable then) {
        new CopySurvey(env, this, copy, then).start();
    }

    /** Has the copy surveyed again if the disk refused a part of it, and may have recovered by now. */
    public void expireSurvey(LocalCopy copy) {
        if (copy.resurveyMillis instanceof Long dueMillis && env.nowMillis() >= dueMillis) {
            copy.forgetSurvey();
        }
    }

    /** Adds a chunk, which the caller has checked, to a copy that is not whole. */
    public void store(LocalCopy copy, int chunk, byte[] contents, Consumer<Boolean> then) {
        if (!mayChange(copy) || copy.kind.isWhole()) {
            then.accept(copy.kind.isWhole());
            return;
        }
        copy.hasUnsyncedChunks = true;
        lane.write(copy, chunk, contents, isWritten -> {
            if (!isWritten) {
                forgetChunks(copy);
            } else if (chunk == FileId.HASH_LIST && copy.awaitsHashList) {
                copy.forgetSurvey();
            } else if (copy.sound != null) {
                copy.sound.set(chunk);
            }
            then.accept(isWritten);
        });
    }

    /** For a copy that has all of its chunks. */
    public void complete(LocalCopy copy, CopyKind kind, Consumer<Boolean> then) {
        lane.complete(copy, kind, isDurable -> {
            boolean isWhole = isDurable
                    && holds(copy)
                    && copy.firstMissingChunk() > copy.id().lastChunk();
            if (isWhole) {
                copy.hasUnsyncedChunks = false;
                setKind(copy, kind);
            } else {
                forgetChunks(copy);
            }
            then.accept(isWhole);
        });
    }

    /** Ignored while the same bytes are being uploaded, as is a deletion. */
    public void relabel(LocalCopy copy, CopyKind kind) {
        if (mayChange(copy)) {
            CopyKind before = copy.kind;
            lane.rename(copy, kind, isRenamed -> {
                if (!isRenamed && kind == CopyKind.CACHED) {
                    // The disk still says that it is unsent, so that work must be done again.
                    env.loop().schedule(RETRY_MILLIS, () -> relabel(copy, before));
                }
            });
            setKind(copy, kind);
        }
    }

    public void delete(LocalCopy copy) {
        if (mayChange(copy)) {
            lane.delete(copy);
            loaded.set(copy.id(), null);
            announce(copy);
        }
    }

    /**
     * Makes a finished upload this replica's copy, which also repairs any that it had. If that succeeds, the caller must
     * make its write, and then call {@link #endUpload}.
     */
    public void install(String draft, FileId id, Consumer<Boolean> then) {
        load(id, () -> install(draft, begin(id), then));
    }

    private void install(String draft, LocalCopy copy, Consumer<Boolean> then) {
        copy.uploads++;
        lane.install(draft, copy, isDurable -> {
            if (isDurable) {
                if (copy.kindWithoutUploads == null) {
                    copy.kindWithoutUploads = copy.kind == DAMAGED ? UNSENT : copy.kind;
                }
                setKind(copy, UNSENT);
            } else {
                endUpload(copy.id(), false);
            }
            then.accept(isDurable);
        });
    }

    /** @param mayBeSaved false only if the write is known to have been refused */
    public void endUpload(FileId id, boolean mayBeSaved) {
        LocalCopy copy = begin(id);
        CopyKind kind = mayBeSaved ? UNSENT : Objects.requireNonNullElse(copy.kindWithoutUploads, copy.kind);
        copy.kindWithoutUploads = --copy.uploads > 0 && copy.kind == UNSENT ? kind : null;
        if (copy.isBeingUploaded()) {
            announce(copy);
        } else if (kind == PARTIAL) {
            delete(copy);
        } else {
            relabel(copy, kind);
        }
    }

    void later(Runnable task) {
        env.loop().schedule(0, task);
    }

    FileLane lane() {
        return lane;
    }

    private void count() {
        if (tally().knowsGroups()) {
            countFrom(0);
        } else {
            isCounting = true;
            lane.listGroups(_ -> countFrom(0));
        }
    }

    private void countFrom(int first) {
        int group = tally().nextUncounted(first);
        isCounting = group >= 0;
        if (isCounting) {
            list(group, _ -> countFrom(group + 1));
        }
    }

    private void noteCounted(List<CopyName> names) {
        names.stream().filter(name -> name.kind().isDisposable()).forEach(name -> disposableToLoad.add(name.id()));
    }

    private void onFound(LocalCopy copy) {
        if (copy.kind.isDisposable()) {
            announce(copy);
        }
    }

    private void readUntil(
            long untilMillis, long pauseMillis, LocalCopy copy, int chunk, Consumer<Optional<byte[]>> then) {
        lane.inspect(copy, (reader, name) -> Optional.ofNullable(reader.read(name, chunk)), answer -> {
            if (answer.isEmpty() && env.nowMillis() < untilMillis) {
                env.loop().schedule(pauseMillis, () -> readUntil(untilMillis, 2 * pauseMillis, copy, chunk, then));
            } else {
                then.accept(answer.orElse(Optional.empty()));
            }
        });
    }

    /** After a failed sync, a chunk that was written may read as sound and yet not be on the disk. */
    private void forgetChunks(LocalCopy copy) {
        copy.forgetSurvey();
        copy.sound = new BitSet();
        if (!copy.hasUnsyncedChunks) {
            copy.resurveyMillis = env.nowMillis() + RETRY_MILLIS;
        }
        if (copy.kind.isDisposable()) {
            delete(copy);
        }
    }

    boolean mayChange(LocalCopy copy) {
        return holds(copy) && !copy.isBeingUploaded();
    }

    private void setKind(LocalCopy copy, CopyKind kind) {
        copy.kind = kind;
        copy.forgetSurvey();
        loaded.set(copy.id(), copy);
        announce(copy);
    }

    private void announce(LocalCopy copy) {
        watchers.forEach(watcher -> watcher.accept(copy));
    }
}
