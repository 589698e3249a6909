package tideline.server.api.mirror;

import static tideline.server.TestServer.eventually;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import tideline.base.disk.FileTrees;
import tideline.clock.ClockMap;
import tideline.server.Config;
import tideline.server.TestServer;
import tideline.server.Tunnel;
import tideline.server.net.Address;
import tideline.sync.model.ReplicaSettings;
import tideline.sync.model.Role;

/** Depots and trains in this process, by name. Each but the first dials the first through a tunnel of its own. */
final class SyncFleet implements AutoCloseable {
    static final String HUB = "depot-1";

    private final Path dir;
    private final Duration retention;
    private final long reclaimAfterMillis;
    private final Map<String, TestServer> running = new ConcurrentHashMap<>();
    private final Map<String, Tunnel> tunnels = new HashMap<>();
    private Address hubAddress = TestServer.ANY_PORT;

    SyncFleet(Path dir, Duration retention, long reclaimAfterMillis, String... others) throws Exception {
        this.dir = dir;
        this.retention = retention;
        this.reclaimAfterMillis = reclaimAfterMillis;
        hubAddress = Address.parse(start(HUB).listenAddress());
        for (String name : others) {
            tunnels.put(name, new Tunnel(hubAddress.toString()));
            start(name);
        }
        converge();
    }

    TestServer get(String name) {
        return running.get(name);
    }

    Tunnel tunnel(String name) {
        return tunnels.get(name);
    }

    TestServer start(String name) throws Exception {
        Role role = name.startsWith("depot") ? Role.DEPOT : Role.TRAIN;
        List<String> peers = name.equals(HUB) ? List.of() : List.of(tunnel(name).address());
        var settings = new ReplicaSettings(name, role, null, peers, null)
                .withNewFleet(running.isEmpty())
                .withReclaimAfter(reclaimAfterMillis);
        Address listen = name.equals(HUB) ? hubAddress : role == Role.DEPOT ? TestServer.ANY_PORT : null;
        running.put(
                name,
                new TestServer(new Config(
                        settings,
                        dir.resolve(name),
                        TestServer.ANY_PORT,
                        listen,
                        retention,
                        1L << 30,
                        Config.Security.LOOPBACK_ONLY)));
        return get(name);
    }

    TestServer restart(String name) throws Exception {
        get(name).close();
        return start(name);
    }

    TestServer wipe(String name) throws Exception {
        get(name).close();
        FileTrees.delete(dir.resolve(name));
        return start(name);
    }

    void converge() throws Exception {
        tunnels.values().forEach(Tunnel::leave);
        eventually("all are current, and hold the same writes", () -> {
            Set<ClockMap> maps = new HashSet<>();
            for (TestServer replica : running.values()) {
                if (replica.get("/v1/me?wait_for=current&timeout=1s").status() != 200) {
                    return false;
                }
                maps.add(replica.storage().store().applied());
            }
            return maps.size() == 1;
        });
    }

    @Override
    public void close() throws IOException {
        running.values().forEach(TestServer::close);
        for (Tunnel tunnel : tunnels.values()) {
            tunnel.close();
        }
    }
}
