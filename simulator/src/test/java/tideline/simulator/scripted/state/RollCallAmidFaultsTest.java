package tideline.simulator.scripted.state;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.sync.model.ReplicaState.CURRENT;
import static tideline.sync.model.ReplicaState.RESTORING;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import tideline.log.LogLimits;
import tideline.log.outbox.Parcel;
import tideline.simulator.model.WriteSet;
import tideline.simulator.world.DiskImage;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.sync.model.ProtocolVersions;
import tideline.sync.model.ReplicaSettings;
import tideline.sync.wire.StateMessage;

/** A roll call neither ends early nor lasts for ever because something else in the fleet is failing too. */
class RollCallAmidFaultsTest extends StateScript {
    @RepeatedTest(SEEDS)
    void aWipedTrainWaitsForItsWritesThoughTheNeighbourThatHasThemHasLostItsStore() {
        Machine depot = addDepotWithWitness();
        List<Machine> yard = addYard(2, "depot-1");
        Machine writer = yard.getFirst();
        Machine holder = yard.getLast();
        saveBacklog(depot);
        keepWriting(depot);
        fleet.runFor(BEYOND_RETENTION);
        finish();
        Runnable exit = fleet.cutOffFromDepots(yard);
        save(writer, 5);
        runUntilCaughtUp(holder);
        WriteSet past = writer.held();
        fleet.network().separate(writer, holder);
        holder.loseStore();
        holder.start();
        fleet.network().setRoute(holder, depot, NetworkRoute.slow(1));

        wipe(writer);
        exit.run();

        fleet.runUntil(() -> writer.isUp() && writer.state() != RESTORING);
        assertTrue(writer.shown().containsAll(past), fleet::toString);
        finish();
    }

    @RepeatedTest(SEEDS)
    void aWipedDepotIsRestoredThoughAnotherKeepsDroppingOutAndTrainsKeepUploading() {
        Machine hub = fleet.addDepot("depot-1");
        List<Machine> spokes = IntStream.rangeClosed(2, 4)
                .mapToObj(i -> fleet.addDepot("depot-" + i, "depot-1"))
                .toList();
        List<Machine> trains = List.of(fleet.addTrain("train-1", "depot-2"), fleet.addTrain("train-2", "depot-2"));
        fleet.converge();
        save(spokes.getLast(), 5);
        fleet.converge();
        WriteSet past = spokes.getLast().held();
        writeEvery(ofMillis(50));
        keepWriting(trains.toArray(Machine[]::new));
        for (Machine train : trains) {
            fleet.network().setRoute(train, spokes.getFirst(), NetworkRoute.slow(2));
            fleet.network().flap(train, spokes.getFirst(), ofSeconds(9), ofSeconds(2));
            fleet.runFor(ofSeconds(5));
        }
        fleet.network().flap(hub, spokes.get(1), ofSeconds(6), ofSeconds(6));
        Machine replaced = spokes.getLast();

        wipe(replaced);

        assertTrue(
                fleet.timeline().runUntil(() -> replaced.isUp() && replaced.state() != RESTORING, 60_000),
                fleet::toString);
        assertTrue(replaced.shown().containsAll(past), fleet::toString);
    }

    @RepeatedTest(SEEDS)
    void aTrainRefillsEveryDepotThoughOneListsAnAddressThatNeverAnswers() {
        Machine nobody = fleet.addDepot("mistyped");
        fleet.runFor(ofSeconds(1));
        fleet.scrap(nobody);
        Machine first = fleet.addDepot("depot-1");
        Machine second = fleet.addDepot("depot-2", "depot-1");
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.foundAt(first);
        fleet.converge();
        save(first, 5);
        fleet.converge();
        ReplicaSettings was = second.settings();
        second.restore(DiskImage.blank());

        wipe(first);
        second.restartWith(
                new ReplicaSettings(was.name(), was.role(), was.address(), List.of("depot-1", "mistyped"), was.fleet())
                        .withTuning(was.tuning()));

        become(CURRENT, first, second, train);
        finish();
    }

    @RepeatedTest(SEEDS)
    void aTrainAnswersADepotThoughItAloneKnowsOfALaterGenerationOfThatDepotsDisk() {
        List<Machine> depots = addDepots(2);
        Machine caller = depots.getFirst();
        Machine train = fleet.addTrain("train-1", "depot-1", "depot-2");
        fleet.converge();
        fleet.runFor(ofSeconds(10));
        Runnable back = fleet.network().isolate(depots.getLast());
        for (int disk = 0; disk < 2; disk++) {
            wipe(caller);
            fleet.runFor(ofSeconds(15));
        }

        fleet.network().separate(train, caller);
        wipe(caller);
        back.run();

        become(CURRENT, caller);
    }

