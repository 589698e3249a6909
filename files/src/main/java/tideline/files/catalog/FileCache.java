package tideline.files.catalog;

import static tideline.files.content.CopyKind.PARTIAL;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.Consumer;
import tideline.base.budget.HeapShare;
import tideline.files.host.FileEnvironment;

/** Decides whether there is room for another file, and deletes disposable copies, the least recently used first. On the loop. */
public final class FileCache {
    /** Each is in memory, and takes about 320 bytes there. */
    private static final long MOST_FILES = HeapShare.FILES.bytes() * 2 / 5 / 320;

    private static final long GIVE_WAY_BYTES = 256 << 20;

    /** How long a depot waits for the rest of a file. */
    private static final long PARTIAL_MILLIS = Duration.ofDays(1).toMillis();

    /** Two transfers that took each other's room would never end. */
    private static final long IN_USE_MILLIS = 10_000;

    private final FileEnvironment env;
    private final FileCatalog catalog;
    private final long limitBytes;
    private final SequencedSet<LocalCopy> disposable = new LinkedHashSet<>();
    private long sizeBytes;

    public FileCache(FileEnvironment env, FileCatalog catalog) {
        this.env = env;
        this.catalog = catalog;
        limitBytes = env.settings().cacheBytes();
        catalog.watch(copy -> {
            sizeBytes -= disposable.remove(copy) ? copy.id().sizeBytes() : 0;
            if (catalog.holds(copy) && copy.kind.isDisposable()) {
                disposable.add(copy);
                sizeBytes += copy.id().sizeBytes();
            }
        });
    }

    public List<LocalCopy> copies() {
        return List.copyOf(disposable);
    }

    public int count() {
        return disposable.size();
    }

    /** A partial copy counts at its full size. */
    public long sizeBytes() {
        return sizeBytes;
    }

    private long unusedBytes() {
        return limitBytes - sizeBytes();
    }

    /** A depot caches nothing, since its peers are near. */
    public boolean accepts(long fileBytes) {
        return !env.isDepot() && fileBytes <= limitBytes;
    }

    /** Whether so many files, of so many bytes in all, could be cached together. */
    public boolean couldHold(int files, long bytes) {
        return files <= MOST_FILES && accepts(bytes);
    }

    public void noteUse(LocalCopy copy) {
        copy.usedMillis = env.nowMillis();
        if (disposable.contains(copy)) {
            disposable.addLast(copy);
        }
    }

    /** Says whether the disk can take so many bytes of another file. It evicts only if that will make enough room. */
    public void makeRoom(long wantedBytes, Consumer<Boolean> then) {
        catalog.lane().measureSpareBytes(spareBytes -> {
            long lackingBytes = Math.max(wantedBytes - spareBytes, 0);
            List<LocalCopy> victims = oldest(lackingBytes, true);
            if (lackingBytes > 0
                    && victims.stream().mapToLong(FileCache::weightOf).sum() >= lackingBytes) {
                victims.forEach(catalog::delete);
                makeRoom(wantedBytes, then);
            } else {
                then.accept(lackingBytes == 0);
            }
        });
    }

    /** For a write that has found the disk full. Returns whether there was anything to delete. */
    public boolean giveWay() {
        List<LocalCopy> victims = oldest(GIVE_WAY_BYTES, false);
        victims.forEach(catalog::delete);
        return !victims.isEmpty();
    }

    public void trim() {
        if (disposable.isEmpty()) {
            return;
        }
        disposable.stream()
                .limit(Math.max(0, disposable.size() - MOST_FILES))
                .toList()
                .forEach(catalog::delete);
        if (!env.isDepot()) {
            oldest(-unusedBytes(), false).forEach(catalog::delete);
        } else if (!disposable.isEmpty() && env.nowMillis() - disposable.getFirst().usedMillis > PARTIAL_MILLIS) {
            catalog.delete(disposable.getFirst());
        }
    }

    /** Enough to free so many bytes, or else all. */
    private List<LocalCopy> oldest(long wantedBytes, boolean sparesTransfers) {
        List<LocalCopy> victims = new ArrayList<>();
        long freedBytes = 0;
        for (var each = disposable.iterator(); each.hasNext() && freedBytes < wantedBytes; ) {
            LocalCopy copy = each.next();
            boolean isArriving = copy.kind == PARTIAL && env.nowMillis() - copy.usedMillis < IN_USE_MILLIS;
            if (!copy.isBeingUploaded() && !(sparesTransfers && isArriving && env.isDepot())) {
                victims.add(copy);
                freedBytes += weightOf(copy);
            }
        }
        return victims;
    }

    private static long weightOf(LocalCopy copy) {
        return Math.max(1, copy.id().sizeBytes());
    }
}
