package tideline.simulator.scripted.link;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Base64;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.sync.model.Role;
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
