package tideline.server.api.call;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.server.TestServer.eventually;

import io.netty.channel.Channel;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tideline.base.budget.HeapShare;
import tideline.clock.ClockMap;
import tideline.record.Key;
import tideline.record.entry.EntrySource;
import tideline.record.entry.StoredRecord;
import tideline.record.large.LargeRecord;
import tideline.record.merge.RecordState;
import tideline.server.TestServer;
import tideline.server.api.call.ReadScheduler.Reading;
import tideline.server.http.BodyBudget;
import tideline.server.http.Handler;
import tideline.server.http.HttpService;
import tideline.server.http.Problem;
import tideline.server.http.Request;
import tideline.server.http.Response;
import tideline.server.http.Spaces;
import tideline.server.net.SocketThreads;
import tideline.store.api.RecordCursor;
import tideline.store.api.View;

/** Reads an endless store that notes what is open. {@code /run/N/B} passes N keys and writes B bytes for each. */
@Timeout(120)
class ReadSchedulerTest implements Handler {
    private static final Key WIDE = new Key("c", "wide");

    private final SocketThreads sockets = SocketThreads.forClients();
    private final List<Socket> clients = new ArrayList<>();
    private final Set<View> ordinaryViews = ConcurrentHashMap.newKeySet();
    private final Set<View> lastingViews = ConcurrentHashMap.newKeySet();
    private final Set<View> holdingCursors = ConcurrentHashMap.newKeySet();
    private final AtomicInteger mostViews = new AtomicInteger();
    private final AtomicInteger mostLastingViews = new AtomicInteger();
    private final AtomicInteger recordsMet = new AtomicInteger();
    private final AtomicInteger requests = new AtomicInteger();
    private final CompletableFuture<Boolean> letGo = new CompletableFuture<>();
    private ReadScheduler scheduler;
    private Channel port;

    @TempDir
    Path folder;

    @AfterEach
    void stop() throws IOException {
        for (Socket client : clients) {
            client.close();
        }
        sockets.close();
    }

    @Test
    void aSlowClientOfAPageHoldsNoView() throws Exception {
        start(1 << 30);
        Socket slow = ask("/run/16000/1000");
        assertEquals('H', slow.getInputStream().read());
        assertTrue(ordinaryViews.isEmpty() && lastingViews.isEmpty());
        assertEquals(16_000_000, answerBytes(slow));
    }

    @Test
    void aPageThatOverflowsTheSpoolIsStreamedWholeAndOnce() throws Exception {
        start(0);
        Socket slow = ask("/run/16000/1000");
        assertEquals('H', slow.getInputStream().read());
        assertTrue(ordinaryViews.isEmpty());
        assertEquals(16_000_000, answerBytes(slow));
    }

    @Test
    void stalledClientsOfLongAnswersHoldNoCursorsAndHoldUpNobody() throws Exception {
        start(1 << 30);
        for (int i = 0; i < 5; i++) {
            assertEquals('H', ask("/stream/24000/1000").getInputStream().read());
        }
        eventually("all have paused", holdingCursors::isEmpty);
        assertEquals(10, answerBytes(ask("/stream/1/10")));
        assertEquals(5, lastingViews.size());
        assertEquals(24_000_000, answerBytes(clients.getFirst()));
    }

    @Test
    void stalledClientsOfLongAnswersAreFewAndGiveWayToOthers() throws Exception {
        start(1 << 30);
        for (int i = 0; i < ReadScheduler.MAX_STREAMED + 8; i++) {
            ask("/stream/" + Long.MAX_VALUE + "/1000");
        }
        for (Socket client : clients) {
            assertEquals('H', client.getInputStream().read());
        }
        assertTrue(mostViews.get() <= ReadScheduler.MAX_STREAMED, mostViews + " were open at once");
    }

    @Test
    void pausedReadsTogetherKeepNoMoreThanTheirShareOfTheHeap() throws Exception {
        start(0);
        for (int i = 0; i < 6; i++) {
            ask("/keep/" + Long.MAX_VALUE + "/1000");
        }
        for (Socket client : clients) {
            assertEquals('H', client.getInputStream().read());
        }
        assertTrue(mostLastingViews.get() <= 4, mostLastingViews + " kept a quarter of it each");
    }

    @Test
    void endlessReadsTakeTurnsAndEndWithTheirClients() throws Exception {
        start(1 << 30);
        for (int i = 0; i < 3; i++) {
            ask("/stream/" + Long.MAX_VALUE + "/0");
        }
        eventually("all have begun", () -> lastingViews.size() == 3);
        assertEquals(10, answerBytes(ask("/run/1/10")));
        assertEquals(10, answerBytes(ask("/stream/1/10")));
        for (Socket client : clients.subList(0, 3)) {
            client.setSoLinger(true, 0);
            client.close();
        }
        eventually("all have ended", lastingViews::isEmpty);
    }

    @Test
    void oneRecordThatTakesForEverHoldsUpNoShortReadAndEndsWithItsClient() throws Exception {
        start(1 << 30);
        Socket client = ask("/huge/0/0");
        eventually("it has been moved out of the way", () -> !lastingViews.isEmpty());
        assertEquals(10, answerBytes(ask("/run/1/10")));
        client.setSoLinger(true, 0);
        client.close();
        eventually("it has ended", lastingViews::isEmpty);
    }

