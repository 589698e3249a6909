package tideline.simulator.scripted.link;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.simulator.world.Socket;

/** A link holds several maps of the whole fleet, and a train goes through tunnels for months without a restart. */
class ClosedLinksTest extends Script {
    @RepeatedTest(1)
    void aTrainKeepsNoLinkThatBroughtItABacklogOrANewMember() {
        Machine depot = fleet.addDepot("depot-1");
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        List<WeakReference<Socket>> closed = new ArrayList<>();

        for (int tunnel = 0; tunnel < 4; tunnel++) {
            train.sockets().forEach(socket -> closed.add(new WeakReference<>(socket)));
            Runnable exit = fleet.network().isolate(train);
            fleet.addTrain("newcomer-" + tunnel, "depot-1");
            save(depot, 250);
            fleet.runFor(ofSeconds(11));
            exit.run();
            fleet.converge();
        }

        fleet.runFor(ofSeconds(30));
        System.gc();
        assertEquals(0, closed.stream().filter(socket -> !socket.refersTo(null)).count());
    }
}
