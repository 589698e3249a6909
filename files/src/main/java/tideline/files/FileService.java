package tideline.files;

import static tideline.files.content.CopyKind.CACHED;
import static tideline.files.content.CopyKind.DAMAGED;
import static tideline.files.content.CopyKind.KEPT;
import static tideline.files.content.CopyKind.PARTIAL;
import static tideline.files.content.CopyKind.UNSENT;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tideline.base.disk.Disk;
import tideline.files.catalog.FileCache;
import tideline.files.catalog.FileCatalog;
import tideline.files.catalog.FileSettings;
import tideline.files.content.FileId;
import tideline.files.fetch.FileFetcher;
import tideline.files.fetch.Prefetcher;
import tideline.files.keep.FilePlacement;
import tideline.files.keep.FileReclaimer;
import tideline.files.keep.FileScrub;
import tideline.files.link.FileQuestion;
import tideline.files.link.FileReply;
import tideline.files.link.FileRouter;
import tideline.sync.extension.Extension;
import tideline.sync.extension.ReplicaFacts;
import tideline.sync.link.LinkFeature;
import tideline.sync.link.Session;

/**
 * All that one replica does with files. As the replica does, it only decides: its time, threads, disk and links are handed
 * to it, so the simulator runs the same code as a train. On the loop.
 *
 * <p>An upload is written as a {@link tideline.files.content.FileDraft}, and {@linkplain FileCatalog#install installed}
 * before its reference is saved. {@link FilePlacement} then asks depots to keep it, and each of them pulls the chunks with
 * its {@link FileFetcher}, as does any replica whose client reads the file.
 */
public final class FileService implements Extension {
    private final ReplicaFacts facts;
    private final FileCatalog catalog;
    private final FileCache cache;
    private final FileRouter router;
    private final FileFetcher fetcher;
    private final Prefetcher prefetcher;
    private final FileReclaimer reclaimer;
    private final FilePlacement placement;
    private final FileScrub scrub;
    private final FileAnswers answers;
    private boolean isStopping;

    /**
     * Blocks while it lists the folder.
     *
     * @param keepFreeBytes the room on the disk that files leave for records
     */
    public FileService(ReplicaFacts facts, FileSettings settings, Disk folder, long keepFreeBytes) {
        this.facts = facts;
        catalog = new FileCatalog(facts.env(), folder, keepFreeBytes);
        cache = new FileCache(facts.env(), catalog, settings);
        router = new FileRouter(facts, this::answer);
        fetcher = new FileFetcher(facts, catalog, cache, router, settings.copies());
        prefetcher = new Prefetcher(facts, settings.prefetch(), catalog, cache, fetcher);
        reclaimer = new FileReclaimer(facts, folder, catalog, router, settings.graceMillis(), this::onReferencedAgain);
        placement = new FilePlacement(facts, catalog, router, reclaimer::isUnreferenced, settings.copies());
        scrub = new FileScrub(facts.env(), catalog, fetcher);
        answers = new FileAnswers(facts, catalog, router, fetcher, reclaimer, () -> isStopping);
    }

    public FileCatalog catalog() {
        return catalog;
    }

    public FileCache cache() {
        return cache;
    }

    public FileFetcher fetcher() {
        return fetcher;
    }

    /** For a file that was uploaded here. */
    public boolean isOnPeer(FileId id) {
        return placement.isOnPeer(id);
    }

    /** Whoever stops a depot may be about to wipe it, so from now on it promises to keep nothing. */
    public void beginStop() {
        isStopping = true;
        placement.beginStop();
    }

    /** Whether this disk could be wiped now. A fleet's only depot has nobody to give its files to. */
    public boolean isHandedOver() {
        return placement.handedOverAgoMillis() instanceof Long agoMillis && agoMillis == 0;
    }

    public FileStatus status() {
        boolean isTrain = !facts.env().isDepot();
        return new FileStatus(
                catalog.count(UNSENT) + (isTrain ? catalog.count(DAMAGED) : 0),
                catalog.bytes(UNSENT) + (isTrain ? catalog.bytes(DAMAGED) : 0),
                catalog.count(KEPT),
                catalog.bytes(KEPT),
                catalog.count(CACHED) + catalog.count(PARTIAL),
                cache.sizeBytes(),
                catalog.count(DAMAGED),
                facts.unsettled().isOnlyDepot() ? 0 : placement.underreplicated(),
                reclaimer.awaited());
    }

    @Override
    public @Nullable Long handedOverAgoMillis() {
        return facts.unsettled().isOnlyDepot() ? Long.valueOf(0) : placement.handedOverAgoMillis();
    }

    @Override
    public LinkFeature start(Session session) {
        return router.start(session);
    }

    @Override
    public void tick() {
        router.tick();
        placement.tick();
        fetcher.tick();
        prefetcher.tick();
        cache.trim();
        reclaimer.tick();
        scrub.tick();
    }

    private void answer(FileQuestion question, Consumer<FileReply> then) {
        answers.answer(question, then);
    }

    private void onReferencedAgain(FileId id) {
        placement.askAfresh(id);
    }
}
