package tideline.files.catalog;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tideline.base.Invariant;
import tideline.files.content.FileId;

/**
 * The files whose state is in memory: those in use, and those of which there is a disposable copy. Any other is looked up
 * on the disk when it is wanted. On the loop.
 */
final class LoadedFiles {
    private static final class Entry {
        @Nullable
        LocalCopy copy;

        /** Null once the disk has answered. */
        @Nullable
        List<Runnable> waiting;

        int pins;
    }

    private final FileLane lane;
    private final Consumer<LocalCopy> onFound;
    private final Map<FileId, Entry> entries = new HashMap<>();
    private Set<FileId> perhapsUnused = new HashSet<>();

    LoadedFiles(FileLane lane, Consumer<LocalCopy> onFound) {
        this.lane = lane;
        this.onFound = onFound;
    }

    void load(FileId id, Runnable then) {
        Entry entry = entries.get(id);
        if (entry == null) {
            find(id, then);
        } else if (entry.waiting != null) {
            entry.waiting.add(then);
        } else {
            then.run();
        }
    }

    Runnable pin(FileId id) {
        Entry entry = entryOf(id);
        entry.pins++;
        return () -> {
            entry.pins--;
            perhapsUnused.add(id);
        };
    }

    @Nullable
    LocalCopy get(FileId id) {
        return entryOf(id).copy;
    }

    @Nullable
    LocalCopy peek(FileId id) {
        return entries.get(id) instanceof Entry entry ? entry.copy : null;
    }

    void set(FileId id, @Nullable LocalCopy copy) {
        entryOf(id).copy = copy;
        perhapsUnused.add(id);
    }

    /** A later look at the disk queues behind any change that the lane has yet to make. */
    void forgetUnused() {
        if (perhapsUnused.isEmpty()) {
            return;
        }
        for (FileId id : perhapsUnused) {
            if (entries.get(id) instanceof Entry entry
                    && entry.pins == 0
                    && (entry.copy == null || !(entry.copy.kind.isDisposable() || entry.copy.isBeingUploaded()))) {
                entries.remove(id);
            }
        }
        perhapsUnused = new HashSet<>();
    }

    int size() {
        return entries.size();
    }

    private void find(FileId id, Runnable then) {
        var entry = new Entry();
        List<Runnable> waiting = new ArrayList<>(List.of(then));
        entry.waiting = waiting;
        entries.put(id, entry);
        lane.find(id, copy -> {
            entry.waiting = null;
            set(id, copy.orElse(null));
            if (entry.copy != null) {
                onFound.accept(entry.copy);
            }
            waiting.forEach(Runnable::run);
        });
    }

    private Entry entryOf(FileId id) {
        Entry entry = entries.get(id);
        Invariant.require(entry != null && entry.waiting == null, "the file %s is not loaded", id);
        return Objects.requireNonNull(entry);
    }
}
