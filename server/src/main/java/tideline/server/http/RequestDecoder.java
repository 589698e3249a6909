package tideline.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.util.List;
import java.util.function.BooleanSupplier;
import tideline.base.budget.Limit;

/**
 * Netty's decoder, with a bound on what it makes. A header, a chunk or a request of a few bytes becomes objects of
 * thirty times the size, so a bound on bytes is not enough. Headers are counted, and the rest stays undecoded until
 * there is room for it.
 */
@SuppressWarnings("FutureReturnValueIgnored") // a failed write or close ends the channel, which is noticed
final class RequestDecoder extends HttpRequestDecoder {
    private static final int MAX_CHUNK_BYTES = 16 << 10;

    private final Channel channel;
    private final BooleanSupplier hasRoom;
    private volatile boolean midRequest;
    private boolean isDiscarding;

    /** @param hasRoom whether more may be decoded. Whoever makes room calls {@link #resumeIfPaused}. */
    RequestDecoder(Channel channel, BooleanSupplier hasRoom) {
        super(new HttpDecoderConfig()
                .setMaxInitialLineLength(Limit.REQUEST_LINE_BYTES.max())
                .setMaxHeaderSize(Limit.HEADER_BYTES.max())
                .setHeadersFactory(CountedHeaders.FACTORY)
                .setTrailersFactory(CountedHeaders.FACTORY)
                .setMaxChunkSize(MAX_CHUNK_BYTES));
        this.channel = channel;
        this.hasRoom = hasRoom;
    }

    /** Whether some of a request has come, but not all. From any thread. */
    boolean isMidRequest() {
        return midRequest;
    }

    /** From any thread. */
    void resumeIfPaused() {
        if (isPaused()) {
            channel.eventLoop().execute(this::resume);
        }
    }

    /** Reads on, but drops all that is not yet decoded. On the channel's thread. */
    void discardRest() {
        isDiscarding = true;
        resume();
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf bytes, List<Object> out) throws Exception {
        if (isDiscarding) {
            bytes.skipBytes(bytes.readableBytes());
            return;
        }
        if (!hasRoom.getAsBoolean()) {
            channel.config().setAutoRead(false);
        }
        // Asked again, since room may have been made just before the pause could be seen.
        if (hasRoom.getAsBoolean()) {
            channel.config().setAutoRead(true);
            midRequest = true;
            decodeJoiningChunks(context, bytes, out);
            midRequest = out.isEmpty() || !(out.getLast() instanceof LastHttpContent);
        }
    }

    /** Netty reads on whenever a read has yielded nothing, which would pile up the bytes of a paused channel. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) throws Exception {
        if (!isPaused()) {
            super.channelReadComplete(context);
        }
    }

    /** Each part is handed to another thread, which for a chunk of one byte would cost far more than sending it did. */
    private void decodeJoiningChunks(ChannelHandlerContext context, ByteBuf bytes, List<Object> out) throws Exception {
        int start = bytes.readerIndex();
        int before;
        do {
            before = bytes.readerIndex();
            super.decode(context, bytes, out);
        } while (bytes.readerIndex() > before
                && bytes.isReadable()
                && bytes.readerIndex() - start < MAX_CHUNK_BYTES
                && (out.isEmpty() || isMiddleOfBody(out.getLast())));
        if (out.size() > 2) {
            ByteBuf joined = Unpooled.buffer();
            List<Object> parts = List.copyOf(out);
            for (Object part : parts.subList(0, parts.size() - 1)) {
                joined.writeBytes(((HttpContent) part).content());
                ReferenceCountUtil.release(part);
            }
            out.clear();
            out.add(new DefaultHttpContent(joined));
            out.add(parts.getLast());
        }
    }

    private static boolean isMiddleOfBody(Object part) {
        return part instanceof HttpContent && !(part instanceof LastHttpContent);
    }

    /** Calls this handler and not the pipeline, where TLS would swallow a read that has no bytes. */
    private void resume() {
        if (channel.pipeline().context(this) instanceof ChannelHandlerContext context) {
            channel.config().setAutoRead(true);
            try {
                channelRead(context, Unpooled.EMPTY_BUFFER);
            } catch (Exception e) {
                context.fireExceptionCaught(e);
            }
        }
    }

    boolean isPaused() {
        return !channel.config().isAutoRead();
    }

    private static final class CountedHeaders extends DefaultHttpHeaders {
        static final HttpHeadersFactory FACTORY = new HttpHeadersFactory() {
            @Override
            public HttpHeaders newHeaders() {
                return new CountedHeaders();
            }

            @Override
            public HttpHeaders newEmptyHeaders() {
                return newHeaders();
            }
        };

        @Override
        public HttpHeaders add(CharSequence name, Object value) {
            Limit.HEADERS.require(size() + 1L);
            return super.add(name, value);
        }
    }
}
