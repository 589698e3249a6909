package tideline.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import java.io.IOException;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

/** Set JAZZER_FUZZ=1 to search; otherwise only the seeds are run. */
class HttpFuzzTest {
    static Stream<byte[]> seeds() {
        return Stream.of(
                        "GET /v1/records/c/%C3%A9?limit=1&after=a+b HTTP/1.1\r\nHost: h\r\n\r\nHEAD / HTTP/1.0\r\n\r\n",
                        "PUT /a HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\n{}",
                        "POST /a HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n2\r\n{}\r\n0\r\nTrailer: x\r\n\r\n",
                        "PUT /%f HTTP/1.1\r\nContent-Length: 99999999999\r\nContent-Length: -1\r\n\r\n")
                .map(seed -> seed.getBytes(ISO_8859_1));
    }

    @MethodSource("seeds")
    @FuzzTest(maxDuration = "60s")
    void anyBytesAreAnsweredOrRefusedAndNeverOurFault(byte[] bytes) {
        var channel = new EmbeddedChannel();
        var httpConnection = new HttpConnection(
                channel, new Parsing(), new BodyBudget(Spaces.NO_ROOM, 1 << 20), new HeldPermits(() -> false));
        channel.writeInbound(Unpooled.wrappedBuffer(bytes == null ? new byte[0] : bytes));
        channel.pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);

        httpConnection.run();

        assertFalse(channel.isOpen());
        channel.finishAndReleaseAll();
    }

    static final class Parsing implements Handler {
        @Override
        public Response handle(Request request) throws IOException {
            assertFalse(request.target().path().isEmpty());
            byte[] body = request.body(64, "Send less.");
            return Response.of(200, "text/plain", out -> out.write(body));
        }

        @Override
        public Response explain(Problem problem) {
            assertTrue(problem.status() < 500, problem.detail());
            return Response.of(problem.status(), "text/plain", _ -> {});
        }
    }
}
