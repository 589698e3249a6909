package tideline.simulator.scripted.custody;

import static java.time.Duration.ofSeconds;

import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.scripted.ExpectedToFail;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.DiskImage;
import tideline.simulator.world.Machine;

/** After several disks have failed, a train has the only copies of some writes, and the depots must take them. */
class StrandedWritesTest extends Script {
    private static final int BACKLOG_BYTES = 200_000;

    @ExpectedToFail(bug = "N341", saying = "replicas differ")
    @RepeatedTest(1)
    void aCarrierThatHasLostItsOutboxDeliversTheWritesOfAWipedNeighbour() {
        loseTheSignatures();

        finish();
    }

    @RepeatedTest(1)
    void itDoesOnceAnOperatorTrustsIt() {
        loseTheSignatures();
        Machine depot = fleet.at("depot-1");
        fleet.runFor(ofSeconds(20));

        depot.loop().schedule(0, () -> depot.replica().waiveSignatures("carrier"));
        runUntilCaughtUp(depot);

        finish();
    }

    @RepeatedTest(1)
    void anOnlyDepotTakesATrainsSnapshotThoughItHasNoRoomForItsParcels() {
        wipeTheDepotsBehindABacklog(1);

        finish();
    }

    @RepeatedTest(1)
    void alsoUnderTls() {
        fleet.issueCertificates();
        wipeTheDepotsBehindABacklog(1);

        finish();
    }

    @ExpectedToFail(bug = "N344", saying = "replicas differ")
    @RepeatedTest(1)
    void soDoesOneOfTwoDepotsThatAreBothEmpty() {
        wipeTheDepotsBehindABacklog(2);

        finish();
    }

    private void loseTheSignatures() {
        fleet.issueCertificates();
        fleet.addDepot("depot-1");
        fleet.neighbours(List.of("writer", "carrier"));
        Machine writer = fleet.addTrain("writer", "depot-1");
        Machine carrier = fleet.addTrain("carrier", "depot-1");
        fleet.runFor(ofSeconds(40));
        Runnable exit = fleet.cutOffFromDepots(List.of(writer, carrier));
        save(writer, 5);
        runUntilCaughtUp(carrier);
        writer.restore(DiskImage.blank());
        carrier.loseOutbox();
        fleet.loseOutboxesWithLogs();
        carrier.start();
        exit.run();
    }

    private void wipeTheDepotsBehindABacklog(int count) {
        fleet.clients().use(10, 200);
        List<Machine> depots = addDepots(count);
        Machine train = fleet.addTrain("train-1", "depot-1");
        keepWriting(depots.getFirst());
        fleet.runFor(BEYOND_RETENTION);
        keepWriting();
        fleet.converge();
        fleet.network().isolate(train);
        while (train.status().outbox().outboxBytes() < BACKLOG_BYTES) {
            save(train, 20);
        }
        for (Machine depot : depots) {
            depot.restore(DiskImage.blank());
            depot.start();
            depot.limitDisk(BACKLOG_BYTES);
        }
    }
}
