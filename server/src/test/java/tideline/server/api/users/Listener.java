package tideline.server.api.users;

import static java.nio.charset.StandardCharsets.UTF_8;
import static tideline.server.TestServer.eventually;

import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.WebSocket;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletionStage;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.server.TestServer;

/** Keeps all that an event stream says, as one text. */
final class Listener implements AutoCloseable, WebSocket.Listener {
    static final String CLOSED_IN_ORDER = "(close frame)";

    private volatile String heard = "";
    private volatile boolean hasEnded;
    private Runnable hangUp = () -> {};

    static Listener overHttp(HttpRequest.Builder request) throws Exception {
        var listener = new Listener();
        Stream<String> lines =
                TestServer.HTTP.send(request.build(), BodyHandlers.ofLines()).body();
        listener.hangUp = lines::close;
        Thread.ofVirtual().start(() -> {
            try {
                lines.forEach(line -> listener.hear(line + "\n"));
            } catch (UncheckedIOException _) {
                // A stream that loses its rights is cut off.
            }
            listener.hasEnded = true;
        });
        return listener;
    }

    static Listener overWebSocket(TestServer replica, String path) {
        var listener = new Listener();
        URI address = URI.create("ws://" + replica.httpAddress() + path);
        listener.hangUp = TestServer.HTTP
                .newWebSocketBuilder()
                .buildAsync(address, listener)
                .join()::abort;
        return listener;
    }

    /** Returns all that it has said once that includes a text, or once it has ended. */
    String until(String text) throws Exception {
        eventually(text, () -> hasEnded || heard.contains(text));
        return heard;
    }

    String untilItEnds() throws Exception {
        eventually("the end of the stream that said " + heard, () -> hasEnded);
        return heard;
    }

    @Override
    public void onOpen(WebSocket from) {
        from.request(Long.MAX_VALUE);
    }

    @Override
    public @Nullable CompletionStage<?> onBinary(WebSocket from, ByteBuffer bytes, boolean last) {
        return onText(from, UTF_8.decode(bytes), last);
    }

    @Override
    public @Nullable CompletionStage<?> onText(WebSocket from, CharSequence text, boolean last) {
        hear(text.toString());

        return null;
    }

    @Override
    public @Nullable CompletionStage<?> onClose(WebSocket from, int status, String reason) {
        hear(status == 1001 ? CLOSED_IN_ORDER : "");
        hasEnded = true;
        return null;
    }

    @Override
    public void onError(WebSocket from, Throwable failure) {
        hasEnded = true;
    }

    @Override
    public void close() {
        hangUp.run();
    }

    private synchronized void hear(String text) {
        heard += text;
    }
}
