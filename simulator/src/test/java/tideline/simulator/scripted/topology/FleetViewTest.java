package tideline.simulator.scripted.topology;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.RepeatedTest;
import tideline.base.ReleaseVersion;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.DiskImage;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.sync.model.FleetView;
import tideline.sync.model.FleetView.Member;
import tideline.sync.model.FleetView.Retirement;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.Role;
import tideline.sync.wire.Message;

/** What every depot says of the whole fleet. */
class FleetViewTest extends Script {
    private static final Duration PROMISED = ofSeconds(10);

    @RepeatedTest(SEEDS)
    void aSilentTrainIsSeenAtTheFarEndOfAChainWhateverTheWallClocksSay() {
        List<Machine> depots = addChain(5);
        Machine train = fleet.addTrain("train-1", "depot-1");
        settle();
        everyDepotShows("train-1", member -> member.linked() && member.state() == ReplicaState.CURRENT);
        everyDepotShows("train-1", member -> ReleaseVersion.CURRENT.equals(member.version()));
        depots.get(2).jumpWallClock(Duration.ofHours(5).toMillis());

        Runnable back = fleet.network().isolate(train);
        fleet.runFor(PROMISED);
        everyDepotShows("train-1", member -> isSilentFor(10, member) && !member.uncertain());
        everyDepotShows("train-1", member -> Math.abs(member.secondsUntilSnapshot() - 20) <= 2);

        back.run();
        fleet.runFor(PROMISED);
        everyDepotShows("train-1", Member::linked);
    }

    @RepeatedTest(SEEDS)
    void aTrainThatIsCurrentAtAnotherDepotIsNotSilent() {
        List<Machine> depots = addDepots(3);
        Machine train = fleet.addTrain("train-1", "depot-1", "depot-2");
        Runnable rejoin = fleet.network().separate(train, depots.get(1));
        fleet.runFor(ofSeconds(20));
        everyDepotShows("train-1", member -> member.depot().equals("depot-1"));

        rejoin.run();
        fleet.network().separate(train, depots.get(0));
        fleet.runFor(ofSeconds(20));

        everyDepotShows("train-1", member -> member.linked() && member.depot().equals("depot-2"));
        assertEquals(List.of(), depots.get(0).status().absent());
    }

    @RepeatedTest(SEEDS)
    void aMissingTrainAndItsUnsentWritesOutlastAPowerCutAtEveryDepot() {
        List<Machine> depots = addDepots(2);
        Machine train = fleet.addTrain("train-1", "depot-1");
        settle();
        // The train hears no confirmation, and so goes on saying that its writes are unsent.
        fleet.network().block(depots.getFirst(), train);
        save(train, 7);
        fleet.runFor(ofSeconds(2));
        fleet.scrap(train);
        fleet.runFor(ofSeconds(20));

        depots.forEach(Machine::cutPower);
        fleet.runFor(ofSeconds(30));
        depots.forEach(Machine::start);
        fleet.runFor(PROMISED);

        everyDepotShows("train-1", member -> isSilentFor(60, member) && member.unsentWrites() == 7);
    }

    @RepeatedTest(SEEDS)
    void aTrainThatIsCatchingUpShowsHowMuchItLacks() {
        List<Machine> depots = addDepots(2);
        Machine train = fleet.addTrain("train-1", "depot-1");
        settle();
        train.kill();
        for (int i = 0; i < 20; i++) {
            save(depots.getFirst(), 100);
        }
        fleet.network().setRoute(depots.getFirst(), train, new NetworkRoute(25, 2, 4 << 10));
        train.start();
        fleet.runFor(ofSeconds(8));

        everyDepotShows(
                "train-1", member -> member.state() == ReplicaState.CATCHING_UP && member.missingWrites() > 500);
        settle();
        everyDepotShows("train-1", member -> member.state() == ReplicaState.CURRENT && member.missingWrites() == 0);
    }

    @RepeatedTest(SEEDS)
    void theTrainsOfDepotsThatAreOutOfReachAreUncertainAndNotLinked() {
        List<Machine> depots = addChain(4);
        fleet.addTrain("train-1", "depot-4");
        settle();

        Runnable repair = fleet.network().separate(depots.get(1), depots.get(2));
        fleet.runFor(PROMISED);

        FleetView view = viewAt(depots.getFirst());
        assertEquals(List.of("depot-3", "depot-4"), view.unreportedDepots());
        assertTrue(member(view, "train-1").uncertain());
        assertFalse(member(view, "train-1").linked());
        assertTrue(member(viewAt(depots.get(2)), "train-1").linked());
        repair.run();
        fleet.runFor(PROMISED);
        everyDepotShows("train-1", Member::linked);
    }