    @RepeatedTest(SEEDS)
    void aTrainAnswersAgainOnceItsDepotHasHeardOfTheCall() {
        List<Machine> depots = addDepots(3);
        Machine caller = depots.getFirst();
        Machine unaware = depots.getLast();
        Machine train = fleet.addTrain("train-1", "depot-3", "depot-1");
        fleet.converge();
        fleet.runFor(ofSeconds(10));
        fleet.network().separate(train, caller);
        DiskImage image = unaware.backUp();
        Runnable unblock = fleet.network().block(train, unaware);
        wipe(caller);
        fleet.runFor(ofSeconds(5));
        List<Runnable> joins = depots.subList(0, 2).stream()
                .map(other -> fleet.network().separate(unaware, other))
                .toList();
        unaware.restore(image);
        unaware.start();
        unblock.run();
        runUntilReceived(unaware, 1, StateMessage.Answers.class::isInstance);

        joins.forEach(Runnable::run);

        become(CURRENT, caller);
    }

    /** The depot's outbox also keeps a logged write of an earlier run, which its map covers and does not name. */
    @RepeatedTest(SEEDS)
    void anAnswerIsGivenAgainOnceAParkedWriteThatItPromisedHasBeenReissued() {
        // With this retention, logged parcels stay for five minutes.
        fleet.limitLogs(new LogLimits(3_600_000, 1 << 30, 2_000));
        Machine depot = fleet.addDepot("depot-1");
        Machine caller = fleet.addTrain("train-1", "depot-1");
        Machine scrapped = fleet.addTrain("train-2", "depot-1");
        fleet.converge();
        fleet.runFor(ofSeconds(10));
        fleet.network().isolate(scrapped);
        save(scrapped, 1);
        save(scrapped, 1);
        Parcel stranded = scrapped.process()
                .outbox()
                .read(0, Integer.MAX_VALUE)
                .entries()
                .getLast()
                .parcel();
        fleet.scrap(scrapped);
        save(depot, 1);
        depot.kill();
        depot.start();
        save(depot, 1);
        depot.process().outbox().keep(List.of(stranded));
        wipe(caller);
        stay(RESTORING, ofSeconds(20), caller);

        fleet.retire("train-2", depot);
        depot.acceptLoss();

        become(CURRENT, caller);
    }

    /** No roster crosses the old depot, so the near depot knows the far one's disks only from the train. */
    @RepeatedTest(SEEDS)
    void aDepotAnswersForOneBeyondThePreviousReleaseThoughItKnowsOnlyAnEarlierDiskOfThatOne() {
        Machine near = fleet.addDepot("depot-1", "depot-2");
        Machine far = fleet.addDepot("depot-3", "depot-2");
        Machine train = fleet.addTrain("train-1", "depot-3", "depot-1");
        fleet.speak(ProtocolVersions.OLDEST);
        fleet.addDepot("depot-2");
        fleet.converge();
        for (Machine wiped : List.of(near, far)) {
            Runnable rejoin = fleet.network().separate(train, wiped.equals(near) ? far : near);
            fleet.runFor(ofSeconds(20));
            wipe(wiped);
            fleet.runFor(ofSeconds(20));
            rejoin.run();
        }
        DiskImage old = train.backUp();
        save(train, 1);
        finish();
        fleet.network().separate(train, far);

        train.restore(old);
        train.start();

        become(RESTORING, train);
        become(CURRENT, train);
    }

    /** Only the train's roster says that depot-3 must be asked, and a depot does not believe a train's news of depots. */
    @RepeatedTest(SEEDS)
    void andForOneThatTheCallerHasNeverMet() {
        fleet.addDepot("depot-1", "depot-2");
        fleet.addDepot("depot-3", "depot-2");
        Machine far = fleet.addDepot("depot-4", "depot-3");
        Machine train = fleet.addTrain("train-1", "depot-4", "depot-1");
        fleet.speak(ProtocolVersions.OLDEST);
        fleet.addDepot("depot-2");
        fleet.converge();
        fleet.runFor(ofSeconds(20));
        DiskImage old = train.backUp();
        save(train, 1);
        finish();
        fleet.network().separate(train, far);

        train.restore(old);
        train.start();

        become(RESTORING, train);
        become(CURRENT, train);
    }
}
