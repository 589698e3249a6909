package tideline.simulator.scripted.state;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.world.Machine;
import tideline.sync.model.ReplicaSettings;
import tideline.sync.model.ReplicaStatus;
import tideline.sync.model.Role;

/** A link with somebody else must not pass for the one that an address was listed for. */
class DiallingTest extends StateScript {
    @RepeatedTest(SEEDS)
    void anAddressAtWhichAPeerDepotsNamesakeAnsweredIsDialledAgain() {
        Machine hub = fleet.addDepot("depot-1", "depot-2", "depot-3");
        fleet.addDepot("depot-3");
        Machine namesake = fleet.add(new ReplicaSettings("depot-3", Role.DEPOT, "depot-2", List.of(), null));
        fleet.runFor(ofSeconds(5));
        fleet.scrap(namesake);
        fleet.runFor(ofSeconds(15));

        fleet.addDepot("depot-2");

        assertLinks(hub, "depot-2");
    }

    @RepeatedTest(SEEDS)
    void andSoIsOneThatLedToThatPeerDepotItself() {
        Machine hub = fleet.addDepot("depot-1", "depot-3", "depot-2");
        Machine peerDepot = fleet.addDepot("depot-3");
        Machine owner = fleet.addDepot("depot-2");
        fleet.converge();
        owner.kill();
        fleet.forward("depot-2", peerDepot);
        fleet.runFor(ofSeconds(15));

        fleet.forward("depot-2", owner);
        owner.start();

        assertLinks(hub, "depot-2");
    }

    @RepeatedTest(SEEDS)
    void orToADepotThatIsNotListedAndHadDialledIn() {
        Machine hub = fleet.addDepot("depot-1", "depot-2");
        Machine owner = fleet.addDepot("depot-2");
        Machine caller = fleet.addDepot("depot-3", "depot-1");
        fleet.converge();
        owner.kill();
        fleet.forward("depot-2", caller);
        fleet.runFor(ofSeconds(15));

        fleet.forward("depot-2", owner);
        owner.start();

        assertLinks(hub, "depot-2");
    }

    /** A connection outlives a change to the name that it was made by. */
    @RepeatedTest(SEEDS)
    void evenIfTheLinkThatWasMadeThereStaysUp() {
        Machine hub = fleet.addDepot("depot-1", "depot-2");
        fleet.forward("depot-2", fleet.addDepot("depot-3"));
        fleet.runFor(ofSeconds(5));
        assertLinks(hub, "depot-3");

        fleet.addDepot("depot-2");

        assertLinks(hub, "depot-2");
    }

    /** Else a stolen train that calls itself a depot would keep it from ever hearing of the revocation. */
    @RepeatedTest(SEEDS)
    void aTrainDialsItsOwnDepotWhoeverHasCalledIt() {
        Machine depot = fleet.addDepot("depot-1");
        Machine train = fleet.add(new ReplicaSettings("train-1", Role.TRAIN, "train-1", List.of("depot-1"), null));
        Machine thief = fleet.addDepot("stolen", "depot-1");
        fleet.converge();
        Runnable exit = fleet.network().separate(train, depot);
        fleet.runFor(ofSeconds(15));
        thief.restartWith(new ReplicaSettings("stolen", Role.DEPOT, "stolen", List.of("depot-1", "train-1"), null));
        assertLinks(train, "stolen");

        exit.run();

        assertLinks(train, "depot-1");
    }

    private void assertLinks(Machine machine, String peer) {
        assertTrue(
                fleet.timeline()
                        .runUntil(
                                () -> machine.status().links().stream()
                                        .filter(ReplicaStatus.Link::up)
                                        .anyMatch(link -> link.peer().equals(peer)),
                                40_000),
                fleet::toString);
    }
}
