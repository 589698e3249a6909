package tideline.server.api.feeds;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static tideline.server.TestServer.eventually;

import io.netty.channel.Channel;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.record.range.Scope;
import tideline.server.TestServer;
import tideline.server.api.auth.Authorisation;
import tideline.server.api.auth.Caller;
import tideline.server.api.auth.Tokens.Access;
import tideline.server.api.call.BlockingReplica;
import tideline.server.api.call.Call;
import tideline.server.api.call.Holdings;
import tideline.server.api.call.ScopeCheck;
import tideline.server.api.call.Subscribers;
import tideline.server.http.BodyBudget;
import tideline.server.http.Handler;
import tideline.server.http.HttpService;
import tideline.server.http.Problem;
import tideline.server.http.Request;
import tideline.server.http.Response;
import tideline.server.http.Spaces;
import tideline.server.net.SocketThreads;
import tideline.store.api.Store;
import tideline.store.memtable.StoreChanges;
import tideline.sync.host.Storage;

/** Feeds from a real log, beside a store that can be held at the moment when it shows a snapshot and the log does not. */
@Timeout(120)
class FeedSubscriptionTest implements Handler {
    private static final Tag OF_A_SNAPSHOT = new Tag(7, 1);

    @AutoClose
    private final SocketThreads sockets = SocketThreads.forClients();

    private final AtomicInteger looksAtTheStore = new AtomicInteger();
    private volatile ClockMap onlyInTheStore = ClockMap.EMPTY;
    private ChangeFeeds feeds;

    @Test
    void aWriteIsNotFedWhileItsWriterMayHaveReadASnapshotThatTheFeedHasNotToldOf(@TempDir Path dir) throws Exception {
        try (var depot = TestServer.depot(dir, "depot-1");
                var client = new Socket()) {
            depot.storage().lineage().add(new Clock(OF_A_SNAPSHOT.clock(), "train-1", List.of()));
            var replica = new BlockingReplica(null, null, withHeldStore(depot.storage()), null);
            feeds = new ChangeFeeds(
                    replica,
                    "depot-1",
                    () -> ClockMap.EMPTY,
                    FeedEpochs.begin(dir.resolve("runs"), 1, 0),
                    Subscribers.to(new StoreChanges()),
                    Spaces.NO_ROOM);
            var service = new HttpService(this, 1, new BodyBudget(Spaces.NO_ROOM, 1));
            Channel port = sockets.bind(TestServer.ANY_PORT, service::serve);
            port.config().setAutoRead(true);
            client.connect(port.localAddress());
            client.getOutputStream().write("GET / HTTP/1.0\r\n\r\n".getBytes(UTF_8));
            var lines = new BufferedReader(new InputStreamReader(client.getInputStream(), UTF_8));
            assertEquals("event: ready", nextEvent(lines));

            onlyInTheStore = ClockMap.of(List.of(OF_A_SNAPSHOT));
            depot.put("/v1/records/c/1", "{}").expect(200);
            int before = looksAtTheStore.get();
            eventually("it waits, or feeds the write", () -> {
                while (lines.ready()) {
                    assertFalse(lines.readLine().startsWith("event:"), "it did not wait");
                }
                return looksAtTheStore.get() > before + 10;
            });

            onlyInTheStore = ClockMap.EMPTY;
            assertEquals("event: change", nextEvent(lines));
            replica.beginShutdown();
        }
    }

    @Override
    public Response handle(Request request) {
        var authorisation = new Authorisation(() -> Caller.anonymous(Access.READ), Access.READ);
        return feeds.follow(new Call(
                request,
                request.target(),
                authorisation,
                new ScopeCheck(() -> new Holdings(Scope.ALL, Scope.ALL, Scope.ALL, false), authorisation)));
    }

    @Override
    public Response explain(Problem problem) {
        throw new AssertionError(problem);
    }

    private Storage withHeldStore(Storage real) {
        InvocationHandler applied = (_, _, _) -> {
            looksAtTheStore.incrementAndGet();
            return real.store().applied().join(onlyInTheStore, real.lineage());
        };
        var store = (Store) Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {Store.class}, applied);
        return new Storage(real.disk(), real.lineage(), real.log(), real.outbox(), store, List.of(), real.rangeIndex());
    }

    private static String nextEvent(BufferedReader lines) throws Exception {
        String line;
        do {
            line = lines.readLine();
            assertNotNull(line, "the feed ended");
        } while (!line.startsWith("event:"));
        return line;
    }
}
