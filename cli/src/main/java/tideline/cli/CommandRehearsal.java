package tideline.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.stream.Stream;

/**
 * As {@link StartupRehearsal}, for the cache of the short commands. They call a stub, since a replica in this process
 * would put all its classes in their cache.
 */
public final class CommandRehearsal {
    private static final String RECORD =
            "\"id\":\"A1\",\"body\":{\"n\":[1.5]},\"tag\":\"a:1:1\",\"conflicts\":{},\"written_at_millis\":1";

    /** It will do as a record, a page of them or a batch's tags. */
    private static final String ANSWER = "{" + RECORD + ",\"tags\":[\"a:1:1\"],\"records\":[{" + RECORD + "}]}";

    private CommandRehearsal() {}

    public static void main(String[] args) throws IOException {
        try (var stub = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            Thread.ofPlatform().daemon().start(() -> answerAll(stub));
            String url = "--url=http://127.0.0.1:" + stub.getLocalPort();
            for (String command : List.of("get c A1", "get --json c A1", "put c A1 {}", "delete c A1", "scan c")) {
                String[] words = Stream.concat(Stream.of(command.split(" ")), Stream.of(url))
                        .toArray(String[]::new);
                if (TidelineCommand.commandLine(words).execute(words) != 0) {
                    throw new IOException("'" + command + "' failed");
                }
            }
        }
    }

    private static void answerAll(ServerSocket stub) {
        while (!stub.isClosed()) {
            try (Socket socket = stub.accept()) {
                var request = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
                request.readLine();
                String head = "HTTP/1.1 200 OK\r\nTideline-State: current\r\nETag: \"1\"\r\nConnection: close\r\n";
                socket.getOutputStream()
                        .write((head + "Content-Length: " + ANSWER.length() + "\r\n\r\n" + ANSWER).getBytes(UTF_8));
                // Closing with some of the request unread would reset the connection.
                request.skip(Long.MAX_VALUE);
            } catch (IOException _) {
                // The command reports it, or the rehearsal is over.
            }
        }
    }
}
