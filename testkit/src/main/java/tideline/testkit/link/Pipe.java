package tideline.testkit.link;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;

/**
 * The bytes under way in one direction of one connection. One thread fills it and another drains it.
 * The end of the stream travels as an empty chunk, so a cut link hides a close as it hides data.
 */
final class Pipe {
    private record Chunk(byte[] bytes, long sentAtNanos) {}

    private final ProxyLane lane;
    private final Queue<Chunk> chunks = new ArrayDeque<>();
    private long queuedBytes;
    private volatile boolean senderGone;

    Pipe(ProxyLane lane) {
        this.lane = lane;
    }

    boolean senderGone() {
        return senderGone;
    }

    /** Reads until the sender closes or fails, stalling it while the window is full. */
    void fill(Socket sender) throws InterruptedException {
        byte[] buffer = new byte[LinkShape.UNLIMITED.chunkBytes()];
        try {
            InputStream in = sender.getInputStream();
            for (int count; (count = in.read(buffer, 0, lane.shape().chunkBytes())) >= 0; ) {
                add(Arrays.copyOf(buffer, count));
            }
        } catch (IOException _) {
            // The far end learns of a reset the way it learns of a close.
        }
        senderGone = true;
        add(new byte[0]);
    }

    /** Delivers chunks as they fall due, and returns once the end of the stream has arrived. */
    void drain(Socket receiver) throws IOException, InterruptedException {
        OutputStream out = receiver.getOutputStream();
        Chunk chunk;
        do {
            chunk = take();
            lane.carry(chunk.bytes().length, chunk.sentAtNanos());
            out.write(chunk.bytes());
        } while (chunk.bytes().length > 0);
    }

    private synchronized void add(byte[] bytes) throws InterruptedException {
        while (queuedBytes >= lane.shape().windowBytes()) {
            wait();
        }
        chunks.add(new Chunk(bytes, System.nanoTime()));
        queuedBytes += bytes.length;
        notifyAll();
    }

    private synchronized Chunk take() throws InterruptedException {
        while (chunks.isEmpty()) {
            wait();
        }
        Chunk chunk = chunks.remove();
        queuedBytes -= chunk.bytes().length;
        notifyAll();
        return chunk;
    }
}
