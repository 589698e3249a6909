package tideline.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;
import tideline.clock.Coverage;
import tideline.log.Extent;
import tideline.log.Read;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.record.block.Blocks;
import tideline.server.api.Changes.Cursor;
import tideline.server.http.Request;
import tideline.sync.Storage;

/**
 * One subscriber's server-sent events: the log's writes in order, each once a read here would show it. A feed pins
 * nothing. When it cannot go on without a gap it sends {@code reset}, and goes on from now.
 */
final class Subscription {
    private static final int READ_BYTES = 64 * 1024;
    private static final int LARGE_BLOCK_RAW_BYTES = 128 * 1024;
    private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long KEEP_ALIVE_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final Node node;
    private final Storage storage;
    private final Changes changes;
    private final Request request;
    private final @Nullable String collection;
    private final OutputStream out;
    private final Coverage nothing;
    private Coverage readable;
    private long keptAliveAtNanos = System.nanoTime();

    Subscription(Node node, Changes changes, Request request, @Nullable String collection, OutputStream out) {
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

    private Cursor advance(Cursor cursor) throws IOException {
        Extent extent = storage.log().extent();
        if (changes.endOf(extent).installed() != cursor.installed()) {
            return reset("snapshot", "this replica installed a snapshot, whose writes are not in its log");
        }
        if (cursor.position() == extent.end()) {
            idle();
            return cursor;
        }
        return switch (storage.log().read(cursor.position(), extent.end(), nothing, READ_BYTES)) {
            case Read.Found(var blocks, long next) -> send(blocks, cursor, next);
            case Read.Gone() -> reset("truncated", "the log no longer goes back that far");
            case Read.Damaged _ -> reset("damaged", "that part of the log is damaged");
        };
    }

    /** The blocks end at {@code next}. The first may start before the cursor. */
    private Cursor send(List<Block> blocks, Cursor from, long next) throws IOException {
        long position = next - Blocks.writeCount(blocks);
        for (Block block : blocks) {
            awaitReadable(held -> held.covers(block.spans()));
            if (block.rawBytes() > LARGE_BLOCK_RAW_BYTES) {
                sendLarge(block, position, from);
            } else {
                send(block, position, from);
            }
            position += block.writeCount();
        }
        out.flush();
        request.giveWay();
        return from.at(next);
    }

    private void sendLarge(Block block, long blockStart, Cursor from) throws IOException {
        changes.largeBlocks().acquireUninterruptibly();
        try {
            send(block, blockStart, from);
        } finally {
            changes.largeBlocks().release();
        }
    }

    private void send(Block block, long blockStart, Cursor from) throws IOException {
        JsonOutput.write(out, json -> {
            var writer = new RecordWriter(json, storage.lineage());
            long position = blockStart;
            for (Write write : block.writes()) {
                position++;
                if (position > from.position()
                        && (collection == null || collection.equals(write.key().collection()))) {
                    json.writeRaw("id: " + from.at(position) + "\nevent: change\ndata: ");
                    writer.writeChange(write);
                    json.writeRaw("\n\n");
                }
            }
        });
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
        while (!isEnough.test(readable)) {
            readable = new Coverage(storage.lineage(), storage.store().applied());
            if (!isEnough.test(readable)) {
                keepAlive(": waiting for writes to become readable");
                idle();
            }
        }
    }

    private void idle() throws IOException {
        request.giveWay();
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
