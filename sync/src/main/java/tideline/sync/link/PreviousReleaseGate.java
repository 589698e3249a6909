package tideline.sync.link;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import tideline.base.bytes.MalformedException;
import tideline.sync.host.Environment;
import tideline.sync.host.FeatureLevel;
import tideline.sync.model.ProtocolVersions;
import tideline.sync.wire.Message;
import tideline.sync.wire.Message.CommonHeads;
import tideline.sync.wire.Message.Heartbeat;
import tideline.sync.wire.Message.Refusal;
import tideline.sync.wire.Peer;
import tideline.sync.wire.StateMessage.Standing;
import tideline.sync.wire.TrustMessage.LevelReached;

/**
 * Ends a link of version 7 unless the peer runs release 0.4.0, and the fleet has reached {@link FeatureLevel#BASELINE}. Builds
 * from before that release speak version 7 too, and a fleet below that level may have members that cannot read this replica's
 * writes. A peer shows both just after the handshake, before it asks for any write or is able to send one.
 *
 * <p>A replica that has saved a lower level expects to be refused. It holds back the handshake's last message and all that
 * follow, so that the link does not even come up until the peer names a higher level.
 */
final class PreviousReleaseGate {
    /** Several times what a peer sends unasked. */
    private static final int MOST_HELD = 200;

    private static final long MOST_HELD_BYTES = 32 << 20;

    /** A peer that knows the level has said it by then. */
    private static final int HEARTBEATS_TO_WAIT = 2;

    private final Environment env;
    private final Peer link;
    private final Consumer<Message> receiver;
    private final Consumer<String> refuse;
    private final List<Message> held = new ArrayList<>();

    PreviousReleaseGate(Environment env, Peer link, Consumer<Message> receiver, Consumer<String> refuse) {
        this.env = env;
        this.link = link;
        this.receiver = receiver;
        this.refuse = refuse;
    }

    void on(Message message) {
        if (link.version() >= Math.min(env.settings().linkVersion(), ProtocolVersions.APPLICATIONS)) {
            receiver.accept(message);
            return;
        }
        switch (message) {
            case Standing standing
            when !standing.gathers() ->
                refuse.accept("%s runs a build from before release 0.4.0: upgrade it to 0.4.0".formatted(link.name()));
            case LevelReached(int level)
            when Math.max(level, FeatureLevel.reached(env)) < FeatureLevel.BASELINE -> refuse.accept(whyTooEarly());
            case LevelReached _ -> release(message);
            case Refusal _ -> receiver.accept(message);
            case CommonHeads _
            when FeatureLevel.isKnown(env) && FeatureLevel.reached(env) < FeatureLevel.BASELINE -> hold(message);
            default -> {
                if (held.isEmpty()) {
                    receiver.accept(message);
                } else {
                    hold(message);
                }
            }
        }
    }

    private void hold(Message message) {
        held.add(message);
        MalformedException.unless(
                held.size() < MOST_HELD && link.receivedBytes() < MOST_HELD_BYTES, "no feature level has come");
        if (held.stream().filter(Heartbeat.class::isInstance).count() == HEARTBEATS_TO_WAIT) {
            refuse.accept(whyTooEarly());
        }
    }

    private void release(Message last) {
        held.add(last);
        while (!held.isEmpty()) {
            receiver.accept(held.removeFirst());
        }
    }

    private String whyTooEarly() {
        return ("%s was upgraded before the fleet reached feature level 2, and keeps its writes until then. Empty"
                        + " feature_level_awaits on a depot of release 0.4.0. If that names %1$s, run 'tideline fleet --retire"
                        + " %1$s' there, and it rejoins by itself")
                .formatted(env.name());
    }
}
