package tideline.simulator.scripted.state;

import static java.time.Duration.ofSeconds;
import static tideline.sync.model.ReplicaState.CURRENT;
import static tideline.sync.model.ReplicaState.OFFLINE;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.world.Machine;
import tideline.sync.model.Role;
import tideline.sync.wire.Message;
import tideline.sync.wire.ReportChanges;
import tideline.sync.wire.ReportChanges.Edition;
import tideline.sync.wire.Sighting;
import tideline.sync.wire.Sighting.Presence;

/** A certificate does not prove a role, so a thief can call as a depot and retire one that is only cut off. */
class ForgedRetirementTest extends StateScript {
    @RepeatedTest(SEEDS)
    void itDoesNotOutlastTheRevocationThoughTheDepotRestartedBetween() {
        List<Machine> depots = addDepots(2);
        Machine victim = depots.getLast();
        Machine train = fleet.addTrain("train-1", "depot-2");
        Machine thief = retireAsAThief(depots.getFirst(), victim);
        victim.kill();
        victim.start();

        fleet.revoke(thief.certificate());

        become(OFFLINE, victim, train);
        stay(OFFLINE, ofSeconds(30), victim, train);
    }

    @RepeatedTest(SEEDS)
    void norAtAHubThatKnowsItsFellowOnlyByItsCalls() {
        Machine hub = fleet.addDepot("depot-1");
        Machine spoke = fleet.addDepot("depot-2", "depot-1");
        Machine thief = retireAsAThief(spoke, hub);
        hub.kill();
        hub.start();

        fleet.revoke(thief.certificate());

        become(OFFLINE, hub);
        stay(OFFLINE, ofSeconds(30), hub);
        fleet.retire("depot-2", hub);
        become(CURRENT, hub);
        stay(CURRENT, ofSeconds(30), hub);
    }

    @RepeatedTest(SEEDS)
    void norAtADepotThatOnlyHeardOfItFromAnother() {
        List<Machine> depots = addDepots(3);
        Machine thief = retireAsAThief(depots.get(0), depots.get(1));
        fleet.revoke(thief.certificate());
        fleet.runFor(ofSeconds(15));

        fleet.scrap(depots.get(1));
        fleet.runFor(ofSeconds(15));
        fleet.retire("depot-2", depots.get(2));

        stay(OFFLINE, ofSeconds(30), depots.get(2));
    }

    @RepeatedTest(SEEDS)
    void norIfAnotherOfItsReportsHidesItUntilThen() {
        List<Machine> depots = addDepots(2);
        Machine victim = depots.getLast();
        fleet.converge();
        fleet.network().isolate(depots.getFirst());
        fleet.runFor(ofSeconds(15));
        var thief = new FalseDepot(victim);
        var hiding = new Edition(FalseDepot.INSTANCE, 1);
        thief.say(report(hiding, Presence.LINKED, List.of()));
        fleet.runFor(ofSeconds(1));
        thief.say(report(new Edition(8, 1), Presence.RETIRED, List.of(hiding)));
        for (int second = 0; second < 7; second++) {
            thief.say(new Message.ReportsHeld(List.of()));
            fleet.runFor(ofSeconds(1));
        }

        fleet.revoke(FalseDepot.NAME);
        fleet.runFor(ofSeconds(1));
        thief.hangUp();

        stay(OFFLINE, ofSeconds(30), victim);
    }

    /** Revoking a depot is the first step in replacing it. */
    @RepeatedTest(SEEDS)
    void whatAListedPeerRetiredStaysRetired() {
        List<Machine> depots = addDepots(3);
        fleet.converge();
        fleet.scrap(depots.get(0));
        fleet.runFor(ofSeconds(15));
        fleet.retire("depot-1", depots.get(1));
        fleet.runFor(ofSeconds(5));
        fleet.scrap(depots.get(1));
        fleet.runFor(ofSeconds(15));

        fleet.revoke(depots.get(1).certificate());
        fleet.retire("depot-2", depots.get(2));

        become(CURRENT, depots.get(2));
        stay(CURRENT, ofSeconds(30), depots.get(2));
    }

    /** The hub cannot tell an honest spoke from a thief, so that one's must be made again. */
    @RepeatedTest(SEEDS)
    void soDoesWhatAHubRetiredItselfOnceASpokeIsRevoked() {
        Machine hub = fleet.addDepot("depot-1");
        List<Machine> spokes = Stream.of("depot-2", "depot-3", "depot-4")
                .map(name -> fleet.addDepot(name, "depot-1"))
                .toList();
        Machine last = spokes.getLast();
        fleet.converge();
        fleet.scrap(spokes.get(0));
        fleet.scrap(spokes.get(1));
        fleet.runFor(ofSeconds(15));
        fleet.retire("depot-2", hub);
        fleet.retire("depot-3", last);
        fleet.runFor(ofSeconds(5));
        last.kill();
        last.start();
        fleet.runFor(ofSeconds(15));
        fleet.scrap(last);
        fleet.runFor(ofSeconds(15));
        fleet.retire("depot-4", hub);
        become(CURRENT, hub);

        fleet.revoke(last.certificate());

        become(OFFLINE, hub);
        fleet.runFor(ofSeconds(15));
        fleet.retire("depot-3", hub);
        become(CURRENT, hub);
        stay(CURRENT, ofSeconds(30), hub);
    }

    private static Message report(Edition edition, Presence presence, List<Edition> inherited) {
        var sighting = new Sighting(
                "depot-1",
                presence,
                0,
                new Sighting.Build(Role.DEPOT, 0, 4, null),
                new Sighting.Progress(OFFLINE, 0, 0, null));
        return new Message.Report(new ReportChanges(FalseDepot.NAME, edition, 0, 0, inherited, List.of(sighting)));
    }

    private Machine retireAsAThief(Machine absent, Machine victim) {
        fleet.converge();
        fleet.runFor(ofSeconds(3));
        fleet.network().isolate(absent);
        fleet.runFor(ofSeconds(15));
        Machine thief = fleet.addDepot("stolen", victim.settings().name());
        fleet.runFor(ofSeconds(5));
        fleet.retire(absent.settings().name(), thief);
        fleet.runFor(ofSeconds(5));
        fleet.scrap(thief);
        fleet.runFor(ofSeconds(15));
        return thief;
    }
}
