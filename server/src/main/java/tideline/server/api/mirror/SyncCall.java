package tideline.server.api.mirror;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import tideline.base.budget.Limit;
import tideline.record.range.RangeSet;
import tideline.server.api.call.BlockingReplica;
import tideline.server.api.call.Call;
import tideline.server.api.call.GivenUpWrites;
import tideline.server.api.call.PartialAnswers;
import tideline.server.api.call.ReadScheduler;
import tideline.server.api.json.StateHeader;
import tideline.server.api.mirror.CatchUpRead.Copy;
import tideline.server.api.records.RecordReads;
import tideline.server.http.Quota;
import tideline.server.http.Request;
import tideline.server.http.Response;
import tideline.sync.model.ReplicaState;

/** The sync call. Each answer begins with a {@link CatchUpRead}, and a live one then follows the {@link SharedChanges}. */
public final class SyncCall {
    /** A quiet scope's checkpoint must not fall behind the log, and its client must be able to tell that the link is alive. */
    private static final long HEARTBEAT_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** The least time between the reads of a stream that cannot use the shared work. */
    private static final long OWN_READ_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final long RECHECK_MILLIS = 500;
    private static final int MOST_QUEUED_READS = 2;
    private static final long LONG_READS_APART_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final BlockingReplica replica;
    private final RecordReads reads;
    private final ReadScheduler scheduler;
    private final HeadWrites headWrites;
    private final CheckpointCheck check;
    private final SharedChanges plain;
    private final SharedChanges withTags;
    private final Quota syncs = new Quota(Limit.SYNCS);
    private final AtomicLong longReadsStartNanos = new AtomicLong(System.nanoTime() - LONG_READS_APART_NANOS);
    private final Semaphore queued = new Semaphore(MOST_QUEUED_READS, true);

    public SyncCall(
            BlockingReplica replica, String name, RecordReads reads, ReadScheduler scheduler, GivenUpWrites givenUp) {
        this.replica = replica;
        this.reads = reads;
        this.scheduler = scheduler;
        this.headWrites = new HeadWrites(replica.storage());
        this.check = new CheckpointCheck(replica, name, headWrites, givenUp);
        this.plain = new SharedChanges(replica, headWrites, false);
        this.withTags = new SharedChanges(replica, headWrites, true);
    }

    public Response sync(Call call) throws IOException {
        Request request = call.request();
        SyncRequest wanted = SyncRequest.parse(request.body(Limit.SYNC_BYTES.max(), Limit.SYNC_BYTES.explanation()));
        request.releaseBody();
        RangeSet ranges = call.permitted(wanted.scope());
        // A copy that was narrowed to each replica's scope would change as its client moved between them.
        call.scope().require(ranges);
        request.join(syncs);
        ReplicaState state = reads.awaitCondition(call);
        if (state == ReplicaState.RESTORING) {
            throw PartialAnswers.inPlaceOfSync(replica);
        }
        Copy copy = switch (wanted.checkpoint()) {
            case null -> new Copy.None();
            case SyncCheckpoint given ->
                check.canResume(given, ranges, call) ? new Copy.At(given.map()) : new Copy.Unusable();
        };
        var stream = new SyncStream(
                call,
                wanted.listsTags() ? withTags : plain,
                ranges,
                new CheckpointWriter(ranges, wanted.isLive() && wanted.abbreviates()));
        String type = "application/x-ndjson";
        return StateHeader.stamp(
                wanted.isLive()
                        ? Response.endless(type, out -> stream.follow(copy, out))
                        : Response.of(200, type, out -> stream.catchUp(copy, out)),
                state);
    }

    /** One answer. */
    private final class SyncStream {
        private final Call call;
        private final SharedChanges shared;
        private final RangeSet ranges;
        private final CheckpointWriter checkpoints;
        private long readAtNanos;
        private long checkpointAtNanos;

