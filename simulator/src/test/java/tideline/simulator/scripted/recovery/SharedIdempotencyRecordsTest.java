package tideline.simulator.scripted.recovery;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.RepeatedTest;
import tideline.record.Edit;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.DiskImage;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.sync.commit.IdempotencyRecord;
import tideline.sync.model.ReplicaSettings;
import tideline.sync.model.Role;
import tideline.sync.model.WriteOutcome;
import tideline.sync.wire.IdempotencyRecordMessage;
import tideline.sync.wire.IdempotencyRecordMessage.IdempotencyRecordsReturned;
import tideline.sync.wire.IdempotencyRecordMessage.IdempotencyRecordsWanted;
import tideline.sync.wire.Message;

/** A replica on an empty disk gets its idempotency records back from its peers. */
class SharedIdempotencyRecordsTest extends Script {
    private final Set<IdempotencyRecord> made = new HashSet<>();

    @RepeatedTest(SEEDS)
    void aTrainThatWroteInATunnelAndReturnsToAnotherDepot() {
        addDepots(2);
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        Runnable exit = fleet.network().isolate(train);
        saveKeyed(train, 600);
        train.kill();
        exit.run();
        settle();

        moveToDepot2(train);
        requireAllBackAfterAWipe(train);
    }

    @RepeatedTest(SEEDS)
    void aDepotFromAnother() {
        Machine depot = addDepots(3).getFirst();
        fleet.converge();
        saveKeyed(depot, 3);
        settle();
        requireAllBackAfterAWipe(depot);
    }

    @RepeatedTest(SEEDS)
    void anOnlyDepotFromATrain() {
        Machine depot = addDepotWithWitness();
        fleet.converge();
        saveKeyed(depot, 3);
        settle();
        requireAllBackAfterAWipe(depot);
    }

    @RepeatedTest(SEEDS)
    void evenIfTheirKeepersDiskWasReplacedFirst() {
        Machine keeper = addDepots(2).getFirst();
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        saveKeyed(train, 600);
        settle();
        train.kill();
        keeper.restore(DiskImage.blank());
        settle();
        requireAllBackAfterAWipe(train);
    }

    @RepeatedTest(SEEDS)
    void evenIfTheirKeeperLinksOnlyAfterTheQuestion() {
        Machine keeper = addDepots(3).getFirst();
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        saveKeyed(train, 3);
        settle();
        Runnable heal = fleet.network().isolate(keeper);
        train.restore(DiskImage.blank());
        moveToDepot2(train);
        fleet.runFor(ofSeconds(20));
        heal.run();
        settle();
        assertEquals(
                made, Set.copyOf(train.replica().returnedIdempotencyRecords().startingWith("k")));
    }

    @RepeatedTest(SEEDS)
    void evenIfTheirKeeperHasHadAPowerCut() {
        Machine keeper = addDepots(2).getFirst();
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        saveKeyed(train, 600);
        settle();
        train.kill();
        keeper.cutPower();
        requireAllBackAfterAWipe(train);
    }

    @RepeatedTest(SEEDS)
    void evenIfTheirKeeperIsThreeDepotsAway() {
        fleet.addDepot("depot-1");
        fleet.addDepot("depot-3", "depot-1");
        fleet.addDepot("depot-4", "depot-3");
        fleet.addDepot("depot-2", "depot-4");
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        saveKeyed(train, 600);
        settle();
        moveToDepot2(train, DiskImage.blank());
        settle();
        requireAllBack(train);
    }

    @RepeatedTest(SEEDS)
    void aDepotFromOneThatItNoLongerLinksWith() {
        List<Machine> depots = addDepots(3);
        Machine depot = depots.getFirst();
        Runnable heal = fleet.network().separate(depot, depots.get(1));
        fleet.machines().forEach(Machine::start);
        fleet.runFor(ofSeconds(10));
        saveKeyed(depot, 3);
        fleet.runFor(ofSeconds(10));

        depot.restore(DiskImage.blank());
        heal.run();
        fleet.network().separate(depot, depots.get(2));
        depot.start();
        fleet.runFor(ofSeconds(20));
        requireAllBack(depot);
    }

    @RepeatedTest(SEEDS)
    void aRingOfDepotsPassesAQuestionOnOnceEach() {
        int count = 6;
        for (int i = 1; i <= count; i++) {
            fleet.addDepot("depot-" + i, "depot-" + (i % count + 1));
        }
        Machine train = fleet.addTrain("train-1", "depot-5");
        fleet.converge();
        saveKeyed(train, 3);
        settle();
        List<Message> between = idempotencyRecordMessagesToDepots();
        moveToDepot2(train, DiskImage.blank());
        settle();

        requireAllBack(train);
        // The train's question, and one on each link, but for the link on which the two halves cross.
        assertTrue(between.stream()
                        .filter(IdempotencyRecordsWanted.class::isInstance)
                        .count()
                <= 1 + count + 1);
        long partsWithCopies = between.stream()
                .filter(message -> message instanceof IdempotencyRecordsReturned part
                        && !part.copies().isEmpty())
                .count();
        assertEquals(count / 2, partsWithCopies);
    }

    @RepeatedTest(SEEDS)
    void depotsThatAllHearEachOtherAreAskedOnceEach() {
        addDepots(5);
        fleet.converge();
        settle();
        List<Message> between = idempotencyRecordMessagesToDepots();
        fleet.addTrain("train-1", "depot-1");
        settle();
        assertEquals(
                5,
                between.stream()
                        .filter(IdempotencyRecordsWanted.class::isInstance)
                        .count());
    }

