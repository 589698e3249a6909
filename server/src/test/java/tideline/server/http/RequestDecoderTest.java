package tideline.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http.HttpContent;
import java.util.List;
import org.junit.jupiter.api.Test;

class RequestDecoderTest {
    @Test
    void whatThereIsNoRoomForStaysUndecodedUntilThereIs() {
        var channel = new EmbeddedChannel();
        var decoder =
                new RequestDecoder(channel, () -> channel.inboundMessages().size() < 2);
        channel.pipeline().addLast(new LikeTls(), decoder);

        channel.writeInbound(Unpooled.copiedBuffer("GET / HTTP/1.1\r\n\r\n".repeat(1000), US_ASCII));
        assertFalse(channel.config().isAutoRead());

        for (int request = 0; request < 1000; request++) {
            assertEquals(2, channel.inboundMessages().size(), "a head and its end");
            channel.releaseInbound();
            decoder.resumeIfPaused();
            channel.runPendingTasks();
        }
    }

    @Test
    void tinyChunksAreJoined() {
        var channel = new EmbeddedChannel();
        channel.pipeline().addLast(new RequestDecoder(channel, () -> true));
        String chunks = "1\r\nx\r\n1\r\ny\r\n".repeat(500) + "0\r\n\r\n";

        channel.writeInbound(
                Unpooled.copiedBuffer("PUT / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n" + chunks, US_ASCII));

        List<Object> parts = List.copyOf(channel.inboundMessages());
        assertEquals(3, parts.size(), "a head, a body and its end");
        assertEquals("xy".repeat(500), ((HttpContent) parts.get(1)).content().toString(US_ASCII));
    }

    /** Passes on bytes, but never a read that has none. */
    private static final class LikeTls extends ByteToMessageDecoder {
        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf bytes, List<Object> out) {
            out.add(bytes.readRetainedSlice(bytes.readableBytes()));
        }
    }
}
