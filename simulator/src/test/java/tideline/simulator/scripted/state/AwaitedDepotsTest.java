package tideline.simulator.scripted.state;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.sync.model.ReplicaState.CURRENT;
import static tideline.sync.model.ReplicaState.RESTORING;

import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.world.DiskImage;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.simulator.world.Socket;
import tideline.sync.metadata.MetadataFile;
import tideline.sync.model.ProtocolVersions;
import tideline.sync.model.ReplicaSettings;
import tideline.sync.model.Role;
import tideline.sync.model.Wait;

/** A depot that may have lost writes waits for every other, since it may have handed them to any. A new one does not. */
class AwaitedDepotsTest extends StateScript {
    @RepeatedTest(SEEDS)
    void aDepotOnANewDiskDoesNotTakeTheWordOfTwoStaleOnesWhileAThirdIsAway() {
        List<Machine> depots = addDepots(4);
        foundWithWrites();
        handWritesOnlyToTheSecond(depots);

        wipe(depots.getFirst());

        waitsForTheSecond(depots.getFirst());
    }

    @RepeatedTest(SEEDS)
    void evenIfThoseTwoHoldNothingAtAll() {
        List<Machine> depots = addForkedChain();
        handWritesOnlyToTheSecond(depots);

        wipe(depots.getFirst());

        waitsForTheSecond(depots.getFirst());
    }

    @RepeatedTest(SEEDS)
    void orKnowOfItOnlyFromTheLostDisksReportAndThatDisksCertificateIsRevoked() {
        List<Machine> depots = addForkedChain();
        Machine lost = depots.getFirst();
        foundWithWrites();
        handWritesOnlyToTheSecond(depots);
        lost.kill();
        fleet.revokeWithNewDigest(lost.certificate());

        wipe(lost);

        waitsForTheSecond(lost);
    }

    /** That run left no report, and its only peer depot in reach forgets it as soon as the new one links. */
    @RepeatedTest(SEEDS)
    void orIfTheLostDiskRanTheOldestVersion() {
        Machine lost = loseADiskOfTheOldestVersion();

        waitsForTheSecond(lost);
    }

    @RepeatedTest(SEEDS)
    void thoughItsSuccessorsFirstLinksAreReset() {
        Machine lost = loseADiskOfTheOldestVersion();
        Machine peerDepot = fleet.at("depot-3");
        fleet.network().setRoute(lost, peerDepot, new NetworkRoute(200, 1_000, 64 * 1024));
        fleet.runUntil(() -> peerDepot.status().links().stream()
                .anyMatch(link ->
                        link.peer().equals("depot-1") && Objects.equals(link.version(), ProtocolVersions.NEWEST)));

        List.copyOf(lost.sockets()).forEach(Socket::reset);

        waitsForTheSecond(lost);
    }

    private Machine loseADiskOfTheOldestVersion() {
        fleet.speak(ProtocolVersions.OLDEST);
        Machine lost = fleet.addDepot("depot-1", "depot-3");
        fleet.speak(ProtocolVersions.NEWEST);
        Machine away = fleet.addDepot("depot-2", "depot-4");
        Machine peerDepot = fleet.addDepot("depot-3", "depot-4");
        Machine beyond = fleet.addDepot("depot-4");
        foundWithWrites();
        fleet.network().separate(lost, peerDepot);
        fleet.network().separate(away, beyond);
        list(away, "depot-4", "depot-1");
        fleet.runFor(ofSeconds(12));
        save(lost, 5);
        runUntilCaughtUp(away);
        fleet.network().heal();
        fleet.network().isolate(away);
        lost.restore(DiskImage.blank());
        lost.restartSpeaking(ProtocolVersions.NEWEST);
        return lost;
    }

    @RepeatedTest(SEEDS)
    void norOneOnABackup() {
        List<Machine> depots = addDepots(4);
        Machine lost = depots.getFirst();
        foundWithWrites();
        DiskImage backup = lost.backUp();
        handWritesOnlyToTheSecond(depots);

        lost.restore(backup);
        MetadataFile.load(lost.disk()).forNewLog().save(lost.disk());
        lost.start();

        waitsForTheSecond(lost);
    }

    @RepeatedTest(SEEDS)
    void norAfterARestartWithTheFlagForANewFleet() {
        List<Machine> depots = addDepots(4);
        Machine lost = depots.getFirst();
        foundWithWrites();
        handWritesOnlyToTheSecond(depots);
        lost.restore(DiskImage.blank());
        lost.restartWith(lost.settings().withNewFleet(true));
        stay(RESTORING, ofSeconds(10), lost);

        lost.cutPower();
        lost.start();

        waitsForTheSecond(lost);
    }

    @RepeatedTest(SEEDS)
    void aNewDepotAndANewTrainWhoseNamesAreSaidToBeNewDoNotWaitForADeadDepot() {
        addDepotsOfWhichTheSecondIsDead();

        Machine depot = fleet.addDepot("depot-5", "depot-2", "depot-3");
        Machine train = fleet.addTrain("train-1", "depot-1");

        become(CURRENT, sayNameIsNew(depot), sayNameIsNew(train));
    }

    @RepeatedTest(SEEDS)
    void theWaitEndsOnceThatIsRetired() {
        List<Machine> depots = addDepotsOfWhichTheSecondIsDead();
        wipe(depots.getFirst());
        stay(RESTORING, ofSeconds(20), depots.getFirst());

        fleet.retire("depot-2", depots.getLast());

        become(CURRENT, depots.getFirst());
    }

