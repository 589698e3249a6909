package tideline.simulator.scripted.link;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Base64;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import tideline.log.LogLimits;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.sync.host.Lane;
import tideline.sync.model.Role;
import tideline.sync.model.SyncTuning;
import tideline.sync.wire.Message;

/** What all trains together can make a depot hold. */
class UploadStormTest extends Script {
    private static final int TRAINS = 30;
    private static final int VALUE_BYTES = 20_000;

    @RepeatedTest(SEEDS)
    void aDepotWhoseLogHangsKeepsOnlyAFewOfTheUploadsAndFetchesTheRestLater() {
        Machine depot = fleet.addDepot("depot-1");
        List<Machine> trains = IntStream.range(0, TRAINS)
                .mapToObj(i -> fleet.addTrain("train-" + i, "depot-1"))
                .toList();
        fleet.converge();
        int[] sent = {0};
        fleet.network()
                .eavesdrop((_, to, message) -> sent[0] += to == depot && message instanceof Message.Writes writes
                        ? writes.blocks().size()
                        : 0);
        depot.leaveRoomFor(0);
        trains.forEach(train -> save(train, Op.PUT, Merge.LATEST, train.toString(), Field.of("photo", noise())));
        fleet.runFor(ofSeconds(20));
        assertTrue(sent[0] >= TRAINS);
        int sentWhileFull = sent[0];

        finish();

        int kept = TRAINS - (sent[0] - sentWhileFull);
        assertTrue(kept < 10, "the depot kept %d uploads in memory".formatted(kept));
    }

    @RepeatedTest(1)
    void aLiveWriteIsLoggedBeforeMostOfTheUploadsThatCameFirst() {
        fleet.tune(new SyncTuning(2, 1 << 18, 1 << 20, 0, 8, 2, 45_000, 0));
        fleet.limitLogs(new LogLimits(3_600_000, 1 << 30, 1 << 20));
        Machine depot = fleet.addDepot("depot-1");
        Machine live = fleet.addTrain("live", "depot-1");
        List<Machine> returning = IntStream.range(0, 8)
                .mapToObj(i -> fleet.addTrain("train-" + i, "depot-1"))
                .toList();
        fleet.converge();
        List<Runnable> exits = returning.stream().map(fleet.network()::isolate).toList();
        for (int photo = 0; photo < 80; photo++) {
            returning.forEach(train -> save(train, Op.PUT, Merge.LATEST, train.toString(), Field.of("photo", noise())));
        }
        fleet.runFor(ofSeconds(11));
        depot.slowDown(Lane.COMMIT, 1_000, 1_001);
        exits.forEach(Runnable::run);
        fleet.runUntil(() -> depot.status().received().writes() >= 40);
        long before = depot.status().received().writes();

        save(live, 1);
        fleet.runUntil(() -> depot.held().containsAll(live.held()));

        long ahead = depot.status().received().writes() - before;
        assertTrue(ahead < 8 * 80 / 3, ahead + " uploaded writes went first");
    }

    @RepeatedTest(1)
    void oneNameHasOnlyAFewLinks() {
        Machine depot = fleet.addDepot("depot-1");
        fleet.converge();
        IntStream.range(0, 100).forEach(instance -> new Thief(depot, Role.TRAIN, instance));
        assertTrue(depot.status().links().size() < 10);
    }

    private String noise() {
        byte[] bytes = new byte[VALUE_BYTES];
        fleet.random().nextBytes(bytes);
        return '"' + Base64.getEncoder().encodeToString(bytes) + '"';
    }
}