    @RepeatedTest(SEEDS)
    void aNewDepotLearnsOfTheTrainsOfOneThatWasLostBeforeIt() {
        List<Machine> depots = addDepots(2);
        Machine train = fleet.addTrain("train-1", "depot-1");
        settle();
        fleet.scrap(depots.getFirst());
        fleet.scrap(train);
        fleet.runFor(ofSeconds(30));

        fleet.addDepot("depot-3", "depot-2");
        fleet.runFor(PROMISED);

        everyDepotShows("train-1", member -> isSilentFor(40, member) && member.uncertain());
    }

    @RepeatedTest(SEEDS)
    void aDepotWithAnEmptyOrOldDiskGetsBackWhatItKnew() {
        Machine depot = addDepots(3).getFirst();
        settle();
        DiskImage old = depot.backUp();
        Machine train = fleet.addTrain("train-1", "depot-1");
        settle();
        fleet.scrap(train);
        fleet.runFor(PROMISED);

        long silentSeconds = 10;
        for (DiskImage disk : List.of(old, DiskImage.blank())) {
            depot.kill();
            depot.restore(disk);
            depot.start();
            fleet.runFor(PROMISED);
            long expected = silentSeconds += 10;
            everyDepotShows("train-1", member -> isSilentFor(expected, member));
        }
    }

    @RepeatedTest(SEEDS)
    void aFleetComesToRestEvenWithACloneAndALostDepot() {
        List<Machine> depots = addDepots(4);
        fleet.addTrain("train-1", "depot-1");
        settle();
        fleet.addClone(depots.getFirst());
        fleet.scrap(depots.getLast());
        fleet.runFor(ofMinutes(1));

        List<Message> news = new ArrayList<>();
        fleet.network().eavesdrop((_, _, message) -> {
            if (message instanceof Message.FleetNews) {
                news.add(message);
            }
        });
        byte[] saved = depots.get(1).disk().readAll("fleet");
        fleet.runFor(ofMinutes(2));

        assertEquals(List.of(), news);
        assertArrayEquals(saved, depots.get(1).disk().readAll("fleet"));
        // The clone itself takes its namesake for its own past, which is a documented limit.
        depots.subList(0, 3)
                .forEach(depot -> assertTrue(member(viewAt(depot), "train-1").linked()));
    }

    @RepeatedTest(SEEDS)
    void aRetiredTrainStaysOffEveryListUntilItLinksAgain() {
        List<Machine> depots = addDepots(2);
        Machine train = fleet.addTrain("train-1", "depot-1");
        settle();
        assertEquals(Retirement.STILL_LINKED, retire(depots.getLast(), "train-1"));
        train.kill();
        fleet.runFor(PROMISED);

        assertEquals(Retirement.RETIRED, retire(depots.getLast(), "train-1"));
        fleet.runFor(PROMISED);
        depots.forEach(Machine::kill);
        depots.forEach(Machine::start);
        fleet.runFor(PROMISED);
        depots.forEach(depot -> assertEquals(Retirement.NOT_LISTED, retire(depot, "train-1")));

        train.start();
        fleet.runFor(PROMISED);
        everyDepotShows("train-1", Member::linked);
    }

    @RepeatedTest(SEEDS)
    void aFullDiskOnlyDelaysTheFile() {
        Machine depot = fleet.addDepot("depot-1");
        Machine train = fleet.addTrain("train-1", "depot-1");
        settle();
        depot.leaveRoomFor(0);
        fleet.scrap(train);
        fleet.runFor(PROMISED);
        everyDepotShows("train-1", member -> isSilentFor(10, member));

        depot.freeDisk();
        fleet.runFor(PROMISED);
        depot.cutPower();
        depot.start();
        fleet.runFor(PROMISED);
        everyDepotShows("train-1", member -> isSilentFor(30, member));
    }

    private List<Machine> addChain(int length) {
        List<Machine> chain = new ArrayList<>(List.of(fleet.addDepot("depot-1")));
        while (chain.size() < length) {
            chain.add(fleet.addDepot("depot-" + (chain.size() + 1), "depot-" + chain.size()));
        }
        return chain;
    }

    private void settle() {
        fleet.converge();
        fleet.runFor(PROMISED);
    }

    private void everyDepotShows(String name, Predicate<Member> expected) {
        for (Machine depot : fleet.machinesThatAre(Role.DEPOT)) {
            Member member = member(viewAt(depot), name);
            assertTrue(expected.test(member), depot + " shows " + member);
        }
    }

    /** The last heartbeat left up to a second before the silence began. */
    private static boolean isSilentFor(long seconds, Member member) {
        return !member.linked() && Math.abs(member.lastSeenSeconds() - seconds) <= 1;
    }

    private static Member member(FleetView view, String name) {
        return view.replicas().stream()
                .filter(member -> member.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new AssertionError(name + " is not in " + view));
    }

    private static FleetView viewAt(Machine depot) {
        return depot.replica().fleetView().orElseThrow();
    }

    private static Retirement retire(Machine depot, String name) {
        return depot.replica().retire(name).orElseThrow();
    }
}
