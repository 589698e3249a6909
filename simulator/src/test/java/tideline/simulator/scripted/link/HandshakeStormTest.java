package tideline.simulator.scripted.link;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import tideline.clock.ClockMap;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.sync.model.ReplicaState;
import tideline.sync.wire.Message;

class HandshakeStormTest extends Script {
    @RepeatedTest(SEEDS)
    void callersThatDialAtOnceLeaveTheLoopToOtherWorkBetweenTheirHandshakes() {
        Machine depot = fleet.addDepot("depot-1");
        fleet.converge();
        List<Thief> callers = IntStream.range(0, 50)
                .mapToObj(i -> Thief.unanswered(depot, "train-" + i))
                .toList();
        long answeredInARow = callers.stream().filter(Thief::isAnswered).count();

        fleet.runFor(ofSeconds(2));

        assertEquals(1, answeredInARow);
        assertTrue(callers.stream().allMatch(Thief::isAnswered));
    }

    /** As when the trains, or the network, have stalled for a while. */
    @RepeatedTest(SEEDS)
    void soDoCallersThatAnswerAtOnce() {
        Machine depot = fleet.addDepot("depot-1");
        fleet.converge();
        List<Thief> callers = IntStream.range(0, 50)
                .mapToObj(i -> Thief.unanswered(depot, "train-" + i))
                .toList();
        fleet.runFor(ofSeconds(2));

        callers.forEach(caller -> caller.say(new Message.CommonHeads(ClockMap.EMPTY, ClockMap.EMPTY)));
        int linkedInARow = depot.status().links().size();
        fleet.runFor(ofSeconds(2));

        assertEquals(1, linkedInARow);
        assertEquals(callers.size(), depot.status().links().size());
    }

    @RepeatedTest(SEEDS)
    void aDepotStaysCurrentWhileATrainsAnswerWaitsForItsTurn() {
        Machine depot = fleet.addDepot("depot-1");
        fleet.converge();
        Thief first = Thief.unanswered(depot, "train-1");
        fleet.runFor(ofSeconds(1));
        Thief.unanswered(depot, "train-2");

        first.say(new Message.CommonHeads(ClockMap.EMPTY, ClockMap.EMPTY));

        assertEquals(List.of(), depot.status().links());
        assertEquals(ReplicaState.CURRENT, depot.state());
    }
}
