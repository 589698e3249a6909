package tideline.files.fetch;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tideline.files.catalog.FileCache;
import tideline.files.catalog.FileCatalog;
import tideline.files.catalog.LocalCopy;
import tideline.files.content.CopyKind;
import tideline.files.content.FileId;
import tideline.files.host.FileEnvironment;
import tideline.files.link.FileAddress;
import tideline.files.link.FileReply;
import tideline.files.link.FileReply.Outcome;
import tideline.files.link.FileRouter;

/** Gives everybody who wants the same file one fetch to share. On the loop. */
public final class FileFetcher {
    private static final int MOST_FETCHES = 4096;

    private final FileCatalog catalog;
    private final FileFetch.Tools tools;
    private final Map<FileId, FileFetch> fetches = new HashMap<>();

    public FileFetcher(FileEnvironment env, FileCatalog catalog, FileCache cache, FileRouter router) {
        this.catalog = catalog;
        tools = new FileFetch.Tools(env, catalog, cache, router, new ChunkMemory());
    }

    /**
     * Gives a checked chunk from the disk or a peer, or says why it cannot for now.
     *
     * @param lastChunk the reader will go on to this one, so some of those between are fetched ahead
     * @param writer the replica that wrote the reference
     */
    public void read(FileId id, int chunk, int lastChunk, @Nullable String writer, Consumer<FileReply> then) {
        catalog.load(id, () -> {
            if (catalog.get(id) instanceof LocalCopy copy && copy.kind().isWhole()) {
                tools.cache().noteUse(copy);
                FileFetch.read(catalog, copy, chunk, then);
            } else if (fetchOf(id) instanceof FileFetch fetch) {
                fetch.read(chunk, lastChunk, writer, then);
            } else {
                then.accept(Outcome.BUSY.reply());
            }
        });
    }

    /** As {@link #read}, but only from a whole copy, so it never waits for a peer. */
    public void readIfWhole(FileId id, int chunk, Consumer<FileReply> then) {
        catalog.load(id, () -> {
            if (catalog.get(id) instanceof LocalCopy copy && copy.kind().isWhole()) {
                read(id, chunk, chunk, null, then);
            } else {
                then.accept(Outcome.ABSENT.reply());
            }
        });
    }

    /** As {@link #read}, but it asks no peer. */
    public void readStored(FileId id, int chunk, Consumer<FileReply> then) {
        catalog.load(id, () -> {
            LocalCopy copy = catalog.get(id);
            if (copy != null && copy.kind() == CopyKind.DAMAGED) {
                catalog.read(
                        copy,
                        chunk,
                        bytes -> then.accept(bytes.map(FileReply::of).orElse(Outcome.ABSENT.reply())));
            } else if (copy != null && copy.has(chunk)) {
                FileFetch.read(catalog, copy, chunk, then);
            } else {
                then.accept((isFetchingWhole(id) ? Outcome.BUSY : Outcome.ABSENT).reply());
            }
        });
    }

    /**
     * Makes this replica's copy whole and durable, or says why it cannot for now.
     *
     * @param id of a file that is loaded
     * @param source null to search for one
     * @return the way to stop waiting, which does not stop the fetch
     */
    public Runnable fetchWhole(FileId id, @Nullable FileAddress source, Consumer<Outcome> then) {
        if (fetchOf(id) instanceof FileFetch fetch) {
            return fetch.fetchWhole(source, then);
        }
        tools.env().loop().schedule(0, () -> then.accept(Outcome.BUSY));
        return () -> {};
    }

    public boolean isFetchingWhole(FileId id) {
        return fetches.get(id) instanceof FileFetch fetch && fetch.isFetchingWhole();
    }

    public void onTimer() {
        fetches.values().removeIf(FileFetch::endIfIdle);
    }

    private @Nullable FileFetch fetchOf(FileId id) {
        return fetches.size() < MOST_FETCHES
                ? fetches.computeIfAbsent(id, _ -> new FileFetch(tools, id))
                : fetches.get(id);
    }
}
