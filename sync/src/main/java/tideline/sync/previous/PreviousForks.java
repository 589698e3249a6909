package tideline.sync.previous;

import tideline.sync.commit.Forks;
import tideline.sync.link.ForkFeature;
import tideline.sync.wire.Message;
import tideline.sync.wire.Peer;

/** Stands in for fingerprints and repairs with a peer that knows neither. Only a new store brings its set of a fork's writes. */
record PreviousForks(Peer peer, Forks forks) implements ForkFeature {
    PreviousForks {
        forks.noteLink(peer, false);
    }

    @Override
    public boolean on(Message.Tagged message) {
        return false;
    }

    @Override
    public void close() {
        forks.forgetLink(peer);
    }
}
