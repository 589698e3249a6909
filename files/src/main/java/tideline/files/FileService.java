package tideline.files;

import static tideline.files.content.CopyKind.CACHED;
import static tideline.files.content.CopyKind.DAMAGED;
import static tideline.files.content.CopyKind.KEPT;
import static tideline.files.content.CopyKind.PARTIAL;
import static tideline.files.content.CopyKind.UNSENT;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tideline.files.catalog.FileCache;
import tideline.files.catalog.FileCatalog;
import tideline.files.catalog.FileTally;
import tideline.files.catalog.LocalCopy;
import tideline.files.content.CopyKind;
import tideline.files.content.FileFolder;
import tideline.files.content.FileId;
import tideline.files.fetch.FileFetcher;
import tideline.files.fetch.KeeperSearch;
import tideline.files.fetch.Prefetcher;
import tideline.files.host.FileEnvironment;
import tideline.files.keep.FileDelivery;
import tideline.files.keep.FileReplication;
import tideline.files.keep.FileScrub;
import tideline.files.keep.SeedMark;
import tideline.files.link.FileQuestion;
import tideline.files.link.FileReply;
import tideline.files.link.FileRouter;
import tideline.files.reclaim.FileReclaimer;
import tideline.sync.extension.Extension;

/**
 * All that one replica does with files. As the replica does, it only decides: its time, threads, disk and links are handed
 * to it, so the simulator runs the same code as a train. On the loop.
 *
 * <p>An upload is written as a {@link tideline.files.content.FileDraft}, and {@linkplain FileCatalog#install installed}
 * before its reference is saved. {@link FileDelivery} then asks two depots to keep it, and their {@link FileReplication} asks
 * the rest. Each pulls the chunks with its {@link FileFetcher}, as does any replica whose client reads the file.
 */
public final class FileService implements Extension {
    private static final long HAND_OVER_POLL_MILLIS = 50;

    private final FileEnvironment env;
    private final FileCatalog catalog;
    private final FileCache cache;
    private final FileRouter router;
    private final FileFetcher fetcher;
    private final Prefetcher prefetcher;
    private final FileReclaimer reclaimer;
    private final FileDelivery delivery;
    private final FileReplication replication;
    private final FileScrub scrub;
    private final FileAnswers answers;
    private boolean isStopping;

    /**
     * Blocks while it lists the folder.
     *
     * @param keepFreeBytes the room on the disk that files leave for records
     */
    public FileService(FileEnvironment env, FileFolder folder, long keepFreeBytes) {
        this.env = env;
        catalog = new FileCatalog(env, folder, keepFreeBytes);
        cache = new FileCache(env, catalog);
        router = new FileRouter(env, this::answer);
        fetcher = new FileFetcher(env, catalog, cache, router);
        prefetcher = new Prefetcher(env, catalog, cache, fetcher);
        reclaimer = new FileReclaimer(env, folder.top(), catalog, router, this::onReferencedAgain);
        delivery = new FileDelivery(env, catalog, cache, router, SeedMark.holdsAtStart(env, folder.top()));
        replication = new FileReplication(env, catalog, router, reclaimer::isUnreferenced);
        scrub = new FileScrub(env, catalog, fetcher);
        answers = new FileAnswers(env, catalog, router, fetcher, reclaimer, () -> isStopping);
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

    /** Whether a copy of this kind is of a file that the depots have taken over. For any thread. */
    public boolean isDelivered(CopyKind kind) {
        return kind == CACHED || (kind == KEPT && env.isDepot());
    }

    /** Says whether another depot has a file that was uploaded here. */
    public void checkOnPeer(FileId id, Consumer<Boolean> then) {
        catalog.load(id, () -> then.accept(delivery.isOnPeer(id)));
    }

    /** As {@link #checkOnPeer}, for a file that was uploaded anywhere. It asks the depots that should keep it. */
    public void checkOnKeeper(FileId id, Consumer<Boolean> then) {
        KeeperSearch.run(env, router, id, then);
    }

    /** Says whether this replica's copy is damaged, and if so begins its repair ahead of the scrub's next try. */
    public void repairIfDamaged(FileId id, Consumer<Boolean> then) {
        catalog.load(id, () -> {
            boolean isDamaged = catalog.get(id) instanceof LocalCopy copy && copy.kind() == DAMAGED;
            if (isDamaged && !fetcher.isFetchingWhole(id)) {
                fetcher.fetchWhole(id, null, _ -> {});
            }
            then.accept(isDamaged);
        });
    }

    /** Whoever stops a depot may be about to wipe it, so from now on it promises to keep nothing. */
    public void beginStop() {
        isStopping = true;
        delivery.hurry();
        replication.compareAfresh();
    }

    /** Whether this disk could be wiped now. A fleet's only depot has nobody to give its files to. */
    public boolean isHandedOver() {
        return onOtherDisksAgoMillis() instanceof Long agoMillis && agoMillis == 0;
    }

    /** After {@link #beginStop}: waits until that is so, unless waiting cannot help, and says whether it is. */
    public void awaitHandOver(long untilMillis, Consumer<Boolean> then) {
        boolean hasPeer = env.isDepot() ? router.depotBoots().size() > 1 : router.ownAddress() != null;
        if (isHandedOver() || !hasPeer || env.nowMillis() >= untilMillis) {
            then.accept(isHandedOver());
        } else {
            env.loop().schedule(HAND_OVER_POLL_MILLIS, () -> awaitHandOver(untilMillis, then));
        }
    }

    public FileStatus status() {
        FileTally tally = catalog.tally();
        List<CopyKind> unsent = env.isDepot() ? List.of(UNSENT) : List.of(UNSENT, KEPT, DAMAGED);
        return new FileStatus(
                unsent.stream().mapToLong(tally::count).sum(),
                unsent.stream().mapToLong(tally::bytes).sum(),
                env.isDepot() ? tally.count(KEPT) : 0,
                env.isDepot() ? tally.bytes(KEPT) : 0,
                tally.count(CACHED) + tally.count(PARTIAL),
                tally.bytes(CACHED) + tally.bytes(PARTIAL),
                tally.count(DAMAGED),
                replication.underreplicated(),
                reclaimer.awaited());
    }

    @Override
    public @Nullable Long handedOverAgoMillis() {
        return env.replica().isOnlyDepot() ? Long.valueOf(0) : onOtherDisksAgoMillis();
    }

    @Override
    public boolean hasGivenAllBack() {
        return catalog.tally().isComplete() && delivery.hasGivenAllBack();
    }

    @Override
    public Listener onLink(PeerLink link) {
        return router.onLink(link);
    }

    @Override
    public void onTimer() {
        catalog.onTimer();
        router.onTimer();
        delivery.onTimer();
        replication.onTimer();
        fetcher.onTimer();
        prefetcher.onTimer();
        cache.trim();
        reclaimer.onTimer();
        scrub.onTimer();
    }

    private @Nullable Long onOtherDisksAgoMillis() {
        return catalog.tally().isComplete()
                        && catalog.tally().count(DAMAGED) == 0
                        && delivery.handedOverAgoMillis() instanceof Long uploaded
                        && replication.handedOverAgoMillis() instanceof Long kept
                ? Long.valueOf(Math.max(uploaded, kept))
                : null;
    }

    private void answer(FileQuestion question, Consumer<FileReply> then) {
        answers.answer(question, then);
    }

    private void onReferencedAgain(int group) {
        replication.reconsider(group);
    }
}
