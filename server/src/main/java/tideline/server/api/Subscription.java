package tideline.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;
import tideline.clock.Coverage;
import tideline.clock.Spans;
import tideline.log.Extent;
import tideline.log.Read;
import tideline.record.Write;
import tideline.record.block.Batch;
import tideline.record.block.Block;
import tideline.record.block.Blocks;
import tideline.server.api.Changes.Cursor;
import tideline.server.http.Request;
import tideline.server.http.SpooledOutput;
import tideline.sync.Storage;

/**
 * One subscriber's server-sent events: the log's writes in order, each once a read here would show it. A feed pins
 * nothing: it turns a stretch of the log into text, and lets go of the blocks before it waits for its client. When it
 * cannot go on without a gap it sends {@code reset}, and goes on from now.
 */
final class Subscription {
    private static final int READ_BYTES = 64 * 1024;
    private static final long SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long KEEP_ALIVE_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** How far one stretch of work got. */
    private sealed interface Step {}

    private record Advanced(long position) implements Step {}

    private record Unreadable(long position, Spans writes) implements Step {}

    private record Lost(String reason, String why) implements Step {}

    private final Node node;
    private final Storage storage;
    private final Changes changes;
    private final Request request;
    private final @Nullable String collection;
    private final SpooledOutput out;
    private final Coverage nothing;
    private Coverage readable;
    private long keptAliveAtNanos = System.nanoTime();

    Subscription(Node node, Changes changes, Request request, @Nullable String collection, SpooledOutput out) {
        this.node = node;
        this.storage = node.storage();
        this.changes = changes;
        this.request = request;
        this.collection = collection;
        this.out = out;
        this.nothing = new Coverage(storage.lineage(), ClockMap.EMPTY);
        this.readable = nothing;
    }

    void follow(@Nullable Cursor start) throws IOException {
        Cursor cursor = begin(start);
        while (!node.isStopping()) {
            cursor = advance(cursor);
            // The id moves a subscriber to a quiet collection past the writes that it was not sent.
            keepAlive(": still here\nid: " + cursor);
        }
    }

    private Cursor begin(@Nullable Cursor start) throws IOException {
        if (start == null) {
            return announce("ready", now(), "{}");
        }
        if (!changes.runs().stillHolds(start.run(), start.position())
                || start.position() > storage.log().extent().end()) {
            return reset("another-disk", "that id is from another replica, or from before this disk was replaced");
        }
        return announce("ready", new Cursor(changes.runs().current(), start.position(), start.installed()), "{}");
    }

    @SuppressWarnings("ThreadPriorityCheck") // virtual threads are not pre-empted, so the yield is for fairness
    private Cursor advance(Cursor cursor) throws IOException {
        Extent extent = storage.log().extent();
        if (changes.endOf(extent).installed() != cursor.installed()) {
            return reset("snapshot", "this replica skipped writes, by installing a snapshot or a compacted transfer");
        }
        if (cursor.position() == extent.end()) {
            idle();
            return cursor;
        }
        Step step = step(cursor, extent.end());
        out.flush();
        Thread.yield();
        return switch (step) {
            case Advanced(long position) -> cursor.at(position);
            case Unreadable(long position, Spans writes) -> {
                awaitReadable(held -> held.covers(writes));
                yield cursor.at(position);
            }
            case Lost(String reason, String why) -> reset(reason, why);
        };
    }

    private Step step(Cursor cursor, long end) throws IOException {
        try {
            request.acquire(changes.decoders());
            return switch (storage.log().read(cursor.position(), end, nothing, READ_BYTES)) {
                case Read.Found(var blocks, long next) -> write(blocks, next - Blocks.writeCount(blocks), cursor);
                case Read.Gone() -> new Lost("truncated", "the log no longer goes back that far");
                case Read.Damaged _ -> new Lost("damaged", "that part of the log is damaged");
            };
        } finally {
            request.release(changes.decoders());
        }
    }

    /** @param start the position of the first block, which may be before the cursor */
    private Step write(List<Block> blocks, long start, Cursor from) throws IOException {
        long startNanos = System.nanoTime();
        long position = start;
        for (Block block : blocks) {
            if (!isReadable(held -> held.covers(block.spans()))) {
                return new Unreadable(Math.max(position, from.position()), block.spans());
            }
            position = write(block.batch(), position, from);
            if (out.isClientBehind() || System.nanoTime() - startNanos > SLICE_NANOS) {
                break;
            }
        }
        return new Advanced(position);
    }

    /** Returns the position reached, which is short of the batch's end only if the client is behind. */
    private long write(Batch batch, long start, Cursor from) throws IOException {
        int row = (int) Math.max(0, from.position() - start);
        try (JsonGenerator json = JsonOutput.generator(out)) {
            var writer = new RecordWriter(json, storage.lineage());
            while (row < batch.size()) {
                Write write = batch.write(row++);
                if (collection == null || collection.equals(write.key().collection())) {
                    json.writeRaw("id: " + from.at(start + row) + "\nevent: change\ndata: ");
                    writer.writeChange(write);
                    json.writeRaw("\n\n");
                    if (out.isClientBehind()) {
                        break;
                    }
                }
            }
        }
        return start + row;
    }

    /** The end of the log, once it is readable: a client that reads after hearing of it then misses nothing. */
    private Cursor now() throws IOException {
        Extent extent = storage.log().extent();
        awaitReadable(held -> held.covers(extent.newest()));
        return changes.endOf(extent);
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

    private void awaitReadable(Predicate<Coverage> isEnough) throws IOException {
        while (!isReadable(isEnough)) {
            keepAlive(": waiting for writes to become readable");
            idle();
        }
    }

    private boolean isReadable(Predicate<Coverage> isEnough) {
        if (!isEnough.test(readable)) {
            readable = new Coverage(storage.lineage(), storage.store().applied());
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
