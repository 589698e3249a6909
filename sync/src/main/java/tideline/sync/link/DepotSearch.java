package tideline.sync.link;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import tideline.base.bytes.MalformedException;
import tideline.sync.state.StateMemory;
import tideline.sync.wire.StateMessage.DepotFound;
import tideline.sync.wire.StateMessage.DepotsSought;

/** Lets a train learn from its present depot when the {@linkplain tideline.sync.state.LinkRecord earlier ones} are in reach. */
final class DepotSearch {
    /** A depot of an earlier release cannot be asked, so its trains do not wait. */
    private static final int LEAST_VERSION = 8;

    private final Session session;
    private final StateMemory memory;

    // On a train.
    private final Set<String> found = new HashSet<>();
    private boolean hasAsked;

    /** On a depot. */
    private final List<String> sought = new ArrayList<>();

    DepotSearch(Session session, StateMemory memory) {
        this.session = session;
        this.memory = memory;
    }

    boolean hasFound(String depot) {
        return session.link().version() < LEAST_VERSION || found.contains(depot);
    }

    void on(DepotsSought question) {
        MalformedException.unless(session.kind().servesTrain(), "only a train asks a depot for other depots");
        sought.clear();
        sought.addAll(question.names());
    }

    void on(DepotFound answer) {
        MalformedException.unless(hasAsked, "a depot is found that was not sought");
        if (memory.links().awaitedDepots().contains(answer.name())) {
            found.add(answer.name());
        }
    }

    void ask() {
        if (hasAsked || !session.kind().isServedByDepot()) {
            return;
        }
        hasAsked = true;
        List<String> names = memory.links().awaitedDepots().stream()
                .filter(name -> !name.equals(session.name()) && !hasFound(name))
                .toList();
        if (!names.isEmpty()) {
            session.link().send(new DepotsSought(names));
        }
    }

    /** @param beforehand tells the train what this depot has had from those, or is still waiting for */
    void answer(Runnable beforehand) {
        if (sought.isEmpty()) {
            return;
        }
        List<String> reached = sought.stream().filter(memory.boots()::isInReach).toList();
        if (!reached.isEmpty()) {
            beforehand.run();
            sought.removeAll(reached);
            reached.forEach(name -> session.link().send(new DepotFound(name)));
        }
    }
}
