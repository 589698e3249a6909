package tideline.lab.bench.harness;

import java.io.IOException;
import java.util.List;
import tideline.lab.fleet.Api;
import tideline.lab.fleet.ReplicaProcess;
import tideline.lab.prepare.PreparedFolder;
import tideline.record.range.RangeSet;
import tideline.testkit.link.Direction;
import tideline.testkit.link.LinkProxy;

/** A train's replica, and its links to its depots in order of preference. */
public record Train(int number, ReplicaProcess replica, List<LinkProxy> links) {
    public static String nameOf(int number) {
        return "train-" + number;
    }

    public Api api() {
        return replica.api();
    }

    /** Before it first starts. It also keeps the probes by which its lag is measured. */
    public void narrowTo(RangeSet ranges) throws IOException {
        RangeSet scope = ranges.union(RangeSet.parse(List.of("probes")));
        PreparedFolder.narrow(replica.spec().data(), scope);
        replica.respecify(spec -> spec.withScope(scope));
    }

    /** To the depot that it prefers. */
    public LinkProxy link() {
        return links.getFirst();
    }

    /** Both ways, with TLS and handshakes. */
    public long linkBytes() {
        return linkBytes(Direction.OUT) + linkBytes(Direction.BACK);
    }

    public long linkBytes(Direction direction) {
        return links.stream().mapToLong(link -> link.bytes(direction)).sum();
    }
}
