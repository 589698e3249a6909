package tideline.lab.bench.neighbour;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import tideline.lab.bench.harness.Testbed;
import tideline.lab.bench.harness.Train;
import tideline.testkit.link.Bottleneck;
import tideline.testkit.link.LinkProxy;

/** Makes neighbours of some trains that have yet to start. Each has a port of 1 Gbit/s, and dials all the others. */
final class NeighbourLinks {
    private static final double PORT_MEGABITS = 1_000;

    private record Cable(Train from, Train to, LinkProxy proxy) {}

    private final List<Cable> cables = new ArrayList<>();

    NeighbourLinks(Testbed testbed, List<Train> trains) throws IOException {
        List<Bottleneck> ports =
                Stream.generate(Bottleneck::new).limit(trains.size()).toList();
        ports.forEach(port -> port.setRate(PORT_MEGABITS));
        for (Train from : trains) {
            for (Train to : trains.stream().filter(other -> !other.equals(from)).toList()) {
                LinkProxy proxy = testbed.linkTo(to.replica());
                proxy.share(ports.get(trains.indexOf(from)), true);
                proxy.share(ports.get(trains.indexOf(to)), false);
                from.replica().respecify(spec -> spec.withNeighbours(List.of(proxy.address())));
                cables.add(new Cable(from, to, proxy));
            }
        }
    }

    void cut() {
        cables.forEach(cable -> cable.proxy().cut());
    }

    void heal() {
        cables.forEach(cable -> cable.proxy().heal());
    }

    /** As when it drives off: nothing is closed or refused. */
    void cutOff(Train train) {
        cables.stream()
                .filter(cable -> cable.from().equals(train) || cable.to().equals(train))
                .forEach(cable -> cable.proxy().cut());
    }
}
