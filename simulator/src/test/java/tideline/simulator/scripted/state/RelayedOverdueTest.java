package tideline.simulator.scripted.state;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.RepeatedTest;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.simulator.world.Machine;
import tideline.sync.model.ReplicaState;
import tideline.sync.wire.Message;
import tideline.sync.wire.UpstreamLag;

class RelayedOverdueTest extends StateScript {
    /** An earlier release ends the link for a larger map. */
    private static final int MOST_HEADS = 100_000;

    @RepeatedTest(1)
    void aDepotPassesOnNoMoreOfAThiefsOverdueWritesThanAnyFellowTakes() {
        List<Machine> depots = addDepots(2);
        fleet.converge();
        int[] mostPassedOn = {0};
        fleet.network().eavesdrop((_, _, message) -> {
            if (message instanceof Message.Overdue(var map)) {
                mostPassedOn[0] = Math.max(mostPassedOn[0], map.size());
            }
        });
        List<Tag> madeUp = LongStream.rangeClosed(1, MOST_HEADS + 1)
                .mapToObj(clock -> new Tag(clock, 1))
                .toList();
        var lag = new UpstreamLag(madeUp.getFirst(), 1);
        var late = new Message.PeerStatus(ReplicaState.CATCHING_UP, false, false, List.of(lag), 0, 0);

        var thief = new FalseDepot(depots.getFirst());
        for (int second = 0; second < 30 && mostPassedOn[0] == 0; second++) {
            thief.say(new Message.Heartbeat(0, Long.MAX_VALUE, 0, 0, 0, late));
            thief.say(new Message.Overdue(ClockMap.of(madeUp)));
            fleet.runFor(ofSeconds(1));
        }

        assertEquals(MOST_HEADS, mostPassedOn[0]);
    }
}
