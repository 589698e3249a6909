package tideline.sync.topology;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import tideline.sync.host.Environment;
import tideline.sync.link.Link;
import tideline.sync.link.Session;
import tideline.sync.state.GapWitnesses;

/**
 * Takes a train round the depots that its {@link GapWitnesses} await, which it would never dial while another answers.
 * It keeps its link until the next is up, so one that is out of reach costs it nothing.
 */
final class DepotVisits {
    private static final long CALL_MILLIS = 3_000;

    /** At a depot that it has yet to catch up with, or that is not sound. */
    private static final long LONGEST_STAY_MILLIS = 60_000;

    private final Environment env;
    private final Dialler dialler;
    private final GapWitnesses witnesses;
    private final UnaryOperator<String> nameAt;
    private final Function<String, Link> dial;
    private final List<Link> calls = new ArrayList<>();
    private @Nullable Link leaving;
    private long nextCallMillis = Long.MIN_VALUE;

    DepotVisits(
            Environment env,
            Dialler dialler,
            GapWitnesses witnesses,
            UnaryOperator<String> nameAt,
            Function<String, Link> dial) {
        this.env = env;
        this.dialler = dialler;
        this.witnesses = witnesses;
        this.dial = dial;
        this.nameAt = nameAt;
    }

    void tick(List<Session> depots) {
        Link answered =
                calls.stream().filter(call -> call.hello() != null).findFirst().orElse(null);
        if (answered != null && depots.size() == 1) {
            calls.remove(answered);
            leaving = depots.getFirst().link();
            hangUp();
            dialler.adopt(answered);
        } else if (env.nowMillis() >= nextCallMillis) {
            hangUp();
            nextCallMillis = env.nowMillis() + CALL_MILLIS;
            if (depots.size() == 1 && mayLeave(depots.getFirst().link())) {
                dialler.unlinkedAddresses(nameAt, witnesses::awaitsDepot)
                        .forEach(address -> calls.add(dial.apply(address)));
            }
        }
    }

    void onUp(Session session) {
        if (leaving != null && session.isDepot()) {
            leaving.drop(session.link().name() + " may have writes that this train's damaged log had");
        }
    }

    void onClosed(Link link) {
        calls.remove(link);
        leaving = link.equals(leaving) ? null : leaving;
    }

    private boolean mayLeave(Link depot) {
        return !witnesses.awaitsDepot(depot.name()) || depot.ageMillis() >= LONGEST_STAY_MILLIS;
    }

    private void hangUp() {
        List.copyOf(calls).forEach(call -> call.drop("not needed"));
    }
}
