package tideline.simulator.scripted.scope;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.RepeatedTest;
import tideline.log.LogLimits;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.range.RangeSet;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.sync.host.Lane;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.SyncTuning;
import tideline.sync.wire.Message;
import tideline.sync.wire.ParcelMessage;

/** Scoped trains that return from ten minutes out, with a fiftieth of the railway's bytes and rates. */
class ScopedStormTest extends Script {
    private static final RangeSet SCOPE = RangeSet.parse(List.of("notes/D1"));

    /** In bytes a millisecond. They stand for 5, 20, 100 and 300 Mbit/s. */
    private static final List<Integer> RATES = List.of(12, 50, 250, 50, 750, 12, 50, 250, 50, 250);

    private final List<Machine> trains = new ArrayList<>();
    private final List<Runnable> returns = new ArrayList<>();

    @RepeatedTest(SEEDS)
    void aSlowTrainsOwnWritesDoNotWaitForItsDownload() {
        Machine depot = sendAway(1);
        Machine train = trains.getFirst();
        for (int i = 0; i < 40; i++) {
            save(train, Op.PUT, Merge.LATEST, "D1-own-" + i, noise(200));
        }

        long backMillis = fleet.nowMillis();
        returns.getFirst().run();
        fleet.runUntil(() -> depot.status().received().writes() >= 40);

        long tookMillis = fleet.nowMillis() - backMillis;
        assertTrue(tookMillis < 5_000, tookMillis + " ms");
        assertEquals(ReplicaState.CATCHING_UP, train.state());
        finish();
    }

    @RepeatedTest(SEEDS)
    void noTrainWaitsInTheQueueOfADepotWhoseLinkIsNearlyIdle() {
        sendAway(20);
        Set<String> queued = new TreeSet<>();
        fleet.network().eavesdrop((_, to, message) -> {
            if (message instanceof Message.Queued place && place.place() > 0) {
                queued.add(to.toString());
            }
        });

        for (Runnable next : returns) {
            next.run();
            fleet.runFor(ofMillis(1_500));
        }
        fleet.runUntil(() -> trains.stream().allMatch(train -> train.state() == ReplicaState.CURRENT));

        assertEquals(Set.of(), queued);
        finish();
    }

    @RepeatedTest(SEEDS)
    void aTrainOnAFastLinkIsSentASliceForEachOfItsCores() {
        Machine depot = sendAway(1);
        Machine train = trains.getFirst();
        fleet.network().setRoute(depot, train, new NetworkRoute(30, 250, 20_000));
        train.slowDown(Lane.BULK, 1_500, 1_501);
        int[] slices = {0};
        fleet.network()
                .eavesdrop((_, to, message) -> slices[0] += to == train && message instanceof Message.Writes ? 1 : 0);

        returns.getFirst().run();
        fleet.runUntil(() -> train.status().received().writes() > 0);

        assertEquals(5, slices[0], "four to unpack, and one to follow them");
        finish();
    }

    @RepeatedTest(SEEDS)
    void aWriteOutsideAScopeIsAdmittedByOneDepotOnly() {
        sendAway(2);

        assertEquals(Set.of(), thoseOfferedAWriteOutsideTheScope());
    }

    @RepeatedTest(SEEDS)
    void aWriteThatWasParkedForLongIsOfferedToNobody() {
        Machine depot = sendAway(2);
        depot.slowDown(Lane.BULK, 1_850, 1_851);
        fleet.at("depot-2").slowDown(Lane.BULK, 1_850, 1_851);
        fleet.network().setRoute(depot, fleet.at("depot-2"), new NetworkRoute(150, 750, 20_000));

        assertEquals(Set.of(), thoseOfferedAWriteOutsideTheScope());
    }

    /** By a depot. */
    private Set<String> thoseOfferedAWriteOutsideTheScope() {
        returns.forEach(Runnable::run);
        trains.forEach(this::runUntilCaughtUp);
        Set<String> offered = new TreeSet<>();
        fleet.network().eavesdrop((from, to, message) -> {
            if (!trains.contains(from)
                    && message instanceof ParcelMessage.Offer offer
                    && !offer.writes().isEmpty()) {
                offered.add(to.toString());
            }
        });
        for (int i = 0; i < 10; i++) {
            save(trains.getLast(), Op.PUT, Merge.KEEP, "outside", noise(10));
            fleet.runFor(ofMillis(5_100));
        }
        assertEquals(1, read(fleet.at("depot-2"), "outside").body().size());
        return offered;
    }

    private Machine sendAway(int count) {
        fleet.limitLogs(new LogLimits(3_600_000, 1 << 30, 16_000));
        fleet.tune(new SyncTuning(2, 20_000, 5_000, 0, 8, 4, 45_000, 0));
        Machine depot = addDepots(2).getFirst();
        for (int i = 0; i < count; i++) {
            trains.add(fleet.addScopedTrain("train-" + i, SCOPE, "depot-1"));
        }
        fleet.converge();
        for (int i = 0; i < count; i++) {
            fleet.network().setRoute(depot, trains.get(i), new NetworkRoute(30, RATES.get(i % RATES.size()), 20_000));
            returns.add(fleet.network().isolate(trains.get(i)));
        }
        fleet.runFor(ofSeconds(11));
        for (int i = 0; i < 110; i++) {
            save(depot, Op.PUT, Merge.LATEST, "D1-" + i, noise(1_400));
        }
        fleet.runFor(ofSeconds(10));
        return depot;
    }

    private Field noise(int sizeBytes) {
        byte[] bytes = new byte[sizeBytes];
        fleet.random().nextBytes(bytes);
        return Field.of("v", '"' + HexFormat.of().formatHex(bytes) + '"');
    }
}
