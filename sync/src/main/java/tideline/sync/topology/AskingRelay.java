package tideline.sync.topology;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.sync.link.AskingExchange;
import tideline.sync.link.Session;
import tideline.sync.wire.Message.UploadsAwaited;

/** On a train: passes {@linkplain AskingExchange askings} on to its depot, or else to its parent, and the answers back. */
final class AskingRelay {
    private AskingRelay() {}

    /** @param own null unless this train is asking itself */
    static void relay(List<Session> sessions, String self, @Nullable Long own) {
        Stream<Long> below = sessions.stream()
                .filter(each -> NeighbourTree.isChild(each, self))
                .flatMap(child -> child.askings().askedByPeer().stream());
        List<Long> askings = Stream.concat(Stream.ofNullable(own), below)
                .distinct()
                .limit(UploadsAwaited.MOST_ASKINGS)
                .toList();
        boolean hasDepot = sessions.stream().anyMatch(Session::isDepot);
        List<Session> above = sessions.stream()
                .filter(each -> hasDepot ? each.isDepot() : each.isWanted())
                .toList();
        for (Session session : sessions) {
            AskingExchange exchange = session.askings();
            exchange.ask(above.contains(session) ? askings : List.of());
            exchange.answer(exchange.askedByPeer().stream()
                    .filter(asking -> !above.isEmpty() && above.stream().allMatch(each -> each.hasAnswered(asking)))
                    .toList());
        }
    }
}
