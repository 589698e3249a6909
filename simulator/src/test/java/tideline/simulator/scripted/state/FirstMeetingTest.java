package tideline.simulator.scripted.state;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static tideline.sync.model.ReplicaState.CURRENT;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.world.Machine;
import tideline.sync.model.ReplicaSettings;
import tideline.sync.model.Wait;
import tideline.sync.wire.StateMessage;

/** A lost disk may have first met a member while both were cut off. Their settings show who that can have been. */
class FirstMeetingTest extends RollCallScript {
    @BeforeEach
    void issueCertificates() {
        fleet.issueCertificates();
    }

    @RepeatedTest(SEEDS)
    void aWipedTrainWaitsForANeighbourThatItFirstFoundInATunnel() {
        fleet.addDepot("depot-1");
        fleet.neighbours(List.of(ReplicaSettings.AUTO));
        Machine writer = fleet.addTrain("train-1", "depot-1");
        Machine holder = fleet.addTrain("train-2", "depot-1");
        settle();

        meetInATunnel(writer, holder, () -> find(writer, "train-2"));

        waitsUntilHealed(writer, Wait.forAnswer("train-2"));
    }

    @RepeatedTest(SEEDS)
    void aWipedTrainWaitsForANeighbourThatListsItAndFirstReachedItInATunnel() {
        fleet.addDepot("depot-1");
        Machine writer = addYard(2, "depot-1").getFirst();
        fleet.neighbours(List.of("train-1"));
        Machine holder = fleet.addTrain("train-3", "depot-1");
        Runnable couple = fleet.network().separate(writer, holder);
        fleet.runFor(ofSeconds(15));

        meetInATunnel(writer, holder, couple);

        waitsUntilHealed(writer, Wait.forAnswer("train-3"));
    }

    @RepeatedTest(SEEDS)
    void aWipedTrainWaitsForAListedNeighbourThatNoDepotHasHeardOf() {
        Machine depot = fleet.addDepot("depot-1");
        fleet.neighbours(List.of("train-1", "train-2"));
        Machine writer = fleet.addTrain("train-1", "depot-1");
        Machine holder = fleet.addTrain("train-2", "depot-1");
        fleet.network().separate(holder, depot);
        Runnable couple = fleet.network().separate(writer, holder);
        fleet.runFor(ofSeconds(15));

        meetInATunnel(writer, holder, couple);

        waitsUntilHealed(writer, Wait.forAnswerAt("train-2"));
    }

    @RepeatedTest(SEEDS)
    void aWipedDepotWaitsForATrainThatListsItAndFirstReachedItWhileItWasCutOff() {
        List<Machine> depots = addDepots(3);
        Machine lost = depots.getFirst();
        settle();
        Machine train = fleet.addTrain("train-1", "depot-2", "depot-1");
        Runnable arrive = fleet.network().separate(train, lost);
        fleet.runFor(ofSeconds(15));
        fleet.network().separate(train, depots.get(1));
        List<Runnable> rejoin = depots.subList(1, 3).stream()
                .map(other -> fleet.network().separate(lost, other))
                .toList();
        arrive.run();
        handOverAndWipe(lost, train);
        rejoin.forEach(Runnable::run);

        waitsUntilHealed(lost, Wait.forAnswer("train-1"));
    }

    @RepeatedTest(SEEDS)
    void aWipedHubWaitsForAListedDepotThatItsSpokesNeverHeardOfAndServesThemMeanwhile() {
        Machine hub = fleet.addDepot("depot-1");
        List<Machine> spokes =
                List.of(fleet.addDepot("depot-3", "depot-1"), fleet.addDepot("depot-4", "depot-1", "depot-3"));
        Machine train = fleet.addTrain("train-1", "depot-1");
        settle();
        List<Runnable> rejoin = List.of(spokes.getFirst(), spokes.getLast(), train).stream()
                .map(other -> fleet.network().separate(hub, other))
                .toList();
        Machine holder = fleet.addDepot("depot-2", "depot-1");
        listPeers(hub, "depot-2");
        handOverAndWipe(hub, holder);
        rejoin.forEach(Runnable::run);

        fleet.runFor(ofSeconds(20));
        stay(CURRENT, ofSeconds(10), spokes.getFirst(), spokes.getLast(), train);
        waitsUntilHealed(hub, Wait.forAnswerAt("depot-2"));
    }

    @RepeatedTest(SEEDS)
    void aWipedDepotWaitsForAListedDepotThatItsOnlyTrainNeverHeardOf() {
        Machine depot = fleet.addDepot("depot-1");
        Machine train = fleet.addTrain("train-1", "depot-1");
        settle();
        Runnable exit = fleet.network().isolate(train);
        Machine holder = fleet.addDepot("depot-2", "depot-1");
        listPeers(depot, "depot-2");
        handOverAndWipe(depot, holder);
        exit.run();

        waitsUntilHealed(depot, Wait.forAnswerAt("depot-2"));
    }

