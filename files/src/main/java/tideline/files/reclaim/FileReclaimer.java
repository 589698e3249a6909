package tideline.files.reclaim;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import tideline.base.disk.Disk;
import tideline.clock.ClockMap;
import tideline.files.catalog.CopyScan;
import tideline.files.catalog.FileCatalog;
import tideline.files.catalog.LocalCopy;
import tideline.files.content.CopyKind;
import tideline.files.content.CopyName;
import tideline.files.content.FileId;
import tideline.files.host.FileEnvironment;
import tideline.files.link.FileAddress;
import tideline.files.link.FileQuestion;
import tideline.files.link.FileReply;
import tideline.files.link.FileRouter;
import tideline.files.reclaim.FileMarks.Mark;
import tideline.files.search.LogSearch;
import tideline.files.search.Mention;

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
 * <p>A train leaves out the two middle steps, since it deletes only cached files, and damaged ones that no depot has. So it need not hold every record.
 */
public final class FileReclaimer {
    private static final int SCANS_IN_A_PERIOD = 8;
    private static final long LONGEST_PAUSE_MILLIS = Duration.ofMinutes(10).toMillis();

    /** A scan is followed by a rest that is at least so many times as long. */
    private static final int REST_FACTOR = 4;

    private static final int DELETED_AT_ONCE = 16;

    private final FileEnvironment env;
    private final Disk disk;
    private final FileCatalog catalog;
    private final FileRouter router;
    private final IntConsumer onReferencedAgain;
    private final long graceMillis;
    private final long pauseMillis;
    private final ReclaimState state;
    private final FileMarks marks;
    private final CopyScan deletion;

    private @Nullable ReferenceScan scan;
    private @Nullable MemberPoll poll;
    private boolean isLastPoll;
    private boolean isSearchingLog;
    private long timerMillis;
    private long savedMillis;
    private long reviewedMillis;
    private long restMillis;

    /**
     * Blocks while it reads its state.
     *
     * @param onReferencedAgain is given the group of a file that had been found to have no reference
     */
    public FileReclaimer(
            FileEnvironment env, Disk disk, FileCatalog catalog, FileRouter router, IntConsumer onReferencedAgain) {
        this.env = env;
        this.disk = disk;
        this.catalog = catalog;
        this.router = router;
        this.onReferencedAgain = onReferencedAgain;
        graceMillis = env.settings().graceMillis();
        pauseMillis = Math.min(graceMillis / SCANS_IN_A_PERIOD, LONGEST_PAUSE_MILLIS);
        state = ReclaimState.load(disk);
        marks = state.marks;
        deletion = new CopyScan(catalog, this::isCondemned, DELETED_AT_ONCE, this::delete);
        timerMillis = env.nowMillis();
        savedMillis = state.clockMillis;
        catalog.watch(this::onChange);
    }

    public boolean isUnreferenced(FileId id) {
        return marks.isAwaitingDeletion(id.shortHash());
    }

    public boolean hasReclaimed(FileId id) {
        return marks.get(id.shortHash()) == Mark.RECLAIMED;
    }

    /** Another replica relies on this copy. It may have answered the open poll before it uploaded the same bytes again. */
    public void spare(FileId id) {
        spare(id.shortHash());
    }

    /** The members that files which are past their grace period wait for. */
    public List<String> awaited() {
        return poll == null || marks.count(Mark.CONDEMNED) == 0 ? List.of() : poll.awaited();
    }

    public void onTimer() {
        long elapsedMillis = Math.min(env.nowMillis() - timerMillis, 1_000);
        timerMillis = env.nowMillis();
        if (catalog.tally().count() == 0 || !catalog.tally().isComplete() || !env.isCurrent()) {
            return;
        }
        state.clockMillis += elapsedMillis;
        if (state.clockMillis - savedMillis >= pauseMillis) {
            save();
        }
        if (isSearchingLog) {
            return;
        }
        if (scan == null
                && state.clockMillis - state.scannedMillis >= Math.max(graceMillis / SCANS_IN_A_PERIOD, restMillis)) {
            startScan();
        }
        if (env.isDepot() && (scan != null || marks.awaitingDeletion() > 0)) {
            isSearchingLog = true;
            new LogSearch(env).readAfter(state.searched, this::onMention, this::onLogSearched);
        }
    }

    private void onChange(LocalCopy copy) {
        if (catalog.holds(copy)) {
            marks.change(copy.id().shortHash(), Mark.RECLAIMED, Mark.NONE);
        }
        if (!catalog.holds(copy) || copy.kind() == CopyKind.UNSENT) {
            clear(copy.id().shortHash());
        }
    }

