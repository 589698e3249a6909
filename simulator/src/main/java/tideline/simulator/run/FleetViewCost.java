package tideline.simulator.run;

import static java.time.Duration.ofSeconds;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import tideline.simulator.world.Fleet;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.sync.model.Role;
import tideline.sync.wire.Codec;
import tideline.sync.wire.Message;

/**
 * Counts what the view of the whole fleet adds to the depots' links. Hardly anything is written, so the links carry
 * little but heartbeats, and the view's share is far larger than in a working fleet.
 */
public final class FleetViewCost {
    /** What all depots together sent and received, without framing. A message between two depots counts at both. */
    public record Phase(String name, long seconds, long viewMessages, long viewBytes, long messages, long bytes) {}

    private static final int REPLICAS_TO_A_DEPOT = 40;

    private final Fleet fleet;
    private final Consumer<Phase> results;
    private long viewMessages;
    private long viewBytes;
    private long messages;

    public FleetViewCost(long seed, Consumer<Phase> results) {
        this.fleet = new Fleet(seed);
        this.results = results;
        fleet.network().setUsualRoute(new NetworkRoute(25, 6_250, 256 << 10));
        fleet.network().eavesdrop(this::count);
    }

    public void run(int replicas) {
        measure("the whole fleet starts", () -> {
            build(replicas);
            fleet.runFor(ofSeconds(20));
        });
        measure("at rest", () -> fleet.runFor(ofSeconds(10)));

        List<Runnable> exits = fleet.machinesThatAre(Role.TRAIN).stream()
                .limit(replicas * 7L / 24)
                .map(fleet.network()::isolate)
                .toList();
        measure("7 in 24 lose their signal", () -> {
            fleet.clients().write(fleet.machines().getFirst(), 1);
            fleet.runFor(ofSeconds(20));
        });
        measure("they return within a minute", () -> {
            exits.forEach(exit -> fleet.timeline().after(fleet.random().nextLong(60_000), exit));
            fleet.runFor(ofSeconds(70));
        });

        Machine depot = fleet.machinesThatAre(Role.DEPOT).getLast();
        depot.kill();
        measure("a depot restarts", () -> {
            fleet.runFor(ofSeconds(5));
            depot.start();
            fleet.runFor(ofSeconds(15));
        });
    }

    private void build(int replicas) {
        List<String> depots = IntStream.range(0, Math.max(2, replicas / REPLICAS_TO_A_DEPOT))
                .mapToObj("depot-%02d"::formatted)
                .toList();
        for (String depot : depots) {
            fleet.addDepot(
                    depot, depots.stream().filter(peer -> !peer.equals(depot)).toArray(String[]::new));
        }
        for (int i = 0; i < replicas - depots.size(); i++) {
            fleet.addTrain("train-" + i, depots.get(i % depots.size()), depots.get((i + 1) % depots.size()));
        }
    }

    private void measure(String name, Runnable events) {
        viewMessages = viewBytes = messages = 0;
        long startMillis = fleet.nowMillis();
        long bytesBefore = depotBytes();
        events.run();
        long seconds = (fleet.nowMillis() - startMillis) / 1000;
        results.accept(new Phase(name, seconds, viewMessages, viewBytes, messages, depotBytes() - bytesBefore));
    }

    private void count(Machine from, Machine to, Message message) {
        int depots = (isDepot(from) ? 1 : 0) + (isDepot(to) ? 1 : 0);
        messages += depots;
        if (message instanceof Message.FleetNews || message instanceof Message.RunsRelease) {
            viewMessages += depots;
            viewBytes += (long) depots * new Codec().encode(message)[0].length;
        }
    }

    private long depotBytes() {
        return fleet.machinesThatAre(Role.DEPOT).stream()
                .filter(Machine::isUp)
                .map(Machine::status)
                .mapToLong(status -> status.received().bytes() + status.sent().bytes())
                .sum();
    }

    private static boolean isDepot(Machine machine) {
        return machine.settings().role() == Role.DEPOT;
    }
}
