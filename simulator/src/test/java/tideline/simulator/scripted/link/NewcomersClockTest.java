package tideline.simulator.scripted.link;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.model.Violation;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Forgery;
import tideline.simulator.world.Machine;
import tideline.simulator.world.StolenTrain;
import tideline.sync.model.ProtocolVersions;

/** A thief passes a new train's clock off as an old one of its own. The audits fail a run in which anybody logs that. */
class NewcomersClockTest extends Script {
    private List<Machine> depots;
    private Machine neighbour;

    @RepeatedTest(SEEDS)
    void neitherADepotNorItsTrainTakesItDuringAPartitionOrAfterIt() {
        build();
        Runnable heal = fleet.network().separate(depots.getFirst(), depots.get(1));
        fleet.network().separate(depots.getFirst(), depots.getLast());
        fleet.runFor(ofSeconds(15));
        fleet.addTrain("newcomer", "depot-1");

        offerClockOf("newcomer", depots.getLast());
        offerClockOf("newcomer", neighbour);
        heal.run();
        fleet.runFor(ofSeconds(10));
        offerClockOf("newcomer", depots.getLast());
        offerClockOf("newcomer", neighbour);
    }

    /** It could be an honest train's clock from the previous release. */
    @RepeatedTest(SEEDS)
    void aTrainLogsAClockThatFitsNoMember() {
        build();

        assertThrows(Violation.class, () -> offerClockOf("nobody", neighbour));
    }

    private void build() {
        fleet.issueCertificates();
        depots = addDepots(3);
        fleet.neighbours(List.of("train-1", "train-2"));
        neighbour = fleet.addTrain("train-1", "depot-3");
        fleet.addTrain("train-2", "depot-3");
        fleet.neighbours(List.of());
        save(depots.getFirst(), 1);
        fleet.converge();
        fleet.runFor(ofSeconds(5));
    }

    private void offerClockOf(String writer, Machine victim) {
        String name = StolenTrain.NAME_PREFIX + fleet.nowMillis();
        var thief = new StolenTrain(fleet, victim, name, Forgery.TAKEN_CLOCK_ID, ProtocolVersions.NEWEST);
        thief.takeClockOf(writer);
        fleet.runFor(ofSeconds(5));
        assertTrue(thief.hasForged());
        thief.hangUp();
    }
}