    @RepeatedTest(SEEDS)
    void aWipedDepotWaitsForAnUnlistedDepotThatOnlyATrainHasMet() {
        List<Machine> depots = addDepots(2);
        Machine lost = depots.getFirst();
        settle();
        Runnable rejoin = fleet.network().isolate(depots.getLast());
        Machine holder = fleet.addDepot("depot-3", "depot-1");
        Machine train = fleet.addTrain("train-1", "depot-3", "depot-2");
        become(CURRENT, train);
        fleet.runFor(ofSeconds(2));
        fleet.network().separate(train, holder);
        save(lost, 5);
        runUntilCaughtUp(holder);
        fleet.network().isolate(holder);
        lost.cutPower();
        rejoin.run();
        fleet.runFor(ofSeconds(20));
        wipe(lost);

        waitsUntilHealed(lost, Wait.forAnswer("depot-3"));
    }

    @RepeatedTest(SEEDS)
    void aListedAddressOfARetiredDepotIsNotWaitedFor() {
        List<Machine> depots = addDepots(3);
        settle();
        fleet.scrap(depots.getLast());
        fleet.runFor(ofSeconds(12));
        fleet.retire("depot-3", depots.get(1));
        Machine train = fleet.addTrain("train-1", "depot-2", "depot-3");
        become(CURRENT, train);
        fleet.runFor(ofSeconds(2));

        wipe(depots.getFirst());
        wipe(train);

        become(CURRENT, depots.getFirst(), train);
    }

    @RepeatedTest(SEEDS)
    void aWipedTrainDoesNotWaitForAnAbsentTrainThatItCannotHaveMet() {
        fleet.addDepot("depot-1");
        Machine train = addYard(2, "depot-1").getFirst();
        Machine alone = fleet.addTrain("alone", "depot-1");
        fleet.neighbours(List.of(ReplicaSettings.AUTO));
        Machine ofAnotherYard = fleet.addTrain("other", "depot-1");
        settle();
        fleet.network().isolate(alone);
        fleet.network().isolate(ofAnotherYard);

        wipe(train);

        become(CURRENT, train);
    }

    @RepeatedTest(SEEDS)
    void aRetiredNameAsksNoParkedTrainThoughItRestartsAfterMeetingOnlyANeighbour() {
        replaceARetiredTrainBesideANeighbour(true);
    }

    @RepeatedTest(SEEDS)
    void aRetiredNameAsksNoParkedTrainThoughItsNeighbourHasNotHeardOfTheRetirement() {
        replaceARetiredTrainBesideANeighbour(false);
    }

    @RepeatedTest(SEEDS)
    void trainsThatFindEachOtherAndPartDoNotChangeTheRoster() {
        Machine depot = fleet.addDepot("depot-1");
        fleet.neighbours(List.of(ReplicaSettings.AUTO));
        Machine one = fleet.addTrain("train-1", "depot-1");
        Machine another = fleet.addTrain("train-2", "depot-1");
        settle();
        int[] changes = {0};
        fleet.network()
                .eavesdrop((_, to, message) ->
                        changes[0] += to == depot && message instanceof StateMessage.Listings ? 1 : 0);

        find(one, "train-2");
        fleet.runFor(ofSeconds(10));
        assertEquals(1, fetchersAmong(List.of(one, another)).size());
        fleet.network().separate(one, another);
        fleet.runFor(ofSeconds(30));

        assertEquals(0, changes[0]);
    }

    private void replaceARetiredTrainBesideANeighbour(boolean hasNeighbourHeard) {
        Machine depot = fleet.addDepot("depot-1");
        fleet.neighbours(List.of(ReplicaSettings.AUTO));
        Machine train = fleet.addTrain("train-1", "depot-1");
        Machine neighbour = fleet.addTrain("train-2", "depot-1");
        Machine parked = fleet.addTrain("parked", "depot-1");
        settle();
        fleet.network().isolate(parked);
        Runnable exit = fleet.network().separate(train, depot);
        if (!hasNeighbourHeard) {
            fleet.network().separate(neighbour, depot);
        }
        train.kill();
        fleet.runFor(ofSeconds(12));
        fleet.retire("train-1", depot);
        fleet.runFor(ofSeconds(2));

        wipe(train);
        find(train, "train-2");
        fleet.runFor(ofSeconds(10));
        if (hasNeighbourHeard) {
            train.kill();
            train.start();
        }
        exit.run();

        become(CURRENT, train);
    }

    private void meetInATunnel(Machine writer, Machine holder, Runnable meet) {
        Runnable exit = fleet.cutOffFromDepots(List.of(writer, holder));
        meet.run();
        handOverAndWipe(writer, holder);
        exit.run();
    }

    private static void find(Machine train, String address) {
        train.loop().run(() -> train.replica().neighboursFound(List.of(address)));
    }
}
