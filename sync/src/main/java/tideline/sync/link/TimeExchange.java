package tideline.sync.link;

import org.jspecify.annotations.Nullable;
import tideline.sync.host.Environment;
import tideline.sync.host.FleetTime;
import tideline.sync.wire.Message.FleetClock;
import tideline.sync.wire.Message.Heartbeat;

/** What one link brings to {@link FleetTime}, and takes from it. Neighbours have no say. */
public final class TimeExchange implements LinkFeature {
    private final Environment env;
    private final Link link;

    /** Whether the depot has said which time to go by, since its last heartbeat. */
    private boolean wasTold;

    /** Null until the first heartbeat. */
    private @Nullable Long skewMillis;

    /** Of the peer's steady clock over this one. Before the first heartbeat it is no use, and at worst delays following. */
    private long steadyLeadMillis;

    public TimeExchange(Environment env, Link link) {
        this.env = env;
        this.link = link;
    }

    @Override
    public void register(MessageRoutes routes) {
        routes.add(FleetClock.class, this::on);
        routes.add(Heartbeat.class, this::on);
    }

    private void on(FleetClock clock) {
        if (!env.isDepot() && !link.isNeighbour()) {
            env.fleetTime().noteDepotsWord(link.instance(), steadyLeadMillis, clock.wallMillis(), clock.isAgreed());
            wasTold = true;
        }
    }

    private void on(Heartbeat heartbeat) {
        boolean isFirst = skewMillis == null;
        long skew = heartbeat.wallMillis() - env.loop().wallMillis();
        skewMillis = skew;
        steadyLeadMillis = heartbeat.sentMillis() - env.nowMillis();
        if (env.isDepot()) {
            env.fleetTime().noteVote(link.name(), heartbeat.wallMillis());
            if (isFirst) {
                beforeHeartbeat();
            }
        } else if (!link.isNeighbour() && !wasTold) {
            // A depot that is far ahead may not have counted this train's clock yet. It will say so once it has.
            if (skew < FleetTime.AGREE_WITHIN_MILLIS) {
                env.fleetTime().noteDepotsWord(link.instance(), steadyLeadMillis, heartbeat.wallMillis(), false);
            }
        }
        wasTold = false;
    }

    /** A depot tells its train which time to go by. While all clocks agree, nothing is sent. */
    @Override
    public void beforeHeartbeat() {
        if (link.kind().servesTrain()
                && env.fleetTime().wordFor(skewMillis == null ? 0 : skewMillis) instanceof FleetTime.Word said) {
            link.send(new FleetClock(said.wallMillis(), said.isAgreed()));
        }
    }
}
