package tideline.simulator.scripted.state;

import static java.time.Duration.ofSeconds;
import static tideline.sync.model.ReplicaState.CATCHING_UP;
import static tideline.sync.model.ReplicaState.CURRENT;

import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.clock.Tag;
import tideline.simulator.world.Machine;
import tideline.sync.wire.Codec;
import tideline.sync.wire.Message.Heartbeat;
import tideline.sync.wire.Message.PeerStatus;
import tideline.sync.wire.UpstreamLag;

class FullMeshTest extends StateScript {
    @RepeatedTest(SEEDS)
    void aLagThatGoesRoundHoldsUpOnlyADepotThatLacksALink() {
        fleet.tune(TUNING.withLargeFleetFrom(3));
        List<Machine> depots = addDepots(3);
        fleet.converge();
        fleet.runFor(ofSeconds(3));

        fleet.network()
                .rewrite((from, message, frame) ->
                        from == depots.get(1) && message instanceof Heartbeat heartbeat ? withLag(heartbeat) : frame);

        stay(CURRENT, ofSeconds(20), depots.getFirst());
        fleet.network().separate(depots.getFirst(), depots.getLast());
        become(CATCHING_UP, depots.getFirst());
        stay(CATCHING_UP, ofSeconds(20), depots.getFirst());
    }

    private static byte[] withLag(Heartbeat sent) {
        PeerStatus was = sent.status();
        var status = new PeerStatus(
                CATCHING_UP,
                was.cutOff(),
                was.wantsStream(),
                List.of(new UpstreamLag(new Tag(1, 1), 2)),
                0,
                was.root());
        var heartbeat = new Heartbeat(
                sent.sentMillis(), sent.echoMillis(), sent.wallMillis(), sent.logEnd(), sent.unsentWrites(), status);
        return new Codec().encode(heartbeat)[0];
    }
}