    @RepeatedTest(SEEDS)
    void evenIfTheWriterRestartsAfterARefillThatBroughtNone() {
        List<Machine> depots = addDepots(2);
        Machine depot = depots.getFirst();
        Machine keeper = depots.getLast();
        fleet.converge();
        saveKeyed(depot, 3);
        settle();
        refillWithoutIdempotencyRecords(depot, keeper);
        depot.kill();
        settle();
        requireAllBack(depot);
    }

    @RepeatedTest(SEEDS)
    void aReplicaOnItsFirstDiskDoesNotAskAfterARestart() {
        addDepots(2);
        Machine train = fleet.addTrain("train-1", "depot-1");
        settle();
        List<Message> between = idempotencyRecordMessagesToDepots();
        train.kill();
        settle();
        assertEquals(List.of(), between);
    }

    @RepeatedTest(SEEDS)
    void aRestartSendsNoneThatTheKeeperHas() {
        Machine keeper = addDepots(2).getFirst();
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        saveKeyed(train, 600);
        settle();
        long sizeBytes = keeper.disk().sizeOf("receipts-of-train-1.copies");
        train.kill();
        settle();
        assertEquals(sizeBytes, keeper.disk().sizeOf("receipts-of-train-1.copies"));
    }

    @RepeatedTest(SEEDS)
    void evenOverASlowLink() {
        Machine depot = addDepots(2).getFirst();
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        saveKeyed(train, 2_000);
        settle();
        fleet.network().setRoute(depot, train, NetworkRoute.slow(30));
        train.restore(DiskImage.blank());
        train.start();

        requireRefusalsUntilAllAreBack(train);
    }

    @RepeatedTest(SEEDS)
    void evenFromAKeeperThatLinksJustAfterAnotherPeerHasAnswered() {
        Machine depot = fleet.addDepot("depot-1", "depot-2", "depot-3");
        Machine keeper = fleet.addDepot("depot-2");
        Machine other = fleet.addDepot("depot-3");
        settle();
        other.kill();
        saveKeyed(depot, 3);
        fleet.runFor(ofSeconds(10));
        fleet.network().setRoute(depot, keeper, new NetworkRoute(100, 10_000, 64 << 10));
        depot.restore(DiskImage.blank());
        other.start();
        depot.start();

        requireRefusalsUntilAllAreBack(depot);
    }

    @RepeatedTest(SEEDS)
    void aDepotGetsThemBackWhileAnyOneOfItsPeersIsAway() {
        List<Machine> depots = addDepots(3);
        Machine depot = depots.getFirst();
        settle();
        saveKeyed(depot, 3);
        for (Machine away : depots.subList(1, 3)) {
            settle();
            away.kill();
            depot.restore(DiskImage.blank());
            depot.start();
            fleet.runFor(ofSeconds(10));
            requireAllBack(depot);
        }
    }

    /** The keys are long, so that a few hundred fill the window. */
    private void saveKeyed(Machine machine, int requests) {
        for (int i = 0; i < requests; i++) {
            String key = "k".repeat(100) + i;
            var edit = new Edit(Op.PUT, Merge.KEEP, new Key("resent", "" + i), List.of(), List.of());
            machine.loop()
                    .run(() -> machine.replica()
                            .write(
                                    List.of(edit),
                                    key,
                                    outcome -> made.add(
                                            IdempotencyRecord.of(key, ((WriteOutcome.Saved) outcome).tags()))));
        }
        fleet.runUntil(() -> made.size() == requests);
    }

    private static void moveToDepot2(Machine train) {
        ReplicaSettings was = train.settings();
        train.restartWith(new ReplicaSettings(was.name(), was.role(), was.address(), List.of("depot-2"), was.fleet())
                .withTuning(was.tuning()));
    }

    private static void moveToDepot2(Machine train, DiskImage image) {
        train.restore(image);
        moveToDepot2(train);
    }

    /** The keeper's copies are back once this returns, but it has answered without them. */
    private void refillWithoutIdempotencyRecords(Machine writer, Machine keeper) {
        String copies = "receipts-of-" + writer.settings().name() + ".copies";
        keeper.disk().rename(copies, "out-of-reach");
        writer.restore(DiskImage.blank());
        settle();
        assertEquals(List.of(), writer.replica().returnedIdempotencyRecords().startingWith("k"));
        keeper.disk().rename("out-of-reach", copies);
    }

    private List<Message> idempotencyRecordMessagesToDepots() {
        List<Message> heard = new ArrayList<>();
        fleet.network().eavesdrop((_, to, message) -> {
            if (message instanceof IdempotencyRecordMessage && to.settings().role() == Role.DEPOT) {
                heard.add(message);
            }
        });
        return heard;
    }

    private void requireRefusalsUntilAllAreBack(Machine machine) {
        fleet.runUntil(() -> machine.replica().retryWindow().isEmpty()
                || machine.replica()
                                .returnedIdempotencyRecords()
                                .startingWith("k")
                                .size()
                        == made.size());
        requireAllBack(machine);
    }

    private void requireAllBack(Machine machine) {
        assertEquals(
                made, Set.copyOf(machine.replica().returnedIdempotencyRecords().startingWith("k")));
    }

    private void settle() {
        finish();
        fleet.runFor(ofSeconds(10));
    }

    private void requireAllBackAfterAWipe(Machine machine) {
        machine.restore(DiskImage.blank());
        settle();
        assertEquals(
                made, Set.copyOf(machine.replica().returnedIdempotencyRecords().startingWith("k")));

        machine.kill();
        settle();
        assertEquals(
                made, Set.copyOf(machine.replica().returnedIdempotencyRecords().startingWith("k")));
    }
}
