package tideline.server.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.IntConsumer;
import tideline.server.http.ByteSpool;

/**
 * Feeds a link's frames to its socket a slice at a time. Netty copies all that it is given into direct memory, for each
 * socket, and keeps it until the peer has read it. On the socket's thread, but for {@link #send}.
 */
@SuppressWarnings("FutureReturnValueIgnored") // a failed write or close ends the channel, which is noticed
final class FrameWriter {
    private static final int SLICE_BYTES = ByteSpool.PIECE_BYTES;

    /** A frame with its length before it. */
    private sealed interface Unsent {
        ByteBuf nextSlice(int leftBytes) throws IOException;

        void release();
    }

    private record InMemory(ByteBuf bytes, Runnable onRelease) implements Unsent {
        @Override
        public ByteBuf nextSlice(int leftBytes) {
            return bytes.readRetainedSlice(Math.min(leftBytes, SLICE_BYTES));
        }

        @Override
        public void release() {
            bytes.release();
            onRelease.run();
        }
    }

    private record OnDisk(SpooledFrame bytes) implements Unsent {
        @Override
        public ByteBuf nextSlice(int leftBytes) throws IOException {
            return Unpooled.wrappedBuffer(bytes.next());
        }

        @Override
        public void release() {
            bytes.close();
        }
    }

    private record Queued(Unsent frame, int length, int weight) {}

    private final Channel channel;
    private final FrameEncoder encoder;
    private final LinkMemory memory;
    private final IntConsumer onSent;
    private final Queue<Queued> frames = new ArrayDeque<>(2);
    private int slicedBytes;
    private int unwrittenBytes;
    private boolean writing;
    private boolean failed;
    private volatile boolean isFast;

    /** @param onSent hears each frame's weight once the socket has taken all of it */
    FrameWriter(Channel channel, FrameEncoder encoder, LinkMemory memory, IntConsumer onSent) {
        this.channel = channel;
        this.encoder = encoder;
        this.memory = memory;
        this.onSent = onSent;
        channel.closeFuture().addListener(_ -> write());
    }

    /** From the loop. */
    void send(byte[][] parts, int weight) {
        int length = LinkFrames.lengthOf(parts);
        ByteBuf bytes = encoder.encode(parts);
        boolean isSmall = length <= LinkFrames.SMALL_BYTES;
        var held = new LinkMemory.Held(parts, isFast, this::giveWay);
        if (isSmall || memory.hold(held)) {
            var frame = new InMemory(bytes, isSmall ? () -> {} : () -> release(held));
            onSocketsThread(() -> add(new Queued(frame, bytes.readableBytes(), weight)));
        } else {
            onSocketsThread(() -> {
                spool(bytes, weight);
                memory.spooled(length);
            });
        }
    }

    private void release(LinkMemory.Held frame) {
        isFast = frame.isPrompt();
        memory.release(frame);
    }

    /** From any thread. */
    private void giveWay() {
        onSocketsThread(() -> fail(new IOException("the disk is full, and a frame for it gave way to another link's")));
    }

    private void onSocketsThread(Runnable task) {
        try {
            channel.eventLoop().execute(task);
        } catch (RejectedExecutionException _) {
            // The process is stopping.
        }
    }

    private void spool(ByteBuf bytes, int weight) {
        int length = bytes.readableBytes();
        SpooledFrame spooled = memory.spool(length);
        try {
            while (bytes.isReadable() && channel.isOpen()) {
                spooled.addToFile(ByteBufUtil.getBytes(bytes.readSlice(Math.min(bytes.readableBytes(), SLICE_BYTES))));
            }
        } catch (IOException e) {
            fail(e);
        }
        bytes.release();
        add(new Queued(new OnDisk(spooled), length, weight));
    }

    private void add(Queued frame) {
        frames.add(frame);
        write();
    }

    private void write() {
        // A write that the socket takes at once comes back here before it returns.
        if (writing) {
            return;
        }
        writing = true;
        try {
            while (!frames.isEmpty() && unwrittenBytes < SLICE_BYTES && channel.isOpen() && !failed) {
                writeSlice(frames.element());
            }
        } catch (IOException e) {
            fail(e);
        }
        while (!frames.isEmpty() && (failed || !channel.isOpen())) {
            frames.remove().frame().release();
        }
        writing = false;
    }

    private void writeSlice(Queued first) throws IOException {
        ByteBuf slice = first.frame().nextSlice(first.length() - slicedBytes);
        int sliceBytes = slice.readableBytes();
        slicedBytes += sliceBytes;
        unwrittenBytes += sliceBytes;
        boolean isLast = slicedBytes == first.length();
        if (isLast) {
            slicedBytes = 0;
            frames.remove();
        }
        channel.writeAndFlush(slice).addListener(written -> {
            unwrittenBytes -= sliceBytes;
            if (isLast) {
                first.frame().release();
                onSent.accept(first.weight());
            }
            if (!written.isSuccess()) {
                // Whatever came next would follow a gap.
                failed = true;
                channel.close();
            }
            write();
        });
    }

    private void fail(IOException cause) {
        failed = true;
        channel.pipeline().fireExceptionCaught(cause);
    }
}
