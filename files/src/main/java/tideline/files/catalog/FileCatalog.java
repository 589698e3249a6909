package tideline.files.catalog;

import static tideline.files.content.CopyKind.DAMAGED;
import static tideline.files.content.CopyKind.PARTIAL;
import static tideline.files.content.CopyKind.UNSENT;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tideline.base.disk.Disk;
import tideline.files.content.CopyKind;
import tideline.files.content.CopyName;
import tideline.files.content.FileDraft;
import tideline.files.content.FileId;
import tideline.sync.host.Environment;

/**
 * The copies that this replica holds, and every change to them. A copy counts as whole only once it is durable, and stops
 * counting before it is deleted. On the loop.
 */
public final class FileCatalog {
    private static final int SURVEY_STEP_CHUNKS = 16;

    private final Environment env;
    private final FileLane lane;
    private final NavigableMap<FileId, LocalCopy> copies = new TreeMap<>();
    private final long[] counts = new long[CopyKind.values().length];
    private final long[] bytes = new long[CopyKind.values().length];
    private final List<Consumer<LocalCopy>> watchers = new ArrayList<>();

    /** Blocks while it lists the folder, and deletes what a crash has left there. */
    public FileCatalog(Environment env, Disk disk, long keepFreeBytes) {
        this.env = env;
        lane = new FileLane(env, disk, keepFreeBytes);
        disk.list().stream().filter(name -> name.endsWith(FileDraft.SUFFIX)).forEach(disk::delete);
        List<CopyName> names = new ArrayList<>(CopyName.allOn(disk));
        names.sort(Comparator.comparing(CopyName::kind));
        for (CopyName name : names) {
            if (copies.containsKey(name.id())) {
                disk.delete(name.toString());
            } else {
                add(name.id(), name.kind());
            }
        }
        if (!names.isEmpty()) {
            // A process that was killed may have renamed a file, and not have made that durable.
            disk.syncFolder();
        }
    }

    /** The watcher is shown every copy now, and again whenever its kind changes or it is added or deleted. */
    public void watch(Consumer<LocalCopy> watcher) {
        watchers.add(watcher);
        copies.values().forEach(watcher);
    }

    public @Nullable LocalCopy get(FileId id) {
        return copies.get(id);
    }

    /** False once it has been deleted. */
    public boolean holds(LocalCopy copy) {
        return copy.equals(copies.get(copy.id()));
    }

    /** In order of id. */
    public Collection<LocalCopy> all() {
        return copies.values();
    }

    /** Null after the last. */
    public @Nullable LocalCopy after(FileId id) {
        return copies.higherEntry(id) instanceof Map.Entry<FileId, LocalCopy> next ? next.getValue() : null;
    }

    public long count(CopyKind kind) {
        return counts[kind.ordinal()];
    }

    /** A partial copy counts at its full size. */
    public long bytes(CopyKind kind) {
        return bytes[kind.ordinal()];
    }

    /** Begins a partial copy, unless there is a copy already. */
    public LocalCopy begin(FileId id) {
        if (get(id) instanceof LocalCopy copy) {
            return copy;
        }
        LocalCopy copy = add(id, PARTIAL);
        copy.sound = new BitSet();
        return copy;
    }

    /** Gives nothing if the chunk proves bad, and the copy is then no longer whole. */
    public void read(LocalCopy copy, int chunk, Consumer<Optional<byte[]>> then) {
        lane.read(copy, chunk, found -> {
            if (found.isEmpty()) {
                doubt(copy);
            }
            then.accept(found);
        });
    }

    /** Has the copy surveyed before it is used again. A train's cached copy is simply deleted. */
    public void doubt(LocalCopy copy) {
        if (copy.kind.isDisposable()) {
            delete(copy);
        } else {
            relabel(copy, DAMAGED);
        }
    }

    /** Finds out which chunks of a copy are sound, a few at a time. */
    public void survey(LocalCopy copy, Runnable then) {
        survey(copy, 0, new BitSet(), then);
    }

    /** Adds a chunk, which the caller has checked, to a copy that is not whole. */
    public void store(LocalCopy copy, int chunk, byte[] contents, Consumer<Boolean> then) {
        if (!mayChange(copy) || copy.kind.isWhole()) {
            then.accept(copy.kind.isWhole());
            return;
        }
        lane.write(copy, chunk, contents, isWritten -> {
            if (!isWritten) {
                forgetChunks(copy);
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
            lane.rename(copy, kind);
            setKind(copy, kind);
        }
    }

    public void delete(LocalCopy copy) {
        if (mayChange(copy)) {
            lane.delete(copy);
            copies.remove(copy.id());
            tally(copy, -1);
            announce(copy);
        }
    }

    /**
     * Makes a finished upload this replica's copy, which also mends any that it had. If that succeeds, the caller must
     * make its write, and then call {@link #endUpload}.
     */
    public void install(String draft, FileId id, Consumer<Boolean> then) {
        LocalCopy copy = begin(id);
        copy.uploads++;
        lane.install(draft, copy, isDurable -> {
            if (isDurable) {
                if (copy.kindWithoutUploads == null) {
                    copy.kindWithoutUploads = copy.kind == DAMAGED ? UNSENT : copy.kind;
                }
                setKind(copy, UNSENT);
            } else {
                endUpload(id, false);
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

    FileLane lane() {
        return lane;
    }

    private void survey(LocalCopy copy, int first, BitSet sound, Runnable then) {
        int last = Math.min(copy.id().lastChunk(), first + SURVEY_STEP_CHUNKS);
        lane.check(copy, first, last, found -> {
            sound.or(found);
            // The other chunks can be judged only by a sound list.
            if (last < copy.id().lastChunk() && sound.get(FileId.HASH_LIST)) {
                survey(copy, last + 1, sound, then);
            } else {
                copy.sound = sound.get(FileId.HASH_LIST) ? sound : new BitSet();
                then.run();
            }
        });
    }

    /** After a failed sync, a chunk may read as sound and yet not be on the disk. */
    private void forgetChunks(LocalCopy copy) {
        copy.sound = new BitSet();
        if (copy.kind.isDisposable()) {
            delete(copy);
        }
    }

    private boolean mayChange(LocalCopy copy) {
        return holds(copy) && !copy.isBeingUploaded();
    }

    private LocalCopy add(FileId id, CopyKind kind) {
        var copy = new LocalCopy(id, kind, env.nowMillis());
        copies.put(id, copy);
        tally(copy, 1);
        announce(copy);
        return copy;
    }

    private void setKind(LocalCopy copy, CopyKind kind) {
        tally(copy, -1);
        copy.kind = kind;
        copy.sound = null;
        tally(copy, 1);
        announce(copy);
    }

    private void tally(LocalCopy copy, int sign) {
        counts[copy.kind.ordinal()] += sign;
        bytes[copy.kind.ordinal()] += sign * copy.id().sizeBytes();
    }

    private void announce(LocalCopy copy) {
        watchers.forEach(watcher -> watcher.accept(copy));
    }
}
