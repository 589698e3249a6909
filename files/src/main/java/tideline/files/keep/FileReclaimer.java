package tideline.files.keep;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tideline.base.disk.Disk;
import tideline.clock.ClockMap;
import tideline.files.catalog.FileCatalog;
import tideline.files.catalog.LocalCopy;
import tideline.files.content.CopyKind;
import tideline.files.content.FileId;
import tideline.files.link.FileRouter;
import tideline.files.search.LogSearch;
import tideline.files.search.Mention;
import tideline.files.search.StoreSearch;
import tideline.record.range.RangeSet;
import tideline.sync.extension.ReplicaFacts;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;
import tideline.sync.model.ReplicaState;

/**
 * Deletes the files that no value refers to. It works only while the replica is current. On the loop.
 *
 * <ol>
 *   <li>Eight times in a grace period, it scans the store for the files that have no reference.
 *   <li>From before that scan, a depot searches every new write, so it also sees a reference that comes and goes.
 *   <li>After the grace period, a depot holds a {@link MemberPoll}. It holds a second a little later, because a client of
 *       a train that has only just seen the reference go may be about to put its record back.
 *   <li>It deletes the files that no write has named meanwhile.
 * </ol>
 *
 * <p>A train leaves out the two middle steps, since it deletes only cached files. So it need not hold every record.
 */
public final class FileReclaimer {
    private static final int SCANS_IN_A_PERIOD = 8;
    private static final long LONGEST_PAUSE_MILLIS = Duration.ofMinutes(10).toMillis();

    /** A scan is followed by a rest that is at least so many times as long. */
    private static final int REST_FACTOR = 4;

    private final ReplicaFacts facts;
    private final Environment env;
    private final Disk disk;
    private final FileCatalog catalog;
    private final FileRouter router;
    private final Consumer<FileId> onReferencedAgain;
    private final long graceMillis;
    private final long pauseMillis;
    private final ReclaimState state;

    /** During a scan, the files that it has yet to find a reference to. */
    private @Nullable Set<Long> candidates;

    /** The files that go when the polls end. */
    private final Set<Long> condemned = new HashSet<>();

    private final Set<Long> referencedAgain = new HashSet<>();
    private @Nullable MemberPoll poll;
    private boolean isLastPoll;
    private boolean isSearchingLog;
    private long tickedMillis;
    private long savedMillis;
    private long restMillis;

    /** Blocks while it reads its state. */
    public FileReclaimer(
            ReplicaFacts facts,
            Disk disk,
            FileCatalog catalog,
            FileRouter router,
            long graceMillis,
            Consumer<FileId> onReferencedAgain) {
        this.facts = facts;
        this.env = facts.env();
        this.disk = disk;
        this.catalog = catalog;
        this.router = router;
        this.graceMillis = graceMillis;
        this.onReferencedAgain = onReferencedAgain;
        pauseMillis = Math.min(graceMillis / SCANS_IN_A_PERIOD, LONGEST_PAUSE_MILLIS);
        state = ReclaimState.load(disk);
        tickedMillis = env.nowMillis();
        savedMillis = state.clockMillis;
        catalog.watch(this::onChange);
    }

    public boolean isUnreferenced(FileId id) {
        return state.unreferencedMillis.containsKey(id.shortHash());
    }

    public boolean hasReclaimed(FileId id) {
        return state.isReclaimed(id.shortHash());
    }

    /** Another replica relies on this copy. It may have answered the open poll before it uploaded the same bytes again. */
    public void spare(FileId id) {
        condemned.remove(id.shortHash());
    }

    /** The members that files which are past their grace period wait for. */
    public List<String> awaited() {
        return poll == null ? List.of() : poll.awaited();
    }

    public void tick() {
        long elapsedMillis = Math.min(env.nowMillis() - tickedMillis, 1_000);
        tickedMillis = env.nowMillis();
        if (catalog.all().isEmpty() || facts.state().get() != ReplicaState.CURRENT) {
            return;
        }
        state.clockMillis += elapsedMillis;
        if (state.clockMillis - savedMillis >= pauseMillis) {
            save();
        }
        if (isSearchingLog) {
            return;
        }
        if (candidates == null
                && state.clockMillis - state.scannedMillis >= Math.max(graceMillis / SCANS_IN_A_PERIOD, restMillis)) {
            scan();
        }
        if (env.isDepot() && (candidates != null || !state.unreferencedMillis.isEmpty())) {
            isSearchingLog = true;
            new LogSearch(facts).readAfter(state.searched, this::onMention, this::onLogSearched);
        }
    }

