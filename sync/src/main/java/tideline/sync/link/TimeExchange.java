package tideline.sync.link;

import org.jspecify.annotations.Nullable;
import tideline.sync.host.Environment;
import tideline.sync.host.FleetTime;
import tideline.sync.wire.Message.FleetClock;
import tideline.sync.wire.Message.Heartbeat;

/** What one link brings to {@link FleetTime}, and takes from it. Neighbours have no say. */
final class TimeExchange {
    private final Environment env;
    private final Link link;
    private @Nullable FleetClock word;
    private long skewMillis;

    TimeExchange(Environment env, Link link) {
        this.env = env;
        this.link = link;
    }

    void on(FleetClock clock) {
        word = clock;
    }

    void on(Heartbeat heartbeat) {
        skewMillis = heartbeat.wallMillis() - env.loop().wallMillis();
        if (env.isDepot()) {
            env.fleetTime().noteVote(link.name(), heartbeat.wallMillis());
        } else if (!link.isNeighbour()) {
            FleetClock said = word == null ? new FleetClock(heartbeat.wallMillis(), false) : word;
            env.fleetTime().noteDepotsWord(said.wallMillis(), said.isAgreed());
        }
        word = null;
    }

    /** Just before each heartbeat to a train. While all clocks agree, nothing is sent. */
    void tellTrain() {
        if (link.canTake(FleetClock.class) && env.fleetTime().wordFor(skewMillis) instanceof FleetTime.Word said) {
            link.send(new FleetClock(said.wallMillis(), said.isAgreed()));
        }
    }
}
