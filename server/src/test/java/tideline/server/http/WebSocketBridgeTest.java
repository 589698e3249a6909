package tideline.server.http;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class WebSocketBridgeTest {
    @Test
    void framesThatComeWhileItIsClosingCostNothing() {
        var closes = new AtomicInteger();
        var tlsThatCannotFinish = new ChannelOutboundHandlerAdapter() {
            @Override
            public void close(ChannelHandlerContext context, ChannelPromise promise) {
                closes.incrementAndGet();
            }
        };
        var channel = new EmbeddedChannel(tlsThatCannotFinish, new WebSocketBridge());

        for (int i = 0; i < 100; i++) {
            channel.writeInbound(new BinaryWebSocketFrame());
        }

        assertEquals(1, closes.get());
        assertEquals(1, channel.outboundMessages().size());
    }
}
