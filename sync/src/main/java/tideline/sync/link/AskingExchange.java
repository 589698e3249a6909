package tideline.sync.link;

import java.util.List;
import tideline.base.bytes.MalformedException;
import tideline.sync.host.Environment;
import tideline.sync.model.Role;
import tideline.sync.wire.Message.UploadsAwaited;
import tideline.sync.wire.Message.UploadsDelivered;
import tideline.sync.wire.Peer;

/**
 * What one link carries for the trains that list no depot and are restoring. Each has an <em>asking</em>, which goes up the
 * tree of neighbours to a depot, and comes back once that awaits no upload for it.
 */
public final class AskingExchange {
    private final Environment env;
    private final Peer peer;
    private List<Long> askedByPeer = List.of();
    private List<Long> answeredByPeer = List.of();
    private List<Long> asked = List.of();
    private List<Long> answered = List.of();

    AskingExchange(Environment env, Peer peer) {
        this.env = env;
        this.peer = peer;
    }

    void on(UploadsAwaited awaited) {
        MalformedException.unless(peer.role() == Role.TRAIN, "a depot asks as a neighbour");
        askedByPeer = awaited.askings();
        env.changed();
    }

    void on(UploadsDelivered delivered) {
        answeredByPeer = delivered.askings();
        env.changed();
    }

    public List<Long> askedByPeer() {
        return askedByPeer;
    }

    public boolean hasAnswered(long asking) {
        return answeredByPeer.contains(asking);
    }

    public void ask(List<Long> askings) {
        if (!askings.equals(asked)) {
            asked = askings;
            peer.send(new UploadsAwaited(askings));
        }
    }

    /** @param askings some of the peer's */
    public void answer(List<Long> askings) {
        if (!askings.equals(answered)) {
            answered = askings;
            peer.send(new UploadsDelivered(askings));
        }
    }
}