    @Test
    void aReadByIdDoesNotQueueBehindQueries() throws Exception {
        start(1 << 30);
        int queries = Runtime.getRuntime().availableProcessors() + 1;
        for (int i = 0; i < queries; i++) {
            ask("/held/0/0");
        }
        try {
            eventually("all have come", () -> requests.get() == queries && !ordinaryViews.isEmpty());
            assertEquals(10, answerBytes(ask("/id/1/10")));
        } finally {
            letGo.complete(true);
        }
    }

    @Test
    void slowReadsThatNeverEndKeepNothingThatAWideRecordNeeds() throws Exception {
        start(1 << 30);
        ask("/slow/0/0");
        eventually("it has met its record", () -> recordsMet.get() >= 2);

        assertEquals(10, answerBytes(ask("/wide/1/10")));
    }

    @Test
    void aReadEndsWithItsClientEvenIfMoreRequestsWereSentBehindIt() throws Exception {
        start(1 << 30);
        Socket client = ask("/stream/" + Long.MAX_VALUE + "/0");
        client.getOutputStream()
                .write("GET /run/1/1 HTTP/1.1\r\n\r\n".repeat(100).getBytes(ISO_8859_1));
        eventually("it has begun", () -> !lastingViews.isEmpty());
        client.close();
        eventually("it has ended", lastingViews::isEmpty);
    }

    @Override
    public Response handle(Request request) {
        List<String> path = request.target().path();
        long keys = Long.parseLong(path.get(1));
        byte[] each = "~".repeat(Integer.parseInt(path.get(2))).getBytes(ISO_8859_1);
        Reading reading = Reading.ofView((view, out) -> {
            assertFalse(Thread.currentThread().isVirtual());
            if (path.getFirst().equals("held")) {
                letGo.join();
            }
            if (List.of("wide", "slow").contains(path.getFirst())) {
                view.find(WIDE);
                recordsMet.incrementAndGet();
            }
            if (List.of("huge", "slow").contains(path.getFirst())) {
                EntrySource entries = ((LargeRecord) view.find(new Key("c", "huge")))
                        .sources()
                        .getFirst();
                while (entries.from(0).hasRemaining()) {
                    Thread.onSpinWait();
                }
            }
            RecordCursor cursor = view.all(null);
            for (long i = 0; i < keys && cursor.next(); i++) {
                out.write(each);
            }
        });
        return Response.of(200, "text/plain", (OutputStream out) -> {
            requests.incrementAndGet();
            switch (path.getFirst()) {
                case "id" -> scheduler.runById(reading, request, out);
                case "slow" -> scheduler.runSlow(reading, 0, request, out);
                case "stream", "wide" -> scheduler.stream(reading, request, out);
                case "keep" -> scheduler.run(reading, HeapShare.PAUSED_QUERIES.bytes() / 4, request, out);
                default -> scheduler.run(reading, request, out);
            }
        });
    }

    @Override
    public Response explain(Problem problem) {
        return Response.of(problem.status(), "text/plain", _ -> {});
    }

    private void start(long diskBytes) throws IOException {
        var spools = Spaces.of(folder, 1 << 20, diskBytes);
        scheduler = new ReadScheduler(
                () -> new Endless(ordinaryViews), () -> new Endless(lastingViews), () -> false, spools);
        port = sockets.bind(TestServer.ANY_PORT, new HttpService(this, 1_000, new BodyBudget(spools, 1))::serve);
        port.config().setAutoRead(true);
    }

    private Socket ask(String path) throws IOException {
        var client = new Socket();
        clients.add(client);
        client.setReceiveBufferSize(64 << 10);
        client.connect((InetSocketAddress) port.localAddress());
        client.getOutputStream().write(("GET " + path + " HTTP/1.0\r\n\r\n").getBytes(ISO_8859_1));
        return client;
    }

    private static int answerBytes(Socket client) throws IOException {
        String answer = new String(client.getInputStream().readAllBytes(), ISO_8859_1);
        return answer.length() - answer.indexOf('~');
    }

    /** Is its own cursor. */
    private final class Endless implements View, RecordCursor {
        private final Set<View> open;

        Endless(Set<View> open) {
            this.open = open;
            open.add(this);
            mostViews.accumulateAndGet(open.size(), Math::max);
            mostLastingViews.accumulateAndGet(lastingViews.size(), Math::max);
        }

        @Override
        public boolean next() {
            holdingCursors.add(this);
            return true;
        }

        @Override
        public void suspend() {
            holdingCursors.remove(this);
        }

        @Override
        public void close() {
            suspend();
            open.remove(this);
        }

        @Override
        public RecordCursor all(Key after) {
            return this;
        }

        @Override
        public RecordCursor scan(String collection, String idPrefix, String afterId) {
            return this;
        }

        @Override
        public ClockMap applied() {
            return ClockMap.EMPTY;
        }

        @Override
        public long step() {
            return 0;
        }

        @Override
        public long highestStamp() {
            return 0;
        }

        @Override
        public Key key() {
            return new Key("c", "deleted");
        }

        @Override
        public StoredRecord stored() {
            return RecordState.EMPTY;
        }

        @Override
        public StoredRecord find(Key key) {
            if (key.equals(WIDE)) {
                InvocationHandler asksForTheWideWindow = (_, _, arguments) -> {
                    ((LongSupplier) arguments[2]).getAsLong();
                    return RecordState.EMPTY;
                };
                return (StoredRecord) Proxy.newProxyInstance(
                        getClass().getClassLoader(), new Class<?>[] {StoredRecord.class}, asksForTheWideWindow);
            }
            return new LargeRecord(List.of(EntrySource.of(new byte[1], 0, 1)));
        }
    }
}
