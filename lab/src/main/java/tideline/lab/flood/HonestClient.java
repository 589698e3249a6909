package tideline.lab.flood;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;

/** An honest client, which must be served whatever others do. Each call is on a new connection, as a newcomer's is. */
record HonestClient(InetSocketAddress replica, Duration patience) {
    private static final String SCAN = "GET /v1/records/bystander?limit=1";

    /** Returns how long the longest of them took. */
    Duration putFor(Duration time) throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        long longestNanos = 0;
        do {
            // A body of some size needs a share of memory, which a small one does not.
            for (int size : new int[] {10, 100_000}) {
                long beforeNanos = System.nanoTime();
                require("200", call("PUT /v1/records/bystander/" + size, "{\"a\":\"" + "x".repeat(size) + "\"}"));
                longestNanos = Math.max(longestNanos, System.nanoTime() - beforeNanos);
            }
            Thread.sleep(20);
        } while (System.nanoTime() - startNanos < time.toNanos());
        return Duration.ofNanos(longestNanos);
    }

    /** Gets its answer only if the work of the clients that have left is given up. Returns how long that took. */
    Duration scan() throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        String status = call(SCAN, "");
        while (status.equals("503") && System.nanoTime() - startNanos < patience.toNanos()) {
            Thread.sleep(100);
            status = call(SCAN, "");
        }
        require("200", status);
        return Duration.ofNanos(System.nanoTime() - startNanos);
    }

    private String call(String start, String body) throws IOException {
        try (var socket = new Socket()) {
            socket.setSoTimeout((int) patience.toMillis());
            socket.connect(replica, (int) patience.toMillis());
            String head = " HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nContent-Length: " + body.length();
            socket.getOutputStream().write((start + head + "\r\n\r\n" + body).getBytes(ISO_8859_1));
            String answer = new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
            return answer.isEmpty() ? "no answer" : answer.split(" ", 3)[1];
        } catch (IOException e) {
            throw new IOException("the honest client's " + start + " failed: " + e, e);
        }
    }

    private static void require(String expected, String status) throws IOException {
        if (!status.equals(expected)) {
            throw new IOException("the honest client got " + status);
        }
    }
}