        SyncStream(Call call, SharedChanges shared, RangeSet ranges, CheckpointWriter checkpoints) {
            this.shared = shared;
            this.call = call;
            this.ranges = ranges;
            this.checkpoints = checkpoints;
        }

        Moment catchUp(Copy copy, OutputStream out) throws IOException {
            readAtNanos = System.nanoTime();
            var read = new CatchUpRead(replica, headWrites, shared.style(), ranges, copy);
            awaitPlaceInQueue(out);
            var isQueued = new AtomicBoolean(true);
            Runnable leaveQueue = () -> queued.release(isQueued.getAndSet(false) ? 1 : 0);
            ReadScheduler.Reading reading = (views, lines) -> {
                if (!isQueued.get()) {
                    awaitOtherLongReads();
                }
                leaveQueue.run();
                read.write(views, lines);
            };
            try {
                scheduler.run(reading.within(ranges), call.request(), out);
            } finally {
                leaveQueue.run();
            }
            writeCheckpoint(read.reached(), out);
            return read.reached();
        }

        /** If it ends, the client asks again, and is told why. */
        void follow(Copy copy, OutputStream out) throws IOException {
            shared.follow(ranges);
            try {
                Moment at = catchUp(copy, out);
                while (!replica.isStopping() && replica.state() != ReplicaState.RESTORING) {
                    call.request().requireClient();
                    call.authorisation().require();
                    at = advance(at, out);
                }
            } catch (InterruptedException _) {
                throw new InterruptedIOException();
            } finally {
                shared.leave(ranges);
            }
        }

        private Moment advance(Moment at, OutputStream out) throws IOException, InterruptedException {
            CountDownLatch nextRound = shared.nextRound();
            if (!(shared.after(at, ranges) instanceof SharedChanges.Advance(var lines, Moment to))
                    || !writeAll(lines, out)) {
                // Any lines that did go out are of records that have changed since, which this read sends again.
                TimeUnit.NANOSECONDS.sleep(readAtNanos + OWN_READ_NANOS - System.nanoTime());
                return catchUp(new Copy.At(at.map()), out);
            }
            boolean hasNews = !lines.stream().allMatch(List::isEmpty) || to.state() != at.state();
            if (hasNews || System.nanoTime() - checkpointAtNanos > HEARTBEAT_NANOS) {
                writeCheckpoint(to, out);
            }
            if (to.step() == at.step()) {
                var _ = nextRound.await(RECHECK_MILLIS, TimeUnit.MILLISECONDS);
            }
            return to;
        }

        /** A thousand returning tablets wait here, so that other reads do not queue behind them. Spaces tell them to stay. */
        private void awaitPlaceInQueue(OutputStream out) throws IOException {
            try {
                while (!queued.tryAcquire(HEARTBEAT_NANOS, TimeUnit.NANOSECONDS)) {
                    call.request().requireClient();
                    out.write(' ');
                    out.flush();
                }
            } catch (InterruptedException _) {
                throw new InterruptedIOException();
            }
        }

        private void writeCheckpoint(Moment moment, OutputStream out) throws IOException {
            checkpoints.write(moment, out);
            checkpointAtNanos = System.nanoTime();
        }
    }

    /** A read that proved long is run again, which flushes the store. Such reads start in groups, and a group shares its flush. */
    private void awaitOtherLongReads() {
        long now = System.nanoTime();
        long startNanos = longReadsStartNanos.updateAndGet(
                last -> last - now >= 0 ? last : now + Math.max(0, last - now + LONG_READS_APART_NANOS));
        while (startNanos - System.nanoTime() > 0) {
            LockSupport.parkNanos(startNanos - System.nanoTime());
        }
    }

    /** False if a line is missing. */
    private static boolean writeAll(List<List<byte @Nullable []>> lines, OutputStream out) throws IOException {
        for (var ofRange : lines) {
            for (byte[] line : ofRange) {
                if (line == null) {
                    return false;
                }
                out.write(line);
            }
        }
        return true;
    }
}
