package tideline.sync.refill;

import tideline.sync.link.LinkFeature;
import tideline.sync.link.Session;
import tideline.sync.wire.GatherMessage;
import tideline.sync.wire.GatherMessage.Gather;
import tideline.sync.wire.GatherMessage.Gathered;
import tideline.sync.wire.Message;
import tideline.sync.wire.StateMessage.Standing;

/** Tells the {@link Gatherings} what one peer says. */
record GatherExchange(Gatherings gatherings, Session peer) implements LinkFeature {
    @Override
    public boolean on(Message.Tagged message) {
        if (message instanceof Standing standing && standing.gathers()) {
            gatherings.join(peer);
        } else if (message instanceof Gather request) {
            gatherings.on(peer, request);
        } else if (message instanceof Gathered answer) {
            gatherings.on(peer, answer);
        }
        return message instanceof GatherMessage;
    }

    @Override
    public void close() {
        gatherings.leave(peer);
    }
}
