package tideline.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.server.TestServer.eventually;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tideline.base.budget.Limit;
import tideline.server.TestServer;
import tideline.server.net.SocketThreads;

@Timeout(120)
class HttpServiceTest implements Handler {
    private static final int MAX_CONNECTIONS = 8;
    private static final int BUDGET_BYTES = 100_000;
    private static final int MAX_LARGE_ANSWERS = 4;

    private final SocketThreads sockets = SocketThreads.forClients();
    private final BodyBudget budget = new BodyBudget(Spaces.NO_ROOM, BUDGET_BYTES);
    private final HttpService service = new HttpService(this, MAX_CONNECTIONS, budget);
    private final Semaphore largeAnswers = new Semaphore(MAX_LARGE_ANSWERS, true);
    private final AtomicLong streamed = new AtomicLong();
    private final AtomicLong sending = new AtomicLong();
    private final AtomicLong mostSending = new AtomicLong();
    private final List<Socket> clients = new ArrayList<>();
    private Channel port;

    @Override
    public Response handle(Request request) throws IOException {
        String path = request.target().path().getFirst();
        int length = request.body(1 << 20, "Send less.").length;
        return Response.of(200, "text/plain", out -> {
            out.write(("<" + path + " " + length + ">").getBytes(ISO_8859_1));
            if (path.equals("endless")) {
                streamEndlessly(request, out);
            }
            if (path.equals("page")) {
                out.write(new byte[ByteSpool.PIECE_BYTES - 100]);
            }
            if (path.equals("two-chunks")) {
                out.write(new byte[2 * ByteSpool.PIECE_BYTES - 100]);
            }
            if (path.equals("long")) {
                out.write(new byte[1 << 22]);
            }
            if (path.equals("overflowing")) {
                throw new StackOverflowError();
            }
            if (path.equals("failing")) {
                out.flush();
                throw Problem.unavailable("Too late to say.");
            }
        });
    }

    @Override
    public Response explain(Problem problem) {
        return Response.of(problem.status(), "text/plain", _ -> {});
    }

    @BeforeEach
    void start() throws IOException {
        port = sockets.bind(TestServer.ANY_PORT, service::serve);
        port.config().setAutoRead(true);
    }

    @AfterEach
    void stop() throws IOException {
        for (Socket client : clients) {
            client.close();
        }
        sockets.close();
    }

    @Test
    void pipelinedRequestsAreAnsweredInOrderEvenPastARefusedBody() throws Exception {
        String answers = finish(send(put("first", 3, 3) + put("huge", 2 << 20, 2 << 20) + put("last", 0, 0)));
        assertTrue(answers.matches("(?s).*<first 3>HTTP/1.1 413.*<last 0>"), answers);
    }

    @Test
    void headersAreLimitedInNumberAndSoAreTrailers() throws Exception {
        String allowed = "a:\r\n".repeat(Limit.HEADERS.max());
        assertTrue(finish(send("GET /a HTTP/1.1\r\n" + allowed + "\r\n")).endsWith("<a 0>"));
        assertTrue(finish(send("GET /a HTTP/1.1\r\nb:\r\n" + allowed + "\r\n")).startsWith("HTTP/1.1 431"));
        String chunked = "PUT /a HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n";
        assertTrue(finish(send(chunked + allowed + "b:\r\n\r\n")).startsWith("HTTP/1.1 400"));
    }

    @Test
    void thousandsOfTinyRequestsAndChunksAreAllServed() throws Exception {
        String chunked =
                "PUT /b HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n" + "1\r\nx\r\n".repeat(5000) + "0\r\n\r\n";
        String answers = finish(send("GET /a HTTP/1.1\r\n\r\n".repeat(1000) + chunked));
        assertEquals(1001, answers.split("<a 0>", -1).length);
        assertTrue(answers.endsWith("<b 5000>"));
    }

    @Test
    void aBodyIsInvitedOnlyIfItWillBeTaken() throws Exception {
        String expecting = "PUT /a HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: ";
        assertTrue(finish(send(expecting + "1\r\n\r\nx")).matches("(?s)HTTP/1.1 100.*<a 1>"));
        assertTrue(finish(send(expecting + "9999999\r\n\r\n")).startsWith("HTTP/1.1 413"));
    }

    @RepeatedTest(20)
    void aClientThatHasFinishedSendingStillGetsALongAnswer() throws Exception {
        Socket client = send(put("endless", 1 << 20, 1 << 20));
        client.shutdownOutput();
        Thread.sleep(30);
        client.getInputStream().skipNBytes(16 << 20);
    }

    @Test
    void aStreamThatFailsIsNotMadeToLookWhole() throws Exception {
        String answer = finish(send(put("failing", 0, 0)));
        assertTrue(answer.contains("<failing 0>"), answer);
        assertFalse(answer.endsWith("0\r\n\r\n"), answer);
    }

