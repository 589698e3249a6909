package tideline.simulator.scripted.link;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Forgery;
import tideline.simulator.world.Machine;
import tideline.simulator.world.StolenTrain;
import tideline.sync.model.ProtocolVersions;

/** One depot of three is cut off, signs a map for a stolen train, and is destroyed. The other two have lost nothing. */
class DeadDepotsMapTest extends Script {
    @RepeatedTest(3)
    void aSoundDepotTakesNoSnapshotFromAThiefOnceTheDeadDepotIsRetired() {
        run(Forgery.SNAPSHOT, true);
    }

    @RepeatedTest(3)
    void aSoundDepotTakesNoUnsealedWriteFromAThiefOnceTheDeadDepotIsRetired() {
        run(Forgery.NEXT_TICK, true);
    }

    @RepeatedTest(3)
    void aSoundDepotTakesNoSnapshotFromAThiefWhileTheDeadDepotIsAMember() {
        run(Forgery.SNAPSHOT, false);
    }

    private void run(Forgery forgery, boolean isRetired) {
        fleet.issueCertificates();
        List<Machine> depots = addDepots(3);
        fleet.converge();
        depots.forEach(depot -> save(depot, 3));
        fleet.converge();
        Machine victim = depots.getFirst();
        Machine dead = depots.getLast();
        assertTrue(StolenTrain.isGuarded(fleet, victim));
        fleet.network().isolate(dead);
        save(dead, 2);

        var thief = new StolenTrain(fleet, victim, "stolen-1", forgery, ProtocolVersions.NEWEST);
        thief.useMapOf(dead);
        dead.kill();
        fleet.runFor(ofSeconds(15));
        if (isRetired) {
            fleet.retire(dead.toString(), victim);
        }
        fleet.runFor(ofSeconds(120));
        assertTrue(thief.hasForged());
    }
}
