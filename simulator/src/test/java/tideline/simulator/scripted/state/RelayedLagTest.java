package tideline.simulator.scripted.state;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.sync.model.ReplicaState.CATCHING_UP;
import static tideline.sync.model.ReplicaState.CURRENT;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.sync.model.ProtocolVersions;

/** Version 6 passes on no targets, so a distant depot knows of a backlog only from the lags of those in between. */
class RelayedLagTest extends StateScript {
    @RepeatedTest(SEEDS)
    void theLastOfFourDepotsWaitsWhileABacklogCrossesTheMiddleLink() {
        fleet.speak(ProtocolVersions.OLDEST);
        List<Machine> depots = addChain(4);
        Machine holder = depots.getFirst();
        Machine second = depots.get(1);
        Machine last = depots.getLast();
        fleet.converge();
        Runnable meet = fleet.network().separate(holder, second);
        fleet.runFor(ofSeconds(12));
        saveBacklog(holder);
        second.leaveRoomFor(0);
        meet.run();
        become(CATCHING_UP, last);
        stay(CATCHING_UP, ofSeconds(25), last);
        fleet.network().setRoute(second, depots.get(2), NetworkRoute.slow(1));

        second.freeDisk();

        become(CURRENT, last);
        assertTrue(last.shown().containsAll(fleet.clients().saved()), "depot-4 is current without the backlog");
    }

    /** The second depot goes on lacking a fifth depot's backlog, which the depots beyond it hold already. */
    @RepeatedTest(SEEDS)
    void evenIfAnotherLagLastsThatTheOthersDoNotShare() {
        fleet.speak(ProtocolVersions.OLDEST);
        List<Machine> depots = addChain(4);
        Machine holder = depots.getFirst();
        Machine second = depots.get(1);
        Machine third = depots.get(2);
        Machine last = depots.getLast();
        Machine spur = fleet.addDepot("depot-5", "depot-2", "depot-4");
        fleet.converge();
        List<Runnable> meetings = Stream.of(holder, third, spur)
                .map(peer -> fleet.network().separate(second, peer))
                .toList();
        fleet.runFor(ofSeconds(12));
        saveBacklog(holder);
        for (int i = 0; i < 3; i++) {
            saveBacklog(spur);
        }
        fleet.runFor(ofSeconds(5));
        fleet.network().separate(spur, last);
        second.leaveRoomFor(0);
        meetings.forEach(Runnable::run);
        fleet.runFor(ofSeconds(15));
        stay(CATCHING_UP, ofSeconds(5), last);
        fleet.network().setRoute(second, third, NetworkRoute.slow(1));
        fleet.network().setRoute(second, spur, NetworkRoute.slow(1));

        second.freeDisk();

        fleet.runUntil(() -> last.state() == CURRENT);
        assertTrue(last.shown().containsAll(fleet.clients().saved()), "depot-4 is current without the backlog");
    }
}
