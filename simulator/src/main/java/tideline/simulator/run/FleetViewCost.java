package tideline.simulator.run;

import static java.time.Duration.ofSeconds;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tideline.log.LogLimits;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.simulator.world.Fleet;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.sync.model.Role;
import tideline.sync.wire.Codec;
import tideline.sync.wire.Message;

/**
 * Counts what the view of the whole fleet adds to the links of the railway's sixty depots, while trains come and go.
 * The writes are the railway's smallest, and go to few records, so they take fewer bytes than real ones would.
 */
public final class FleetViewCost {
    /**
     * What all depots together sent and received, without framing. A message between two depots counts at both.
     *
     * @param bytesByKind of the messages that arrived, but for those with clock maps, whose size depends on earlier ones
     */
    public record Phase(String name, long seconds, long bytes, long viewBytes, Map<String, Long> bytesByKind) {}

    private static final int DEPOTS = 60;
    private static final int ASSETS = 100;

    private final Fleet fleet;
    private final Consumer<Phase> results;
    private final Map<String, Long> bytesByKind = new TreeMap<>();
    private long viewBytes;

    public FleetViewCost(long seed, Consumer<Phase> results) {
        this.fleet = new Fleet(seed);
        this.results = results;
        fleet.network().setUsualRoute(new NetworkRoute(25, 6_250, 256 << 10));
        fleet.network().eavesdrop(this::count);
        fleet.limitBatches(1 << 20);
        fleet.limitLogs(LogLimits.of(Duration.ofHours(6).toMillis(), 1L << 36));
    }

    public void run(int trains, int writesPerSecond) {
        measure("the whole fleet starts", () -> {
            build(trains);
            keepWriting(writesPerSecond);
            fleet.runFor(ofSeconds(20));
        });
        measure("no link changes", () -> fleet.runFor(ofSeconds(10)));

        List<Runnable> exits = fleet.machinesThatAre(Role.TRAIN).stream()
                .limit(trains * 3L / 10)
                .map(fleet.network()::isolate)
                .toList();
        measure("3 trains in 10 lose their signal", () -> {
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

    private void build(int trains) {
        List<String> depots =
                IntStream.range(0, DEPOTS).mapToObj("depot-%02d"::formatted).toList();
        for (String depot : depots) {
            fleet.addDepot(
                    depot, depots.stream().filter(peer -> !peer.equals(depot)).toArray(String[]::new));
        }
        for (int i = 0; i < trains; i++) {
            fleet.addTrain("train-" + i, depots.get(i % depots.size()), depots.get((i + 1) % depots.size()));
        }
    }

    private void keepWriting(int perSecond) {
        for (int i = 0; i < perSecond; i++) {
            fleet.timeline().after(1 + fleet.random().nextInt(1_000), this::writeReading);
        }
        fleet.timeline().after(1_000, () -> keepWriting(perSecond));
    }

    private void writeReading() {
        RandomGenerator random = fleet.random();
        Key asset = new Key("assets", "A%010d".formatted(random.nextInt(ASSETS)));
        List<Field> reading = List.of(
                Field.of("gauge_um", Integer.toString(random.nextInt(1_430_000, 1_445_001))),
                Field.of("seen_at", Long.toString(fleet.nowMillis())),
                Field.of("wear_um", Integer.toString(random.nextInt(10_000))));
        Machine writer = fleet.anyMachine();
        if (writer.isUp()) {
            fleet.clients().write(writer, List.of(new Edit(Op.PATCH, Merge.LATEST, asset, reading, List.of())));
        }
    }

    private void measure(String name, Runnable events) {
        viewBytes = 0;
        bytesByKind.clear();
        long startMillis = fleet.nowMillis();
        long bytesBefore = depotBytes();
        events.run();
        long seconds = (fleet.nowMillis() - startMillis) / 1000;
        results.accept(new Phase(name, seconds, depotBytes() - bytesBefore, viewBytes, new TreeMap<>(bytesByKind)));
    }

    private void count(Machine from, Machine to, Message message) {
        if (message instanceof Message.MapAnnouncement || message instanceof Message.Request) {
            return;
        }
        int depots = (isDepot(from) ? 1 : 0) + (isDepot(to) ? 1 : 0);
        long bytes = depots
                * Stream.of(new Codec().encode(message))
                        .mapToLong(part -> part.length)
                        .sum();
        bytesByKind.merge(message.getClass().getSimpleName(), bytes, Long::sum);
        if (message instanceof Message.FleetNews || message instanceof Message.RunsRelease) {
            viewBytes += bytes;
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
