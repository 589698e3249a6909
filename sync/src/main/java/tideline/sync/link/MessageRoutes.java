package tideline.sync.link;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import tideline.base.bytes.MalformedException;
import tideline.sync.wire.Message;

/** Which of a link's {@linkplain LinkFeature features} get which messages. Several may ask for one type, and all get it. */
public final class MessageRoutes {
    private record Route<M extends Message>(Class<M> type, Consumer<M> handler) {
        boolean offer(Message message) {
            boolean matches = type.isInstance(message);
            if (matches) {
                handler.accept(type.cast(message));
            }
            return matches;
        }
    }

    private final List<Route<?>> routes = new ArrayList<>();

    /** @param type one message, or the sealed interface of several */
    public <M extends Message> void add(Class<M> type, Consumer<M> handler) {
        routes.add(new Route<>(type, handler));
    }

    /** In the order of registration. */
    void deliver(Message message) {
        boolean isTaken = false;
        for (Route<?> route : routes) {
            isTaken |= route.offer(message);
        }
        MalformedException.unless(isTaken, "a message out of place");
    }
}
