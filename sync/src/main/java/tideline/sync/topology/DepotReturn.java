package tideline.sync.topology;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;
import tideline.sync.host.Environment;
import tideline.sync.link.Link;
import tideline.sync.link.Session;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.wire.Message.WaitQuoted;
import tideline.sync.wire.Message.WaitWanted;

/**
 * Takes a current train back to a depot that it prefers, since depots' loads would otherwise drift apart with every restart.
 *
 * <p>The train asks those depots about once a minute, at a random moment, so that a depot's trains come back one by one. It
 * moves once the same boot of a depot has said twice in a row that it is current and has no queue. A depot that has only just
 * started, or that keeps failing, is therefore left alone.
 */
final class DepotReturn {
    private static final long LEAST_PAUSE_MILLIS = 30_000;
    private static final long MOST_PAUSE_MILLIS = 90_000;
    private static final long ENQUIRY_MILLIS = 5_000;

    private final Environment env;
    private final Dialler dialler;
    private final Function<String, Link> dial;
    private @Nullable Stay stay;

    /** The time that a train spends on one link to a depot that is not its first choice. */
    private final class Stay {
        final Session depot;
        long nextRoundMillis = afterPause();
        Round round = new Round(ClockMap.EMPTY);
        Round roundBefore = round;

        Stay(Session depot) {
            this.depot = depot;
        }
    }

    /**
     * One enquiry to each better depot.
     *
     * @param held by this train when it began
     * @param readyBootIds by address, the boots that had room for it
     */
    private record Round(ClockMap held, List<Link> enquiries, Map<String, Long> readyBootIds) {
        Round(ClockMap held) {
            this(held, new ArrayList<>(), new HashMap<>());
        }
    }

    DepotReturn(Environment env, Dialler dialler, Function<String, Link> dial) {
        this.env = env;
        this.dialler = dialler;
        this.dial = dial;
    }

    /** @param mayMove whether the train is current, and has nothing that a move would waste */
    void onTimer(List<Session> depots, boolean mayMove) {
        if (stay == null && depots.size() == 1 && !betterThan(depots.getFirst()).isEmpty()) {
            stay = new Stay(depots.getFirst());
        }
        if (!(stay instanceof Stay current)) {
            return;
        }
        List.copyOf(current.round.enquiries()).stream()
                .filter(link -> !mayMove || link.ageMillis() >= ENQUIRY_MILLIS)
                .forEach(link -> link.drop("this is no time to move"));
        if (mayMove && env.nowMillis() >= current.nextRoundMillis) {
            current.nextRoundMillis = afterPause();
            current.roundBefore = current.round;
            current.round = new Round(env.newest());
            betterThan(current.depot)
                    .forEach(address -> current.round.enquiries().add(dial.apply(address)));
        }
    }

    boolean isAsking(Link link) {
        return stay != null && stay.round.enquiries().contains(link);
    }

    /** A depot answers only if it holds what is awaited, so one that is cut off from this train's depot does not. */
    void onGreeted(Link link) {
        if (stay instanceof Stay current && isAsking(link)) {
            link.send(new WaitWanted(env.newest(), current.roundBefore.held()));
        }
    }

    /** For a link that it {@link #isAsking}. */
    void on(Link link, WaitQuoted quote) {
        Stay current = Objects.requireNonNull(stay);
        String address = Objects.requireNonNull(link.address());
        if (quote.waitMillis() > 0
                || quote.needsSnapshot()
                || DepotSwitch.isTooOldForFiles(link, env)
                || link.name().equals(current.depot.name())) {
            link.drop("it would be no better");
        } else if (Objects.equals(current.roundBefore.readyBootIds().get(address), link.instance())) {
            env.report(new ReplicaEvent.MovedBack(current.depot.name(), link.name()));
            current.round.enquiries().remove(link);
            endEnquiries(current);
            dialler.adopt(link);
        } else {
            current.round.readyBootIds().put(address, link.instance());
            link.drop("it will be asked again");
        }
    }

    /** The old link ends only now, so that the train is never offline. */
    void onUp(Session session) {
        if (stay instanceof Stay current
                && session.link().address() instanceof String address
                && current.roundBefore.readyBootIds().containsKey(address)) {
            current.depot.link().drop("this train prefers " + session.name());
        }
    }

    void onClosed(Link link) {
        if (stay instanceof Stay current) {
            current.round.enquiries().remove(link);
            if (current.depot.link().equals(link)) {
                stay = null;
                endEnquiries(current);
            }
        }
    }

    private static void endEnquiries(Stay ended) {
        List.copyOf(ended.round.enquiries()).forEach(link -> link.drop("not needed"));
    }

    private List<String> betterThan(Session depot) {
        List<String> listed = env.settings().peers();
        return env.isDepot() || !(depot.link().address() instanceof String address)
                ? List.of()
                : listed.subList(0, Math.max(0, listed.indexOf(address)));
    }

    private long afterPause() {
        return env.nowMillis() + env.host().random().nextLong(LEAST_PAUSE_MILLIS, MOST_PAUSE_MILLIS);
    }
}
