package tideline.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.server.TestServer.eventually;

import io.netty.channel.Channel;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tideline.server.TestServer;
import tideline.server.net.Sockets;

@Timeout(120)
class HttpServiceTest implements Handler {
    private static final int MAX_CONNECTIONS = 8;
    private static final int BUDGET_BYTES = 100_000;

    private final Sockets sockets = Sockets.forClients();
    private final HttpService service = new HttpService(this, MAX_CONNECTIONS, BUDGET_BYTES);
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
    void socketsHeldOpenLockNobodyOut() throws Exception {
        for (int i = 0; i < 5 * MAX_CONNECTIONS; i++) {
            send("GET /never-finished");
        }
        assertTrue(finish(send(put("honest", 0, 0))).endsWith("<honest 0>"));
        eventually("the bound holds", () -> service.connectionCount() <= MAX_CONNECTIONS);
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
    void stalledReadersOfLargeAnswersAreFewAndGiveWayToOthers() throws Exception {
        port = sockets.bind(TestServer.ANY_PORT, new HttpService(this, 1_000, BUDGET_BYTES)::serve);
        port.config().setAutoRead(true);
        for (int i = 0; i < HttpService.MAX_LARGE_ANSWERS + 8; i++) {
            send(put("endless", 0, 0));
        }
        for (Socket client : clients) {
            assertEquals('H', client.getInputStream().read());
        }
        assertTrue(mostSending.get() <= HttpService.MAX_LARGE_ANSWERS, mostSending + " were sending at once");
    }

    private void streamEndlessly(Request request, OutputStream out) throws IOException {
        request.awaitTurn();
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
