package tideline.simulator.scripted;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import tideline.log.LogLimits;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.simulator.world.Fleet;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.simulator.world.SharedLink;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.SyncTuning;

/**
 * Trains that return to a depot whose own link is the narrow one. It is scenarios/shared-uplink.rig with a 250th of the
 * bytes, so a byte a millisecond stands for 2 Mbit/s, and a write for two seconds of the fleet's. The writes go to so
 * few records that compacting would always be quicker, and only the first part of the rule stands in its way.
 */
public final class Storm {
    public static final SyncTuning TUNING = new SyncTuning(2, 4_000, 4_000, 0, 8, 4, 45_000, 0);
    public static final int DEPOT_RATE = 250;
    static final NetworkRoute TRAIN_LINK = new NetworkRoute(10, 75, 2_500);

    private static final int WRITE_BYTES = 1_400;
    private static final int WRITE_MILLIS = 2_000;
    private static final int RECORDS = 50;

    private final Fleet fleet;
    private final Machine writer;
    private final Map<Machine, Runnable> away = new LinkedHashMap<>();
    private final Map<Machine, Long> backMillis = new LinkedHashMap<>();
    private final Map<Machine, Double> seconds = new LinkedHashMap<>();
    private int writes;
    private boolean writing;

    /** Adds depot-1, and a train that never leaves it and makes all the writes. */
    public Storm(Fleet fleet, SyncTuning tuning) {
        this.fleet = fleet;
        fleet.limitLogs(new LogLimits(3_600_000, 1 << 30, 16_000));
        fleet.tune(tuning);
        fleet.network().setUsualRoute(TRAIN_LINK);
        fleet.addDepot("depot-1");
        writer = fleet.addTrain("writer", "depot-1");
    }

    public List<Machine> addTrains(int count, String... depots) {
        return IntStream.range(0, count)
                .mapToObj(_ -> fleet.addTrain("train-" + fleet.machines().size(), depots))
                .toList();
    }

    public SharedLink cap(String depot, int bytesPerMilli) {
        return fleet.network().share(List.of(fleet.at(depot)), bytesPerMilli, 50);
    }

    public void leave(List<Machine> trains) {
        trains.forEach(train -> away.put(train, fleet.network().isolate(train)));
        fleet.runFor(ofSeconds(11));
    }

    /** The writes of so many minutes, made as fast as the simulator can. */
    public void miss(int minutes) {
        for (int i = 0; i < minutes * 60_000 / WRITE_MILLIS; i++) {
            write();
            fleet.runFor(ofMillis(30));
        }
        fleet.runFor(ofSeconds(2));
    }

    /** The trains come back one after another, in this order, and the fleet goes on writing. */
    public void bringBack(List<Machine> trains, int overMillis) {
        for (int i = 0; i < trains.size(); i++) {
            Machine train = trains.get(i);
            long afterMillis = (long) overMillis * i / trains.size();
            backMillis.put(train, fleet.nowMillis() + afterMillis);
            fleet.timeline().after(afterMillis, away.remove(train));
        }
        if (!writing) {
            writing = true;
            watch(0);
        }
    }

    /** How long each train took to be current, the quickest first. */
    public List<Double> awaitAllCurrent() {
        fleet.runUntil(() -> seconds.size() == backMillis.size());
        writing = false;
        List<Double> sorted = new ArrayList<>(seconds.values());
        sorted.sort(null);
        return sorted;
    }

    public double secondsOf(Machine train) {
        return seconds.get(train);
    }

    private void watch(int elapsedMillis) {
        if (elapsedMillis % WRITE_MILLIS == 0) {
            write();
        }
        backMillis.forEach((train, millis) -> {
            if (train.state() == ReplicaState.CURRENT) {
                seconds.putIfAbsent(train, (fleet.nowMillis() - millis) / 1e3);
            }
        });
        fleet.timeline().after(250, () -> {
            if (writing) {
                watch(elapsedMillis + 250);
            }
        });
    }

    private void write() {
        byte[] noise = new byte[WRITE_BYTES];
        fleet.random().nextBytes(noise);
        Field field = Field.of("v", '"' + HexFormat.of().formatHex(noise) + '"');
        Key key = new Key("notes", "r" + writes++ % RECORDS);
        fleet.clients().write(writer, List.of(new Edit(Op.PUT, Merge.LATEST, key, List.of(field), List.of())));
    }
}
