package tideline.sync.topology;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tideline.sync.fleet.FleetTracker;
import tideline.sync.host.Environment;
import tideline.sync.link.Session;
import tideline.sync.model.ReplicaState;
import tideline.sync.wire.Message.Heartbeat;
import tideline.sync.wire.Message.PeerStatus;

/**
 * On a depot: which {@linkplain Asker askers} must wait for its trains' uploads. A train may be bringing
 * writes that an asker once held, and that no depot has. It had those before it asked, so each train is waited for
 * only until it has once delivered what it announced then or since. No steady load or stream of arrivals prolongs that.
 */
final class AwaitedUploads {
    /** Without certificates a caller can make up names. A train that is forgotten is only waited for once more. */
    private static final int MOST_TRAINS = 16_384;

    private static final class Train {
        final String name;

        /** All that it had announced by then is here. */
        long deliveredMillis = Long.MIN_VALUE;

        long linkedMillis;

        Train(String name) {
            this.name = name;
        }
    }

    private final Environment env;
    private final DistantUploads distant;
    private final Map<String, Train> trains = new LinkedHashMap<>();
    private Map<Asker, Long> askedMillis = Map.of();

    /** Two, since an asker does not wait for its own upload. */
    private List<Train> furthestBehind = List.of();

    /** Whether this depot has only just linked with any other, and may have yet to hear of their trains. */
    private boolean isJustBack;

    AwaitedUploads(Environment env, FleetTracker fleet) {
        this.env = env;
        distant = new DistantUploads(env, fleet);
    }

    /** Returns the links of the askers whose wait has just ended. */
    List<Session> review(List<Session> sessions, boolean isBehind) {
        List<Asker> waiting =
                askedMillis.keySet().stream().filter(this::holdsUp).toList();
        Map<Asker, Long> before = askedMillis;
        askedMillis = new LinkedHashMap<>();
        for (Session session : sessions) {
            if (isRestoring(session)) {
                askedMillis.put(Asker.peerOf(session), env.nowMillis());
            } else {
                distant.forget(session);
            }
            session.askings()
                    .askedByPeer()
                    .forEach(asking -> askedMillis.put(new Asker(session, asking), env.nowMillis()));
        }
        askedMillis.replaceAll(before::getOrDefault);
        distant.review(askedMillis.keySet(), isBehind);
        isJustBack = !askedMillis.isEmpty()
                && sessions.stream()
                                .filter(Session::isDepot)
                                .mapToLong(depot -> depot.link().ageMillis())
                                .max()
                                .orElse(Long.MAX_VALUE)
                        < Heartbeat.INTERVAL_MILLIS;
        if (askedMillis.isEmpty() || trains.size() > MOST_TRAINS) {
            trains.clear();
        }
        if (!askedMillis.isEmpty()) {
            sessions.stream()
                    .filter(session -> !session.isDepot() && !session.isSuperseded())
                    .forEach(this::note);
        }
        furthestBehind = trains.values().stream()
                .filter(train -> train.deliveredMillis < env.nowMillis())
                .filter(train -> env.nowMillis() - train.linkedMillis < Heartbeat.REDIAL_MILLIS)
                .sorted(Comparator.comparingLong(train -> train.deliveredMillis))
                .limit(2)
                .toList();
        return waiting.stream()
                .filter(asker -> askedMillis.containsKey(asker) && !holdsUp(asker))
                .map(Asker::session)
                .toList();
    }

    /** For the askers that list no depot. */
    void answer(List<Session> sessions) {
        for (Session session : sessions) {
            List<Long> askings = session.askings().askedByPeer();
            session.askings()
                    .answer(
                            askings.isEmpty()
                                    ? askings
                                    : askings.stream()
                                            .filter(asking -> !holdsUp(new Asker(session, asking)))
                                            .toList());
        }
    }

    boolean holdsUp(Session peer) {
        return holdsUp(Asker.peerOf(peer));
    }

    private boolean holdsUp(Asker asker) {
        return askedMillis.get(asker) instanceof Long asked
                && (distant.holdsUp(asker)
                        || (isJustBack && !asker.session().isDepot())
                        || furthestBehind.stream()
                                .anyMatch(train -> train.deliveredMillis < asked && !train.name.equals(asker.name())));
    }

    private void note(Session session) {
        Train train = trains.computeIfAbsent(session.link().name(), Train::new);
        boolean hasNeighbours = session.neighbouring().peerPlace() != null;
        long deliveredMillis = session.heard().deliveredMillis(hasNeighbours, session.heardMillis());
        train.deliveredMillis = Math.max(train.deliveredMillis, deliveredMillis);
        train.linkedMillis = env.nowMillis();
    }

    private static boolean isRestoring(Session session) {
        return session.heard().status() instanceof PeerStatus status
                ? status.state() == ReplicaState.RESTORING
                : session.heard().announcement().restoring();
    }
}