    @RepeatedTest(SEEDS)
    void andStaysOverIfItsNameIsGivenToATrain() {
        List<Machine> depots = addDepotsOfWhichTheSecondIsDead();
        fleet.retire("depot-2", depots.getLast());
        become(CURRENT, fleet.add(new ReplicaSettings("depot-2", Role.TRAIN, "yard", List.of("depot-3"), null)));

        wipe(depots.getFirst());

        become(CURRENT, depots.getFirst());
    }

    /** So a thief that has passed for a depot holds nobody up once the runbook has been followed. */
    @RepeatedTest(SEEDS)
    void orRevokedAndThenRetired() {
        List<Machine> depots = addDepots(3);
        Machine caller = fleet.addDepot("stolen", "depot-3");
        foundWithWrites();
        String certificate = caller.certificate();
        fleet.scrap(caller);
        wipe(depots.getFirst());
        stay(RESTORING, ofSeconds(20), depots.getFirst());

        fleet.revokeWithNewDigest(certificate);
        stay(RESTORING, ofSeconds(20), depots.getFirst());
        fleet.retire("stolen", depots.getLast());

        become(CURRENT, depots.getFirst());
    }

    @RepeatedTest(SEEDS)
    void anAddressThatNeverAnswersIsWaitedForUntilItIsTakenOut() {
        Machine nobody = fleet.addDepot("mistyped");
        fleet.runFor(ofSeconds(1));
        fleet.scrap(nobody);
        Machine lost = addDepots(3).getFirst();
        fleet.foundAt(lost);
        foundWithWrites();

        lost.restore(DiskImage.blank());
        list(lost, "depot-2", "depot-3", "mistyped");
        waitsOnlyForAddress(lost, "mistyped");

        list(lost, "depot-2", "depot-3");

        become(CURRENT, lost);
    }

    @RepeatedTest(SEEDS)
    void aListedDepotThatJoinedBeyondAPartitionIsWaitedFor() {
        Machine lost = fleet.addDepot("depot-1");
        Machine stale = fleet.addDepot("depot-3", "depot-1");
        fleet.addDepot("depot-4", "depot-3");
        foundWithWrites();
        Runnable rejoin = fleet.network().separate(lost, stale);
        Machine keeper = fleet.addDepot("depot-2", "depot-1");
        fleet.forward("yard:7400", keeper);
        list(lost, "yard:7400");
        save(lost, 5);
        runUntilCaughtUp(keeper);
        fleet.network().isolate(keeper);

        wipe(lost);
        rejoin.run();

        waitsOnlyForAddress(lost, "yard:7400");
        fleet.network().heal();
        fleet.runUntil(() -> lost.state() != RESTORING);
        assertTrue(lost.shown().containsAll(fleet.clients().saved()), fleet::toString);
        finish();
    }

    @RepeatedTest(SEEDS)
    void theAddressOfARetiredDepotIsNotWaitedForByAnyLaterDisk() {
        List<Machine> depots = addDepots(4);
        Machine lost = depots.getFirst();
        fleet.forward("yard:7400", depots.get(1));
        fleet.converge();
        list(lost, "yard:7400", "depot-3");
        foundWithWrites();
        fleet.scrap(depots.get(1));
        fleet.runFor(ofSeconds(12));
        fleet.retire("depot-2", depots.getLast());

        for (int disk = 0; disk < 2; disk++) {
            fleet.runFor(ofSeconds(3));
            wipe(lost);
            become(CURRENT, lost);
        }
    }

    private void foundWithWrites() {
        fleet.converge();
        save(fleet.at("depot-1"), 5);
        fleet.converge();
        fleet.runFor(ofSeconds(3));
    }

    /** depot-2 is linked to depot-1 alone. */
    private List<Machine> addForkedChain() {
        return List.of(
                fleet.addDepot("depot-1", "depot-3"),
                fleet.addDepot("depot-2", "depot-1"),
                fleet.addDepot("depot-3", "depot-4"),
                fleet.addDepot("depot-4", "depot-3"));
    }

    private List<Machine> addDepotsOfWhichTheSecondIsDead() {
        List<Machine> depots = addDepots(4);
        foundWithWrites();
        fleet.scrap(depots.get(1));
        fleet.runFor(ofSeconds(12));
        return depots;
    }

    /** Of four. The first is then stopped, and the second cut off. */
    private void handWritesOnlyToTheSecond(List<Machine> depots) {
        fleet.converge();
        fleet.runFor(ofSeconds(5));
        for (Machine stale : depots.subList(2, 4)) {
            depots.subList(0, 2).forEach(other -> fleet.network().separate(stale, other));
        }
        fleet.runFor(ofSeconds(12));
        save(depots.getFirst(), 5);
        runUntilCaughtUp(depots.get(1));
        depots.getFirst().kill();
        fleet.network().heal();
        fleet.network().isolate(depots.get(1));
    }

    private void waitsForTheSecond(Machine lost) {
        stay(RESTORING, ofSeconds(40), lost);
        assertTrue(lost.status().waitingFor().contains(Wait.forAnswer("depot-2")), fleet::toString);
        fleet.network().heal();
        fleet.runUntil(() -> lost.state() != RESTORING);
        assertTrue(lost.shown().containsAll(fleet.clients().saved()), fleet::toString);
        finish();
    }

    private static void list(Machine depot, String... peers) {
        ReplicaSettings was = depot.settings();
        depot.restartWith(new ReplicaSettings(was.name(), was.role(), was.address(), List.of(peers), was.fleet())
                .withTuning(was.tuning()));
    }
}
