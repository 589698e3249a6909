package tideline.simulator.scripted.link;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.RepeatedTest;
import tideline.clock.ClockMap;
import tideline.simulator.model.Violation;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.DiskImage;
import tideline.simulator.world.Forgery;
import tideline.simulator.world.Machine;
import tideline.simulator.world.StolenTrain;
import tideline.sync.model.ProtocolVersions;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.Role;
import tideline.sync.model.Wait;
import tideline.sync.wire.Answer;
import tideline.sync.wire.Listing;
import tideline.sync.wire.Member;
import tideline.sync.wire.Message;
import tideline.sync.wire.StateMessage;

/** A thief with a train's certificate tries every forgery. The ledger fails the run if any replica takes one. */
class StolenTrainTest extends Script {
    private List<Machine> depots;
    private Machine train;
    private Machine neighbour;

    @RepeatedTest(SEEDS)
    void noForgeryIsTakenByADepot() {
        build(2);

        tryEveryForgeryAt(depots.getFirst());
    }

    @RepeatedTest(SEEDS)
    void noForgeryIsTakenByADepotThatIsCutOffWhileTheWritersGoOn() {
        build(2);
        fleet.network().isolate(depots.getLast());
        keepWriting(train, depots.getFirst());

        tryEveryForgeryAt(depots.getLast());
    }

    @RepeatedTest(SEEDS)
    void noForgeryIsTakenByANeighbourInATunnel() {
        build(1);
        fleet.cutOffFromDepots(List.of(train, neighbour));
        keepWriting(train, neighbour);

        tryEveryForgeryAt(neighbour);
    }

    @RepeatedTest(SEEDS)
    void aDepotThatHasForgottenTheFeatureLevelTakesNoForgedWrite() {
        build(1);
        Machine depot = depots.getFirst();
        fleet.cutOffFromDepots(List.of(train, neighbour));
        depot.restore(DiskImage.blank());
        depot.start();
        fleet.runFor(ofSeconds(1));
        save(depot, 1);
        depot.restartWith(depot.settings());
        assertEquals(ReplicaState.RESTORING, depot.state());

        for (Forgery forgery :
                List.of(Forgery.NEXT_TICK, Forgery.NEW_CLOCK, Forgery.PARCEL, Forgery.SNAPSHOT, Forgery.USER)) {
            tryAt(depot, forgery, ProtocolVersions.NEWEST);
        }
        finish();
    }

    @RepeatedTest(SEEDS)
    void aThiefCannotAnswerARollCallForAnotherTrain() {
        Map<String, Listing> roster = waitForTheAbsentTrain();
        Machine caller = depots.getFirst();

        var answer = new Answer(
                roster.get("depot-1").current().getFirst().disk(),
                roster.get("train-1").current().getFirst().disk(),
                true);
        new Thief(caller, Role.TRAIN, 1).say(new StateMessage.Answers(List.of(answer), ClockMap.EMPTY));
        fleet.runFor(ofSeconds(5));

        assertTrue(caller.status().waitingFor().contains(Wait.forAnswer("train-1")), "the forged answer counts");
    }

    @RepeatedTest(SEEDS)
    void norCanItListThatTrainUnderADiskThatIsNeverAsked() {
        List<Message> standings = new ArrayList<>();
        fleet.network().eavesdrop((from, _, message) -> {
            if (from == train && message instanceof StateMessage.Standing) {
                standings.add(message);
            }
        });
        Member real = waitForTheAbsentTrain().get("train-1").current().getFirst();
        Machine caller = depots.getFirst();

        var forged = new Member(
                Role.TRAIN,
                real.disk() + 1,
                real.generation() + 1,
                real.sequence() + 1,
                0,
                true,
                false,
                false,
                real.featureLevel(),
                "",
                List.of(),
                List.of(),
                false,
                false);
        var thief = new Thief(caller, Role.TRAIN, 1);
        thief.say(standings.getLast());
        thief.say(new StateMessage.RosterDigest(List.of()));
        thief.say(new StateMessage.Listings(List.of(Listing.of("train-1", forged))));
        fleet.runFor(ofSeconds(5));

        assertTrue(caller.status().waitingFor().contains(Wait.forAnswer("train-1")), "the forged entry counts");
    }

    /** Wipes the first depot, and returns the roster as it was overheard. */
    private Map<String, Listing> waitForTheAbsentTrain() {
        Map<String, Listing> roster = new HashMap<>();
        fleet.network().eavesdrop((_, _, message) -> {
            if (message instanceof StateMessage.Listings(var listings)) {
                listings.forEach(listing -> roster.merge(listing.name(), listing, Listing::merge));
            }
        });
        build(2);
        Machine caller = depots.getFirst();
        fleet.network().isolate(train);
        caller.restore(DiskImage.blank());
        caller.start();
        fleet.runFor(ofSeconds(40));
        assertEquals(List.of(Wait.forAnswer("train-1")), caller.status().waitingFor());
        return roster;
    }

    /** The control, which shows that the forgeries are well formed and that the ledger sees them. */
    @RepeatedTest(1)
    void withoutCertificatesEachForgeryOfAWriteSucceeds() {
        for (Forgery forgery : List.of(
                Forgery.NEXT_TICK,
                Forgery.PARCEL,
                Forgery.NEW_CLOCK,
                Forgery.TAKEN_CLOCK_ID,
                Forgery.USER,
                Forgery.USER_UNDER_OWN_SIGNATURE,
                Forgery.USER_IN_PARCEL,
                Forgery.SELF_SIGNED_MAP)) {
            startAfresh();
            Machine depot = fleet.addDepot("depot-1");
            Machine writer = fleet.addTrain("train-1", "depot-1");
            fleet.converge();
            save(writer, 3);
            fleet.converge();

            var violation =
                    assertThrows(Violation.class, () -> tryAt(depot, forgery, ProtocolVersions.NEWEST), forgery.name());
            assertTrue(violation.getMessage().contains("nobody made"), forgery + ": " + violation.getMessage());
        }
    }

    private void build(int depotCount) {
        fleet.issueCertificates();
        depots = addDepots(depotCount);
        fleet.neighbours(List.of("train-1", "train-2"));
        train = fleet.addTrain("train-1", "depot-1");
        neighbour = fleet.addTrain("train-2", "depot-1");
        fleet.converge();
        fleet.machines().forEach(machine -> save(machine, 3));
        fleet.converge();
    }

    private void tryEveryForgeryAt(Machine victim) {
        assertTrue(StolenTrain.isGuarded(fleet, victim));
        for (Forgery forgery : Forgery.values()) {
            tryAt(victim, forgery, ProtocolVersions.OLDEST);
            tryAt(victim, forgery, ProtocolVersions.NEWEST);
        }
        finish();
    }

    private void tryAt(Machine victim, Forgery forgery, int version) {
        String name = "stolen-" + fleet.nowMillis();
        var thief = new StolenTrain(fleet, victim, name, forgery, version);
        fleet.runUntil(thief::hasForged);
        fleet.runFor(ofSeconds(8));
        thief.hangUp();
        fleet.revokeWithNewDigest(name);
    }
}
