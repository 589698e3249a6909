package tideline.files.catalog;

import static tideline.files.content.CopyKind.CACHED;
import static tideline.files.content.CopyKind.PARTIAL;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.Consumer;
import tideline.base.budget.HeapShare;
import tideline.sync.host.Environment;

/** Decides whether there is room for another file, and deletes disposable copies, the least recently used first. On the loop. */
public final class FileCache {
    /** The rest of the share is for chunks on their way. */
    private static final long MOST_FILES = HeapShare.FILES.bytes() / 2 / 320;

    private static final long GIVE_WAY_BYTES = 256 << 20;

    /** How long a depot waits for the rest of a file. */
    private static final long PARTIAL_MILLIS = Duration.ofDays(1).toMillis();

    /** Two transfers that took each other's room would never end. */
    private static final long IN_USE_MILLIS = 10_000;

    private final Environment env;
    private final FileCatalog catalog;
    private final long limitBytes;
    private final SequencedSet<LocalCopy> disposable = new LinkedHashSet<>();

    public FileCache(Environment env, FileCatalog catalog, FileSettings settings) {
        this.env = env;
        this.catalog = catalog;
        limitBytes = settings.cacheBytes();
        catalog.watch(copy -> {
            disposable.remove(copy);
            if (catalog.holds(copy) && copy.kind.isDisposable()) {
                disposable.add(copy);
            }
        });
    }

    public long sizeBytes() {
        return catalog.bytes(CACHED) + catalog.bytes(PARTIAL);
    }

    public long unusedBytes() {
        return limitBytes - sizeBytes();
    }

    /** A depot caches nothing, since its peers are near. */
    public boolean accepts(long fileBytes) {
        return !env.isDepot() && fileBytes <= limitBytes;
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
            long lackingBytes = Math.max(wantedBytes - spareBytes, catalog.all().size() < MOST_FILES ? 0 : 1);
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
