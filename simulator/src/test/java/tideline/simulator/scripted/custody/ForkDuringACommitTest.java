package tideline.simulator.scripted.custody;

import static java.time.Duration.ofSeconds;

import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.simulator.world.Revert;
import tideline.sync.wire.Message.Hello;

class ForkDuringACommitTest extends Script {
    /** The pause lines up the commit's work and the depot's map, so that both come before the loop hears of the commit. */
    @RepeatedTest(4 * SEEDS)
    void aMapThatArrivesWhileAReusedTagIsBeingLoggedIsCompared() {
        addDepots(2);
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        var revert = new Revert(fleet, train, 0);
        revert.write("first", 1);
        fleet.runUntil(() -> revert.areAllAnswered() && revert.isAtEveryDepot());
        Runnable leaveTunnel = fleet.network().isolate(train);
        revert.revert();
        fleet.runFor(ofSeconds(15));
        train.workWithoutDelay();
        leaveTunnel.run();
        runUntilReceived(train, 1, Hello.class::isInstance);

        revert.write("second", 1);
        train.loop().pause();
        fleet.runFor(ofSeconds(1));
        train.loop().resume();

        finish();
    }
}
