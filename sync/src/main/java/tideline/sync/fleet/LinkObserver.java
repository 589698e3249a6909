package tideline.sync.fleet;

import org.jspecify.annotations.Nullable;
import tideline.sync.link.Link;
import tideline.sync.link.Session;
import tideline.sync.model.ReplicaState;
import tideline.sync.wire.Message.Heartbeat;
import tideline.sync.wire.Message.TreePlace;
import tideline.sync.wire.Sighting;

/** Turns what a depot hears on one link into sightings. */
final class LinkObserver {
    private LinkObserver() {}

    static boolean isHeard(Session session) {
        return session.link().silentMillis() < Heartbeat.REPORTED_SILENCE_MILLIS;
    }

    static Sighting sight(Session session, Sighting.Presence presence, long missingWrites) {
        Link link = session.link();

        long instance = session.isDepot() ? link.instance() : session.heard().hasDeliveredAny() ? 0 : 1;
        var build = new Sighting.Build(link.role(), instance, link.version(), link.release());
        String follows = session.neighbouring().peerPlace() instanceof TreePlace place ? place.parent() : null;
        Sighting.Progress progress = session.heard().heartbeat() instanceof Heartbeat beat
                ? progress(beat.status().state(), missingWrites, beat.unsentWrites(), follows)
                : progress(ReplicaState.CATCHING_UP, missingWrites, 0, follows);
        return new Sighting(link.name(), presence, link.heardMillis(), build, progress);
    }

    /** The writes that are on their way to a replica which is current are no news. */
    static Sighting.Progress progress(ReplicaState state, long missing, long unsent, @Nullable String follows) {
        return new Sighting.Progress(state, state == ReplicaState.CURRENT ? 0 : Math.max(0, missing), unsent, follows);
    }
}