    private void onChange(LocalCopy copy) {
        if (catalog.holds(copy)) {
            state.noteHeld(copy.id().shortHash());
        }
        if (!catalog.holds(copy) || copy.kind() == CopyKind.UNSENT) {
            clear(copy.id().shortHash());
        }
    }

    private void scan() {
        if (state.unreferencedMillis.isEmpty()) {
            state.searched = facts.readable().get();
        }
        long beganMillis = state.clockMillis;
        Set<Long> unfound = new HashSet<>();
        catalog.all().stream()
                .filter(copy -> copy.kind() != CopyKind.UNSENT)
                .forEach(copy -> unfound.add(copy.id().shortHash()));
        candidates = unfound;
        new StoreSearch(env).scan(RangeSet.ALL, this::onMention, isRead -> {
            candidates = null;
            state.scannedMillis = state.clockMillis;
            restMillis = REST_FACTOR * (state.clockMillis - beganMillis);
            if (isRead) {
                unfound.forEach(hash -> state.unreferencedMillis.putIfAbsent(hash, state.clockMillis));
                if (!env.isDepot()) {
                    condemnOverdue();
                    deleteCondemned();
                }
            }
        });
    }

    private void onMention(Mention mention) {
        for (long hash : mention.shortHashes()) {
            if (state.unreferencedMillis.containsKey(hash) && env.isDepot()) {
                referencedAgain.add(hash);
            }
            clear(hash);
        }
    }

    private void clear(long hash) {
        state.unreferencedMillis.remove(hash);
        if (candidates != null) {
            candidates.remove(hash);
        }
        if (condemned.remove(hash) && condemned.isEmpty()) {
            poll = null;
        }
    }

    private void onLogSearched(Optional<ClockMap> reached) {
        isSearchingLog = false;
        state.searched = reached.orElseGet(facts.readable());
        if (reached.isEmpty()) {
            // The writes that came in a snapshot, or have left the log, may have named any file.
            catalog.all().forEach(copy -> clear(copy.id().shortHash()));
            state.unreferencedMillis.clear();
        }
        copiesAmong(referencedAgain).forEach(copy -> onReferencedAgain.accept(copy.id()));
        referencedAgain.clear();
        advancePoll();
    }

    private void advancePoll() {
        if (poll == null || condemned.isEmpty()) {
            condemnOverdue();
            isLastPoll = false;
            poll = condemned.isEmpty()
                    ? null
                    : new MemberPoll(facts, router, state.searched, env.nowMillis(), pauseMillis);
        } else if (poll.advance(state.searched)) {
            if (isLastPoll) {
                deleteCondemned();
            } else {
                isLastPoll = true;
                poll = new MemberPoll(facts, router, state.searched, env.nowMillis() + pauseMillis, pauseMillis);
            }
        }
    }

    private void condemnOverdue() {
        state.unreferencedMillis.forEach((hash, sinceMillis) -> {
            if (state.clockMillis - sinceMillis >= graceMillis) {
                condemned.add(hash);
            }
        });
    }

    private void deleteCondemned() {
        List<LocalCopy> copies = copiesAmong(condemned);
        List.copyOf(condemned).forEach(this::clear);
        if (env.isDepot()) {
            copies.forEach(copy -> state.noteReclaimed(copy.id().shortHash()));
            save();
        }
        copies.stream()
                .filter(copy -> env.isDepot() || copy.kind().isDisposable())
                .forEach(catalog::delete);
    }

    private List<LocalCopy> copiesAmong(Set<Long> hashes) {
        return hashes.isEmpty()
                ? List.of()
                : catalog.all().stream()
                        .filter(copy -> copy.kind() != CopyKind.UNSENT
                                && hashes.contains(copy.id().shortHash()))
                        .toList();
    }

    private void save() {
        savedMillis = state.clockMillis;
        byte[] bytes = state.toBytes();
        env.runRetryable(
                Lane.FILES,
                "saving the progress of reclaiming files",
                () -> disk.replace(ReclaimState.FILE, bytes),
                _ -> {});
    }
}
