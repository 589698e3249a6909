package tideline.server.api.feeds;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.TickRanges;
import tideline.log.LogExtent;
import tideline.log.LogRead;
import tideline.record.block.Block;
import tideline.record.block.Blocks;
import tideline.server.api.call.BlockingReplica;
import tideline.server.api.feeds.ChangeFeeds.Cursor;
import tideline.server.http.Request;
import tideline.server.http.SpooledOutput;
import tideline.sync.host.Storage;

/**
 * One subscriber's server-sent events: the log's writes in order, each once a read here would show it. A feed pins
 * nothing: it turns a stretch of the log into text, and lets go of the blocks before it waits for its client. When it
 * cannot go on without a gap it sends {@code reset}, and goes on from now.
 */
final class FeedSubscription {
    private static final int READ_BYTES = 64 * 1024;
    private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long KEEP_ALIVE_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** How far one stretch of work got. */
    private sealed interface Step {}

    private record Advanced(long position) implements Step {}

    private record Unreadable(TickRanges writes) implements Step {}

    private record Lost(String reason, String why) implements Step {}

    private final BlockingReplica replica;
    private final Storage storage;
    private final ChangeFeeds changeFeeds;
    private final Request request;
    private final ChangeWriter changes;
    private final SpooledOutput out;
    private final CausalContext nothing;
    private CausalContext readable;
    private long keptAliveAtNanos = System.nanoTime();

    FeedSubscription(
            BlockingReplica replica,
            ChangeFeeds changeFeeds,
            Request request,
            @Nullable String collection,
            SpooledOutput out) {
        this.replica = replica;
        this.storage = replica.storage();
        this.changeFeeds = changeFeeds;
        this.request = request;
        this.changes = new ChangeWriter(storage.lineage(), collection, out);
        this.out = out;
        this.nothing = new CausalContext(storage.lineage(), ClockMap.EMPTY);
        this.readable = nothing;
    }

    void follow(@Nullable Cursor start) throws IOException {
        Cursor cursor = begin(start);
        while (!replica.isStopping()) {
            cursor = advance(cursor);
            // The id moves a subscriber to a quiet collection past the writes that it was not sent.
            keepAlive(": still here\nid: " + cursor);
        }
    }

    private Cursor begin(@Nullable Cursor start) throws IOException {
        if (start == null) {
            return announce("ready", now(), "{}");
        }
        if (!changeFeeds.feedEpochs().stillHolds(start.run(), start.position())
                || start.position() > storage.log().extent().end()) {
            return reset("another-disk", "that id is from another replica, or from before this disk was replaced");
        }
        return announce(
                "ready", new Cursor(changeFeeds.feedEpochs().current(), start.position(), start.installed()), "{}");
    }

    @SuppressWarnings("ThreadPriorityCheck") // virtual threads are not pre-empted, so the yield is for fairness
    private Cursor advance(Cursor cursor) throws IOException {
        // In this order: whatever the writers up to this end had read is in the store's map, and then in the log's.
        long end = storage.log().extent().end();
        ClockMap shown = storage.store().applied();
        LogExtent extent = storage.log().extent();
        if (changeFeeds.endOf(extent).installed() != cursor.installed()) {
            return reset("snapshot", "this replica skipped writes, by installing a snapshot or a compacted transfer");
        }
        if (cursor.position() == end || isInstalling(shown, extent)) {
            idle();
            return cursor;
        }
        Step step = step(cursor, end);
        out.flush();
        Thread.yield();
        return switch (step) {
            case Advanced(long position) -> cursor.at(position);
            case Unreadable(TickRanges writes) -> {
                awaitReadable(held -> held.covers(writes));
                yield cursor;
            }
            case Lost(String reason, String why) -> reset(reason, why);
        };
    }

    /** Readers see a snapshot before the log tells of it. What they write meanwhile must not come before its reset. */
    private boolean isInstalling(ClockMap shown, LogExtent extent) {
        return !shown.equals(extent.newest()) && !new CausalContext(storage.lineage(), extent.newest()).covers(shown);
    }

    private Step step(Cursor cursor, long end) throws IOException {
        try {
            request.acquire(changeFeeds.decoders());
            return switch (storage.log().read(cursor.position(), end, nothing, READ_BYTES)) {
                case LogRead.Found(var blocks, long next) -> write(blocks, next - Blocks.writeCount(blocks), cursor);
                case LogRead.Gone() -> new Lost("truncated", "the log no longer goes back that far");
                case LogRead.Damaged _ -> new Lost("damaged", "that part of the log is damaged");
            };
        } finally {
            request.release(changeFeeds.decoders());
        }
    }

    /** @param start the position of the first block, which may be before the cursor */
    private Step write(List<Block> blocks, long start, Cursor from) throws IOException {
        List<Block> shown = blocks.stream()
                .takeWhile(block -> isReadable(held -> held.covers(block.ranges())))
                .toList();
        if (shown.isEmpty() && !blocks.isEmpty()) {
            return new Unreadable(blocks.getFirst().ranges());
        }
        return new Advanced(changes.write(shown, start, from, out::isClientBehind));
    }

    /** The end of the log, once it is readable: a client that reads after hearing of it then misses nothing. */
    private Cursor now() throws IOException {
        LogExtent extent = storage.log().extent();
        awaitReadable(held -> held.covers(extent.newest()));
        return changeFeeds.endOf(extent);
    }

    private Cursor reset(String reason, String why) throws IOException {
        String detail = "Cannot resume: " + why + ". Read the records again; the feed goes on from now.";
        return announce("reset", now(), "{\"reason\":\"" + reason + "\",\"detail\":\"" + detail + "\"}");
    }

    private Cursor announce(String event, Cursor cursor, String data) throws IOException {
        out.write(("id: " + cursor + "\nevent: " + event + "\ndata: " + data + "\n\n").getBytes(UTF_8));
        out.flush();
        return cursor;
    }

    private void awaitReadable(Predicate<CausalContext> isEnough) throws IOException {
        while (!isReadable(isEnough)) {
            keepAlive(": waiting for writes to become readable");
            idle();
        }
    }

    private boolean isReadable(Predicate<CausalContext> isEnough) {
        if (!isEnough.test(readable)) {
            readable = new CausalContext(storage.lineage(), storage.store().applied());
            return isEnough.test(readable);
        }
        return true;
    }

    private void idle() throws IOException {
        request.requireClient();
        LockSupport.parkNanos(POLL_NANOS);
    }

    private void keepAlive(String line) throws IOException {
        if (System.nanoTime() - keptAliveAtNanos > KEEP_ALIVE_NANOS) {
            keptAliveAtNanos = System.nanoTime();
            out.write((line + "\n\n").getBytes(UTF_8));
            out.flush();
        }
    }
}
