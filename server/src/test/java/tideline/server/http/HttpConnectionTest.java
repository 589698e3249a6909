package tideline.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

class HttpConnectionTest {
    @Test
    void aRequestThatWaitsOnlyForACoreDoesNotMakeRoomForOthers() {
        var channel = new EmbeddedChannel();
        var connection = new HttpConnection(
                channel, new HttpFuzzTest.Parsing(), new BodyBudget(Spaces.NO_ROOM, 1), new HeldPermits(() -> false));

        channel.writeInbound(Unpooled.copiedBuffer("GET /v1/status HTTP/1.1\r\n", ISO_8859_1));
        assertNotEquals(HttpConnection.BUSY, connection.dispensableSinceNanos());

        channel.writeInbound(Unpooled.copiedBuffer("Host: h\r\n\r\n", ISO_8859_1));
        assertEquals(HttpConnection.BUSY, connection.dispensableSinceNanos());
        channel.finishAndReleaseAll();
    }
}