    @Test
    void withoutChunksAStreamThatFailsEndsInAResetAndOneThatIsWholeDoesNot() throws Exception {
        assertThrows(SocketException.class, () -> finish(send("GET /failing HTTP/1.0\r\n\r\n")));
        assertEquals(
                1 << 22,
                finish(send("GET /long HTTP/1.0\r\n\r\n"))
                        .split("<long 0>", -1)[1]
                        .length());
    }

    @Test
    void bodiesThatTogetherExceedTheBudgetAllGetThrough() throws Exception {
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Future<String>> answers = new ArrayList<>();
            for (int i = 0; i < MAX_CONNECTIONS; i++) {
                answers.add(threads.submit(() -> finish(send(put("large", 1 << 20, 1 << 20)))));
            }
            for (Future<String> answer : answers) {
                assertTrue(answer.get().endsWith("<large 1048576>"), answer.get());
            }
        }
    }

    @Test
    void aSenderThatStallsHoldingTheBudgetCostsOnlyItself() throws Exception {
        Socket stalled = send(put("stalled", 1 << 20, 3 * BUDGET_BYTES));
        eventually("the stalled sender is in somebody's way", () -> {
            assertTrue(finish(send(put("honest", 50_000, 50_000))).endsWith("<honest 50000>"));
            return stalled.getInputStream().available() > 0;
        });
        assertEquals("HTTP/1.1 408", new String(stalled.getInputStream().readNBytes(12), ISO_8859_1));
    }

    @Test
    void aSteadySenderIsWaitedForHoweverLongOthersWait() throws Exception {
        Socket steady = send(put("steady", 1_000_000, 200_000));
        eventually("it holds the budget", () -> budget.heap().availablePermits() == 0);
        Socket waiting = send(put("waiting", 50_000, 50_000));
        for (int i = 0; i < 8; i++) {
            Thread.sleep(450);
            steady.getOutputStream().write(new byte[100_000]);
        }
        assertTrue(finish(steady).endsWith("<steady 1000000>"));
        assertTrue(finish(waiting).endsWith("<waiting 50000>"));
    }

    @Test
    void aBodyThatIsStillArrivingHoldsUpNoOther(@TempDir Path folder) throws Exception {
        var spooling = new BodyBudget(Spaces.of(folder, 50_000, 1 << 30), BUDGET_BYTES);
        port = sockets.bind(TestServer.ANY_PORT, new HttpService(this, MAX_CONNECTIONS, spooling)::serve);
        port.config().setAutoRead(true);
        Socket slow = send(put("slow", 1_000_000, 900_000));
        for (int i = 0; i < 5; i++) {
            assertTrue(finish(send(put("quick", 500_000, 500_000))).endsWith("<quick 500000>"));
        }
        slow.getOutputStream().write(new byte[100_000]);
        assertTrue(finish(slow).endsWith("<slow 1000000>"));
    }

    @Test
    void aFaultInOneRequestFailsThatRequestAlone() throws Exception {
        String answers = finish(send(put("overflowing", 0, 0) + put("next", 0, 0)));
        assertTrue(answers.matches("(?s)HTTP/1.1 500.*<next 0>"), answers);
    }

    @Test
    void socketsHeldOpenLockNobodyOut() throws Exception {
        for (int i = 0; i < 5 * MAX_CONNECTIONS; i++) {
            send("GET /never-finished");
        }
        assertTrue(finish(send(put("honest", 0, 0))).endsWith("<honest 0>"));
        eventually("the bound holds", () -> service.connectionCount() <= MAX_CONNECTIONS);
    }

    @Test
    void answeredConnectionsThatAreNotReadStillCountAndGiveWay() throws Exception {
        Set<Channel> open = ConcurrentHashMap.newKeySet();
        port = sockets.bind(TestServer.ANY_PORT, channel -> {
            channel.config().setOption(ChannelOption.SO_SNDBUF, 1);
            open.add(channel);
            channel.closeFuture().addListener(_ -> open.remove(channel));
            service.serve(channel);
        });
        port.config().setAutoRead(true);

        for (int i = 0; i < 3 * MAX_CONNECTIONS; i++) {
            var stranger = new Socket();
            clients.add(stranger);
            stranger.setReceiveBufferSize(1);
            stranger.connect(port.localAddress());
            stranger.getOutputStream().write("GET /page HTTP/1.1\r\nConnection: close\r\n\r\n".getBytes(ISO_8859_1));
            assertEquals('H', stranger.getInputStream().read());
            assertTrue(open.size() <= 2 * MAX_CONNECTIONS, open.size() + " are open");
        }
    }

    @Test
    void aNewcomerWaitsWhileAllAreBusyAndIsServedOnceTheyAreIdle() throws Exception {
        List<Socket> busy = new ArrayList<>();
        for (int i = 0; i <= MAX_CONNECTIONS; i++) {
            busy.add(send(put("busy", 1, 0)));
        }
        eventually("all are in", () -> service.connectionCount() > MAX_CONNECTIONS);
        Socket newcomer = send(put("newcomer", 0, 0));
        for (Socket client : busy) {
            client.getOutputStream().write('x');
        }
        assertTrue(finish(newcomer).endsWith("<newcomer 0>"));
        for (Socket client : busy) {
            assertTrue(finish(client).endsWith("<busy 1>"));
        }
    }

    @Test
    void sendersThatStallOnEveryConnectionGiveWayToANewcomer() throws Exception {
        for (int i = 0; i <= MAX_CONNECTIONS; i++) {
            send(put("stalled", 1, 0));
        }
        eventually("all are in", () -> service.connectionCount() > MAX_CONNECTIONS);
        assertTrue(finish(send(put("newcomer", 0, 0))).endsWith("<newcomer 0>"));
    }

    @Test
    void clientsThatAreNeverIdleGiveWayToANewcomer() throws Exception {
        byte[] more = put("busy", 0, 0).repeat(100).getBytes(ISO_8859_1);
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Future<Long>> readers = new ArrayList<>();
            for (int i = 0; i <= MAX_CONNECTIONS; i++) {
                Socket busy = send("");
                readers.add(threads.submit(() -> busy.getInputStream().transferTo(OutputStream.nullOutputStream())));
                threads.submit(() -> {
                    while (true) {
                        busy.getOutputStream().write(more);
                    }
                });
            }
            try {
                eventually("one is hung up on", () -> readers.stream().anyMatch(Future::isDone));
                assertTrue(finish(send(put("newcomer", 0, 0))).endsWith("<newcomer 0>"));
            } finally {
                threads.shutdownNow();
            }
        }
    }

    @Test
    void aReaderThatStallsHoldsUpItsAnswerAndNotMemory() throws Exception {
        Socket stalled = send(put("endless", 0, 0));
        eventually("the answer stops growing", () -> {
            long before = streamed.get();
            Thread.sleep(200);
            return before > 0 && before == streamed.get();
        });
        assertTrue(streamed.get() < 32 << 20, streamed + " bytes were taken");
        stalled.close();
        eventually("its thread ends", () -> service.connectionCount() == 0);
    }

    @Test
    void aReaderThatTakesFarLessThanTheSocketHoldsIsSeenToRead() throws Exception {
        var slow = new Socket();
        clients.add(slow);
        slow.setReceiveBufferSize(16 << 10);
        slow.connect(port.localAddress());
        slow.getOutputStream().write(put("endless", 0, 0).getBytes(ISO_8859_1));
        eventually("the answer stops growing", () -> {
            long before = streamed.get();
            Thread.sleep(1500);
            return before > 0 && before == streamed.get();
        });
        long stalledAt = streamed.get();

        slow.getInputStream().skipNBytes(stalledAt / 8);

        eventually("the answer goes on", () -> streamed.get() > stalledAt);
    }

    @Test
    void aConnectionIsNotIdleWhileTheEndOfALongAnswerIsUnsent() throws Exception {
        port = sockets.bind(TestServer.ANY_PORT, channel -> {
            channel.config().setOption(ChannelOption.SO_SNDBUF, 1);
            service.serve(channel);
        });
        port.config().setAutoRead(true);
        var slow = new Socket();
        clients.add(slow);
        slow.setReceiveBufferSize(4 << 10);
        slow.connect(port.localAddress());
        slow.getOutputStream().write(put("two-chunks", 0, 0).getBytes(ISO_8859_1));
        assertEquals('H', slow.getInputStream().read());

        for (int i = 0; i < 3 * MAX_CONNECTIONS; i++) {
            assertEquals('H', send(put("newcomer", 0, 0)).getInputStream().read());
        }

        assertTrue(finish(slow).endsWith("0\r\n\r\n"));
    }

    @Test
    void stalledReadersOfLargeAnswersAreFewAndGiveWayToOthers() throws Exception {
        for (int i = 0; i < 2 * MAX_LARGE_ANSWERS; i++) {
            send(put("endless", 0, 0));
        }
        for (Socket client : clients) {
            assertEquals('H', client.getInputStream().read());
        }
        assertTrue(mostSending.get() <= MAX_LARGE_ANSWERS, mostSending + " were sending at once");
    }

    private void streamEndlessly(Request request, OutputStream out) throws IOException {
        request.acquire(largeAnswers);
        mostSending.accumulateAndGet(sending.incrementAndGet(), Math::max);
        try {
            while (true) {
                out.write(new byte[1024]);
                streamed.addAndGet(1024);
            }
        } finally {
            sending.decrementAndGet();
        }
    }

    private static String put(String path, int declared, int sent) {
        return "PUT /" + path + " HTTP/1.1\r\nContent-Length: " + declared + "\r\n\r\n" + "x".repeat(sent);
    }

    private Socket send(String text) throws IOException {
        var address = (InetSocketAddress) port.localAddress();
        var client = new Socket(address.getAddress(), address.getPort());
        synchronized (clients) {
            clients.add(client);
        }
        client.getOutputStream().write(text.getBytes(ISO_8859_1));
        return client;
    }

    private static String finish(Socket client) throws IOException {
        client.shutdownOutput();
        return new String(client.getInputStream().readAllBytes(), ISO_8859_1);
    }
}