    private void startScan() {
        if (marks.awaitingDeletion() == 0) {
            state.searched = env.replica().readable();
        }
        long beganMillis = state.clockMillis;
        scan = new ReferenceScan(env, catalog);
        scan.run(marks, this::onMention, unreferenced -> {
            marks.addAll(unreferenced, state.clockMillis);
            scan = null;
            state.scannedMillis = state.clockMillis;
            restMillis = REST_FACTOR * (state.clockMillis - beganMillis);
            if (!env.isDepot() && !deletion.isRunning()) {
                condemnOverdue();
                deleteCondemned();
            }
        });
    }

    private void onMention(Mention mention) {
        for (long hash : mention.shortHashes()) {
            if (marks.isAwaitingDeletion(hash)) {
                onReferencedAgain.accept(FileId.groupOf(hash));
            }
            clear(hash);
        }
    }

    private void clear(long hash) {
        spare(hash);
        marks.change(hash, Mark.UNREFERENCED, Mark.NONE);
        if (scan != null) {
            scan.noteReference(hash);
        }
    }

    private void spare(long hash) {
        marks.change(hash, Mark.CONDEMNED, Mark.UNREFERENCED);
    }

    private void onLogSearched(Optional<ClockMap> reached) {
        isSearchingLog = false;
        state.searched = reached.orElseGet(env.replica()::readable);
        if (reached.isEmpty()) {
            // The writes that came in a snapshot, or have left the log, may have named any file.
            marks.changeAll(Mark.CONDEMNED, Long.MAX_VALUE, Mark.UNREFERENCED);
            marks.groupsWith(Mark.UNREFERENCED).forEach(onReferencedAgain::accept);
            marks.changeAll(Mark.UNREFERENCED, Long.MAX_VALUE, Mark.NONE);
            if (scan != null) {
                scan.abandon();
            }
        }
        if (!deletion.isRunning()) {
            advancePoll();
        }
    }

    private void advancePoll() {
        if (poll == null || marks.count(Mark.CONDEMNED) == 0) {
            if (state.clockMillis - reviewedMillis >= pauseMillis) {
                condemnOverdue();
            }
            isLastPoll = false;
            poll = marks.count(Mark.CONDEMNED) == 0
                    ? null
                    : new MemberPoll(env, router, state.searched, env.nowMillis(), pauseMillis);
        } else if (poll.advance(state.searched)) {
            if (isLastPoll) {
                poll = null;
                deleteCondemned();
            } else {
                isLastPoll = true;
                poll = new MemberPoll(env, router, state.searched, env.nowMillis() + pauseMillis, pauseMillis);
            }
        }
    }

    private void condemnOverdue() {
        reviewedMillis = state.clockMillis;
        marks.changeAll(Mark.UNREFERENCED, state.clockMillis - graceMillis, Mark.CONDEMNED);
    }

    private void deleteCondemned() {
        if (marks.count(Mark.CONDEMNED) > 0) {
            deletion.start(marks.groupsWith(Mark.CONDEMNED), () -> {
                marks.changeAll(Mark.CONDEMNED, Long.MAX_VALUE, Mark.NONE);
                save();
            });
        }
    }

    private boolean isCondemned(CopyName copy) {
        return marks.get(copy.id().shortHash()) == Mark.CONDEMNED
                && copy.kind() != CopyKind.UNSENT
                && (env.isDepot() || copy.kind() != CopyKind.KEPT);
    }

    private void delete(LocalCopy copy, Runnable done) {
        if (!env.isDepot() && copy.kind() == CopyKind.DAMAGED) {
            deleteIfAbsentFrom(env.replica().depots(), copy, done);
        } else {
            deleteNow(copy, done);
        }
    }

    /** A train cannot see every reference, and a depot's copy may need the sound chunks of this one. */
    private void deleteIfAbsentFrom(List<String> depots, LocalCopy copy, Runnable done) {
        if (depots.isEmpty()) {
            deleteNow(copy, done);
            return;
        }
        router.ask(FileAddress.of(depots.getFirst()), new FileQuestion.Locate(copy.id()), reply -> {
            if (reply.outcome() == FileReply.Outcome.ABSENT) {
                deleteIfAbsentFrom(depots.subList(1, depots.size()), copy, done);
            } else {
                done.run();
            }
        });
    }

    private void deleteNow(LocalCopy copy, Runnable done) {
        if (!copy.isBeingUploaded() && isCondemned(copy.name())) {
            marks.change(copy.id().shortHash(), Mark.CONDEMNED, env.isDepot() ? Mark.RECLAIMED : Mark.NONE);
            catalog.delete(copy);
        }
        done.run();
    }

    private void save() {
        savedMillis = state.clockMillis;
        byte[] bytes = state.toBytes();
        env.runRetryable(
                "saving the progress of reclaiming files", () -> disk.replace(ReclaimState.FILE, bytes), _ -> {});
    }
}
