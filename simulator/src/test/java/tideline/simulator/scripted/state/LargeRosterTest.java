package tideline.simulator.scripted.state;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.sync.model.ReplicaState.CURRENT;
import static tideline.sync.model.ReplicaState.RESTORING;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.world.Machine;
import tideline.sync.metadata.Memo;
import tideline.sync.metadata.ReplicaMetadata;
import tideline.sync.metadata.SavedState;
import tideline.sync.model.Role;
import tideline.sync.model.Wait;
import tideline.sync.wire.DialledAddress;
import tideline.sync.wire.Listing;
import tideline.sync.wire.Member;
import tideline.sync.wire.SignatureBytes;
import tideline.sync.wire.StateMessage.Listings;

/** A few replicas run, and their roster also lists thousands of parked trains, with signatures of a real one's size. */
class LargeRosterTest extends RollCallScript {
    private static final int RAILWAY = 2_400;
    private static final int SIGNATURE_BYTES = 500;

    private List<Machine> depots;
    private Machine train;

    @RepeatedTest(1)
    void aNewTrainAndAWipedDepotGetARosterThatIsLargerThanAnyMessage() {
        park(19_000);

        wipe(depots.getFirst());

        isRestoredWhole(depots.getFirst());
        settle();
        assertEquals(19_003, rosterOf(train).size());
        assertEquals(rosterOf(train), rosterOf(depots.getFirst()));
    }

    @RepeatedTest(1)
    void aWipedDepotWaitsForThousandsOfTrainsAndNamesTheFirst() {
        park(RAILWAY);

        wipe(depots.getLast());

        stay(RESTORING, ofSeconds(20), depots.getLast());
        assertEquals(
                Wait.forAnswer("parked-0"),
                depots.getLast().status().waitingFor().getFirst());
        stay(CURRENT, ofSeconds(5), depots.getFirst(), train);
    }

    @RepeatedTest(1)
    void routineSavesAndAReturnFromATunnelDoNotCopyTheRoster() {
        park(RAILWAY);
        byte[] filed = train.disk().readAll("roster");
        int[] listings = {0};
        fleet.network()
                .eavesdrop((_, _, message) -> listings[0] +=
                        message instanceof Listings part ? part.listings().size() : 0);
        keepWriting(train);
        Runnable exit = fleet.network().isolate(train);
        fleet.addTrain("newcomer", "depot-1");
        fleet.runFor(ofSeconds(15));

        exit.run();
        fleet.runFor(ofSeconds(15));

        assertEquals(RAILWAY + 4, rosterOf(train).size());
        assertTrue(Arrays.equals(filed, train.disk().readAll("roster")));
        assertTrue(train.disk().sizeOf(ReplicaMetadata.FILE) < 2_000);
        assertTrue(listings[0] < RAILWAY + 100, "only the newcomer needs them all, but " + listings[0] + " were sent");
    }

    @RepeatedTest(1)
    void aBackupHasTheWholeRoster() {
        park(RAILWAY);

        assertEquals(
                rosterOf(train),
                Memo.parse(Memo.load(train.disk()).toBytes()).state().roster());
    }

    @RepeatedTest(SEEDS)
    void aReplicaWhoseRosterIsDamagedHoldsARollCall() {
        park(100);
        Machine depot = depots.getFirst();
        fleet.network().isolate(train);
        depot.kill();

        depot.disk().open("roster").write(1_000, new byte[] {1, 2, 3});
        depot.start();

        waitsUntilHealed(depot, Wait.forAnswer("train-1"));
        assertEquals(103, rosterOf(depot).size());
    }

    @RepeatedTest(SEEDS)
    void aDepotWithAFullDiskStillRecordsANewMember() {
        park(100);
        Machine depot = depots.getFirst();
        depot.leaveRoomFor(0);

        fleet.addTrain("newcomer", "depot-1");
        fleet.runFor(ofSeconds(5));
        depot.cutPower();

        assertEquals(104, rosterOf(depot).size());
    }

    @RepeatedTest(SEEDS)
    void noPowerCutWhileTheRosterIsWrittenAgainLosesIt() {
        for (int operations = 0; operations < 25; operations++) {
            startAfresh();
            park(20);
            Machine depot = depots.getFirst();
            IntStream.range(0, 20).forEach(i -> fleet.retire("parked-" + i, depots.getLast()));

            depot.cutPowerAfter(operations);
            fleet.timeline().runUntil(() -> !depot.isUp(), 5_000);

            assertEquals(23, rosterOf(depot).size());
        }
    }

    /** They all use depot-2. */
    private void park(int count) {
        depots = addDepots(2);
        Machine home = depots.getLast();
        fleet.converge();
        save(home, 5);
        home.kill();
        ReplicaMetadata was = Memo.load(home.disk());
        SavedState state = was.state();
        List<Listing> roster = Stream.concat(
                        state.roster().stream(), IntStream.range(0, count).mapToObj(LargeRosterTest::parked))
                .toList();
        var larger = new SavedState(
                state.disk(),
                state.losses(),
                roster,
                state.answers(),
                state.backlogs(),
                state.marks(),
                state.ownWrites(),
                false);
        new ReplicaMetadata(
                        was.membership(),
                        was.contacts(),
                        was.confirmed(),
                        was.delivered(),
                        was.leases(),
                        was.doubted(),
                        was.confirmer(),
                        larger)
                .save(home.disk());
        home.start();
        settle();
        train = fleet.addTrain("train-1", "depot-1");
        settle();
    }

    private static Listing parked(int number) {
        var entry = new Member(
                Role.TRAIN,
                number + 1,
                1,
                1,
                0,
                true,
                false,
                false,
                false,
                1,
                "",
                List.of("depot-2"),
                List.of(new DialledAddress("depot-2", false, "depot-2")),
                new SignatureBytes(new byte[SIGNATURE_BYTES]));
        return Listing.of("parked-" + number, entry);
    }

    private static List<Listing> rosterOf(Machine machine) {
        return Memo.load(machine.disk()).state().roster();
    }
}
