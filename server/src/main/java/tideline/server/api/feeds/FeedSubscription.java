package tideline.server.api.feeds;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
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
import tideline.record.range.RangeSet;
import tideline.server.api.auth.Authorisation;
import tideline.server.api.call.BlockingReplica;
import tideline.server.api.call.Call;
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

    /** The end of an install is no step of the store's, so nothing wakes a feed for it. */
    private static final long INSTALL_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private static final long KEEP_ALIVE_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** Where a subscriber stands. The last two are as in {@link Cursor}. */
    record Place(LogPrefix passed, long run, long installed) {
        Cursor id() {
            return Cursor.after(passed, run, installed);
        }
    }

    /** How far one stretch of work got. */
    private sealed interface Step {}

    private record Advanced() implements Step {}

    private record Unreadable(TickRanges writes) implements Step {}

    private record Lost(String reason, String why) implements Step {}

    private static final Lost ANOTHER_DISK = new Lost(
            "another-disk", "that id is from another replica, or from before this disk was replaced or reverted");
    private static final Lost SNAPSHOT =
            new Lost("snapshot", "this replica skipped writes, by installing a snapshot or a compacted transfer");
    private static final Lost TRUNCATED = new Lost("truncated", "the log no longer goes back that far");
    private static final Lost DAMAGED = new Lost("damaged", "that part of the log is damaged");

    private final BlockingReplica replica;
    private final Storage storage;
    private final ChangeFeeds changeFeeds;
    private final Request request;
    private final Authorisation authorisation;
    private final ChangeWriter changes;
    private final SpooledOutput out;
    private final CausalContext nothing;
    private long keptAliveAtNanos = System.nanoTime();

    FeedSubscription(BlockingReplica replica, ChangeFeeds changeFeeds, Call call, RangeSet ranges, SpooledOutput out) {
        this.replica = replica;
        this.storage = replica.storage();
        this.changeFeeds = changeFeeds;
        this.request = call.request();
        this.authorisation = call.authorisation();
        this.changes = new ChangeWriter(storage.lineage(), ranges, out);
        this.out = out;
        this.nothing = new CausalContext(storage.lineage(), ClockMap.EMPTY);
    }

    void follow(@Nullable Cursor start) throws IOException {
        Place place = start == null ? ready(now()) : resume(start);
        while (!replica.isStopping()) {
            place = advance(place);
            // The id moves a subscriber to a quiet collection past the writes that it was not sent.
            keepAlive(": still here\nid: " + place.id());
        }
    }

    private Place resume(Cursor start) throws IOException {
        FeedEpochs epochs = changeFeeds.feedEpochs();
        long run = epochs.runLike(start.run());
        LogExtent extent = storage.log().extent();
        if (!epochs.stillHolds(run, start.position()) || start.position() > extent.end()) {
            return reset(ANOTHER_DISK);
        }
        if (changeFeeds.endOf(extent).installed() != start.installed()) {
            return readyAndReset(start, SNAPSHOT);
        }
        Optional<LogPrefix> found = decoding(() -> Optional.ofNullable(
                LogPrefix.before(storage.log(), storage.lineage(), changeFeeds.writer(), start.position())));
        if (!(found.orElse(null) instanceof LogPrefix passed)) {
            return readyAndReset(
                    start, start.position() < storage.log().extent().start() ? TRUNCATED : DAMAGED);
        }
        // An earlier release's id has no fingerprint, nor has the start of the log.
        if (start.run() != run && !passed.matches(start.fingerprint(run))) {
            return passed.lacksAnOwnHead() ? readyAndReset(start, TRUNCATED) : reset(ANOTHER_DISK);
        }
        return ready(new Place(passed, epochs.current(), start.installed()));
    }

    @SuppressWarnings("ThreadPriorityCheck") // virtual threads are not pre-empted, so the yield is for fairness
    private Place advance(Place place) throws IOException {
        long shownStep = shownStep();
        // In this order: whatever the writers up to this end had read is in the store's map, and then in the log's.
        long end = storage.log().extent().end();
        ClockMap shown = storage.store().applied();
        LogExtent extent = storage.log().extent();
        if (changeFeeds.endOf(extent).installed() != place.installed()) {
            return reset(SNAPSHOT);
        }
        place.passed().forgetUpTo(extent.oldest());
        place.passed().noteConfirmed(changeFeeds.confirmed());
        if (changeFeeds.isInstalling(shown, extent)) {
            requireWanted();
            LockSupport.parkNanos(INSTALL_POLL_NANOS);
            return place;
        }
        if (place.passed().position() == end) {
            awaitStepAfter(shownStep);
            return place;
        }
        Step step = decoding(() -> step(place, end));
        out.flush();
        Thread.yield();
        return switch (step) {
            case Advanced() -> {
                if (place.passed().position() >= end) {
                    // Even if there is more by now, so that a crowd of feeds takes writes in batches.
                    awaitStepAfter(shownStep);
                }
                yield place;
            }
            case Unreadable(TickRanges writes) -> {
                awaitReadable(held -> held.covers(writes));
                yield place;
            }
            case Lost lost -> reset(lost);
        };
    }

    private interface Decoding<T> {
        T run() throws IOException;
    }

    private <T> T decoding(Decoding<T> work) throws IOException {
        try {
            request.acquire(changeFeeds.decoders());
            return work.run();
        } finally {
            request.release(changeFeeds.decoders());
        }
    }

    private Step step(Place place, long end) throws IOException {
        return switch (storage.log().read(place.passed().position(), end, nothing, READ_BYTES)) {
            case LogRead.Found(var blocks, long next) -> write(blocks, next - Blocks.writeCount(blocks), place);
            case LogRead.Gone() -> TRUNCATED;
            case LogRead.Damaged _ -> DAMAGED;
        };
    }

    /** @param start the position of the first block, which may be before the place */
    private Step write(List<Block> blocks, long start, Place place) throws IOException {
        List<Block> shown = blocks.stream()
                .takeWhile(block -> changeFeeds.isReadable(held -> held.covers(block.ranges())))
                .toList();
        if (shown.isEmpty() && !blocks.isEmpty()) {
            return new Unreadable(blocks.getFirst().ranges());
        }
        changes.write(shown, start, place, out::isClientBehind);
        return new Advanced();
    }

    /** The end of the log, once it is readable: a client that reads after hearing of it then misses nothing. */
    private Place now() throws IOException {
        LogExtent extent = storage.log().extent();
        awaitReadable(held -> held.covers(extent.newest()));
        Cursor end = changeFeeds.endOf(extent);
        return new Place(
                decoding(() -> LogPrefix.atEnd(storage.log(), storage.lineage(), changeFeeds.writer(), extent)),
                end.run(),
                end.installed());
    }

    private Place ready(Place place) throws IOException {
        place.passed().noteConfirmed(changeFeeds.confirmed());
        announce("ready", place.id(), "{}");
        return place;
    }

    private Place readyAndReset(Cursor start, Lost lost) throws IOException {
        announce("ready", start, "{}");
        return reset(lost);
    }

    private Place reset(Lost lost) throws IOException {
        String detail = "Cannot resume: " + lost.why() + ". Read the records again; the feed goes on from now.";
        Place place = now();
        place.passed().noteConfirmed(changeFeeds.confirmed());
        announce("reset", place.id(), "{\"reason\":\"" + lost.reason() + "\",\"detail\":\"" + detail + "\"}");
        return place;
    }

    private void announce(String event, Cursor id, String data) throws IOException {
        out.write(("id: " + id + "\nevent: " + event + "\ndata: " + data + "\n\n").getBytes(UTF_8));
        out.flush();
    }

    private void awaitReadable(Predicate<CausalContext> isEnough) throws IOException {
        for (long step = shownStep(); !changeFeeds.isReadable(isEnough); step = shownStep()) {
            keepAlive(": waiting for writes to become readable");
            awaitStepAfter(step);
        }
    }

    private long shownStep() {
        return changeFeeds.subscribers().changes().shownStep();
    }

    private void awaitStepAfter(long step) throws IOException {
        requireWanted();
        changeFeeds.subscribers().feeds().sleep(() -> shownStep() > step || replica.isStopping());
    }

    private void requireWanted() throws IOException {
        request.requireClient();
        authorisation.require();
    }

    private void keepAlive(String line) throws IOException {
        if (System.nanoTime() - keptAliveAtNanos > KEEP_ALIVE_NANOS) {
            keptAliveAtNanos = System.nanoTime();
            out.write((line + "\n\n").getBytes(UTF_8));
            out.flush();
        }
    }
}
