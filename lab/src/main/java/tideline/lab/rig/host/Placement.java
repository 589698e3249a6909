package tideline.lab.rig.host;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.lab.fleet.ReplicaProcess;
import tideline.lab.fleet.ReplicaSpec;
import tideline.lab.rig.scenario.Layout;
import tideline.lab.rig.scenario.Scenario;
import tideline.lab.workload.Workload;
import tideline.server.certs.CertificateAuthority;
import tideline.sync.model.Role;
import tideline.testkit.link.LinkProxy;

/**
 * Where the replicas of a run are. The hosts agree on it without talking: a host's n-th replica listens for links on
 * {@code firstPort + 2n}, and for its clients, on loopback, on the port after that.
 *
 * @param hosts the name or address of every host
 * @param index which of them this is, from 0
 * @param data the folder for this host's replicas
 * @param authority signs their certificates, and is the same on every host; or null for links without TLS
 */
public record Placement(
        List<String> hosts,
        int index,
        int firstPort,
        boolean depotsAlone,
        Path data,
        Releases releases,
        @Nullable CertificateAuthority authority) {
    public Placement {
        Objects.checkIndex(index, hosts.size());
    }

    String name() {
        return "host-" + index;
    }

    /** This host's replicas, wired but not started. */
    List<HostedReplica> members(Scenario scenario, Workload workload) throws IOException {
        List<List<String>> shares = scenario.layout().shareOut(hosts.size(), depotsAlone);
        Map<String, InetSocketAddress> addresses = new HashMap<>();
        for (int host = 0; host < hosts.size(); host++) {
            List<String> share = shares.get(host);
            for (int slot = 0; slot < share.size(); slot++) {
                addresses.put(share.get(slot), new InetSocketAddress(hosts.get(host), firstPort + 2 * slot));
            }
        }
        List<HostedReplica> members = new ArrayList<>();
        for (String name : shares.get(index)) {
            List<DialledLink> links = new ArrayList<>();
            Layout layout = scenario.layout();
            for (String peer : Stream.concat(layout.peersOf(name).stream(), layout.neighboursOf(name).stream())
                    .toList()) {
                links.add(new DialledLink(name, peer, LinkProxy.to(Objects.requireNonNull(addresses.get(peer)))));
            }
            if (scenario.gapMinutes().containsKey(name)) {
                links.forEach(link -> link.proxy().cut()); // Or it would catch up before the timeline begins.
            }
            int port = Objects.requireNonNull(addresses.get(name)).getPort();
            ReplicaSpec spec = spec(name, port, links, scenario)
                    .withScope(scenario.scopeOf(name, workload).ranges());
            members.add(new HostedReplica(new ReplicaProcess(spec), links, releases));
        }
        return members;
    }

    private ReplicaSpec spec(String name, int port, List<DialledLink> links, Scenario scenario) throws IOException {
        InetSocketAddress link =
                hosts.size() == 1 ? ReplicaSpec.loopback(port) : new InetSocketAddress("0.0.0.0", port);
        ReplicaSpec spec = ReplicaSpec.at(
                        name, Layout.role(name), data.resolve(name), ReplicaSpec.loopback(port + 1), link)
                .withLauncher(releases.previous())
                .withPeers(addressesOf(links, Role.DEPOT))
                .withNeighbours(addressesOf(links, Role.TRAIN))
                .withFlags(scenario.serveFlags().toArray(String[]::new))
                .withJavaOptions(scenario.javaOptions().toArray(String[]::new));
        if (authority != null) {
            spec = spec.withTls(authority);
        }
        // In a real fleet no train takes cores from a depot, or from the network that the rig's proxies stand for.
        return spec.role() == Role.TRAIN
                ? spec.yielding().withJavaOptions(scenario.trainJavaOptions().toArray(String[]::new))
                : spec;
    }

    private static List<InetSocketAddress> addressesOf(List<DialledLink> links, Role peers) {
        return links.stream()
                .filter(link -> Layout.role(link.peer()) == peers)
                .map(link -> link.proxy().address())
                .toList();
    }
}
