package tideline.server.api.files;

import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import tideline.base.budget.HeapShare;
import tideline.files.content.FileId;
import tideline.files.link.FileReply;
import tideline.server.api.call.BlockingFiles;
import tideline.server.api.call.Call;
import tideline.server.http.ByteSpool;
import tideline.server.http.Problem;
import tideline.server.http.SpoolSpace;

/**
 * One answer's way through a file. A chunk is several times what a connection may hold, and a client may take minutes to read
 * it. So each chunk goes into the answers' spools at once, and no download holds one while it waits for its client.
 */
record FileDownload(Tools tools, FileId id, @Nullable String writer, Call call) {
    /** How long an answer that has begun waits for its next chunk, unless the call's timeout is longer. */
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    /**
     * What all downloads use.
     *
     * @param chunksInHand between the disk and a spool, which may be slower. Those from a peer come no faster than its link.
     */
    record Tools(BlockingFiles files, SpoolSpace spools, Semaphore chunksInHand) {
        Tools(BlockingFiles files, SpoolSpace spools) {
            this(
                    files,
                    spools,
                    new Semaphore(
                            Math.clamp(HeapShare.ANSWER_SPOOLS.bytes() / 8 / FileId.MAX_CHUNK_BYTES, 2, 16), true));
        }
    }

    /** For an answer with no body. */
    void requireInReach(long deadlineNanos) throws IOException {
        fetch(FileId.HASH_LIST, FileId.HASH_LIST, deadlineNanos);
    }

    /** @param firstDeadlineNanos for the first chunk, before which the answer can still be a refusal */
    void send(ByteRange range, long firstDeadlineNanos, OutputStream out) throws IOException {
        try (var spool = new ByteSpool(tools.spools())) {
            for (long at = range.from(); at < range.until(); ) {
                long deadlineNanos = at == range.from() ? firstDeadlineNanos : laterDeadline();
                byte[] last = spoolFrom(new ByteRange(at, range.until()), deadlineNanos, spool);
                call.authorisation().require();
                while (spool.poll() instanceof byte[] piece) {
                    out.write(piece);
                    at += piece.length;
                }
                out.write(last);
                at += last.length;
                out.flush();
            }
        }
    }

    private byte[] spoolFrom(ByteRange rest, long deadlineNanos, ByteSpool spool) throws IOException {
        int chunk = id.chunkAt(rest.from());
        tools.chunksInHand().acquireUninterruptibly();
        try {
            FileReply stored = tools.files().readIfWhole(id, chunk);
            if (stored.outcome() == FileReply.Outcome.HELD) {
                return spool(stored.bytes(), rest, spool);
            }
        } finally {
            tools.chunksInHand().release();
        }
        return spool(fetch(chunk, id.chunkAt(rest.until() - 1), deadlineNanos), rest, spool);
    }

    /**
     * Spools what the range has of the chunk, but for one last piece, which it returns. If the spool runs out of room, what
     * follows that piece is dropped, and will be read again.
     */
    private byte[] spool(byte[] chunk, ByteRange rest, ByteSpool spool) {
        long chunkOffset = id.offsetOf(id.chunkAt(rest.from()));
        int until = (int) Math.min(chunk.length, rest.until() - chunkOffset);
        for (int from = (int) (rest.from() - chunkOffset); ; from += ByteSpool.PIECE_BYTES) {
            byte[] piece = Arrays.copyOfRange(chunk, from, Math.min(from + ByteSpool.PIECE_BYTES, until));
            if (from + piece.length == until || !spool.offer(piece)) {
                return piece;
            }
        }
    }

    private byte[] fetch(int chunk, int lastChunk, long deadlineNanos) throws IOException {
        FileReply reply = tools.files()
                .read(
                        id,
                        chunk,
                        lastChunk,
                        writer,
                        deadlineNanos,
                        () -> call.request().clientHasGone()
                                || call.authorisation().isWithdrawn());
        call.authorisation().require();
        return switch (reply.outcome()) {
            case HELD -> reply.bytes();
            case GONE ->
                throw new Problem(
                        410,
                        "No member of the fleet has this file. Either nothing referred to it for longer than --file-grace, or"
                                + " its last copy was lost with a disk. Upload it again.");
            default ->
                throw Problem.unavailable(
                        "No replica that has this file is in reach, or its author has yet to send it. Try again, or give a longer timeout.");
        };
    }

    private long laterDeadline() {
        return System.nanoTime() + Math.max(PATIENCE.toNanos(), call.timeout().toNanos());
    }
}
