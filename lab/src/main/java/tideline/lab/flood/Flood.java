package tideline.lab.flood;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.io.Writer;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;

/** Many clients that all send the same request, and stay until this is closed. */
final class Flood implements AutoCloseable {
    enum Manner {
        /** Reads its answer. */
        POLITE,

        /** Does so too, but its request waits for something that never happens. */
        WAITING,

        /** Holds back the last byte of its request. */
        STALLED,

        /** Sends its request over and over, and reads nothing. */
        DEAF
    }

    /** Counted among the statuses, though it is none. */
    static final String NO_RETRY_AFTER = "503 without Retry-After";

    private static final int DEAF_BYTES = 64 << 10;

    private final List<Socket> sockets;
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final Map<String, Integer> statuses = new ConcurrentSkipListMap<>();

    Flood(InetSocketAddress replica, byte[] request, int clients, Manner manner) {
        sockets = Stream.generate(Socket::new).limit(clients).toList();
        for (Socket socket : sockets) {
            threads.execute(() -> {
                try {
                    socket.setSoLinger(true, 0);
                    socket.connect(replica);
                    send(request, manner, socket.getOutputStream());
                    if (manner != Manner.DEAF) {
                        readAnswer(socket);
                    }
                } catch (IOException _) {
                    // A replica may hang up on such a client, and so does close().
                }
            });
        }
    }

    /** How many answers have had each status. */
    Map<String, Integer> statuses() {
        return statuses;
    }

    @Override
    public void close() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
        threads.close();
    }

    private static void send(byte[] request, Manner manner, OutputStream out) throws IOException {
        out.write(request, 0, request.length - (manner == Manner.STALLED ? 1 : 0));
        if (manner == Manner.DEAF) {
            out.write(new String(request, ISO_8859_1)
                    .repeat(DEAF_BYTES / request.length)
                    .getBytes(ISO_8859_1));
        }
    }

    private void readAnswer(Socket socket) throws IOException {
        var answer = new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1), 1024);
        if (answer.readLine() instanceof String start) {
            String status = start.split(" ", 3)[1];
            boolean saysWhen = false;
            while (answer.readLine() instanceof String header && !header.isEmpty()) {
                saysWhen |= header.startsWith("Retry-After:");
            }
            statuses.merge(status.equals("503") && !saysWhen ? NO_RETRY_AFTER : status, 1, Integer::sum);
            answer.transferTo(Writer.nullWriter());
        }
    }
}
