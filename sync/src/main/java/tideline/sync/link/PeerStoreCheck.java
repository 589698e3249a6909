package tideline.sync.link;

import tideline.base.bytes.MalformedException;
import tideline.sync.host.Environment;
import tideline.sync.wire.Message.CheckStore;
import tideline.sync.wire.Peer;

/** Has a peer read its whole store, before a copy here is deleted on its word.  */
public final class PeerStoreCheck {
    private static final long GOOD_FOR_MILLIS = 60_000;

    private final Environment env;
    private final Peer peer;
    private boolean isAsked;
    private long goodUntilMillis = Long.MIN_VALUE;

    PeerStoreCheck(Environment env, Peer peer) {
        this.env = env;
        this.peer = peer;
    }

    public boolean hasPassed() {
        return env.nowMillis() < goodUntilMillis;
    }

    public void askIfDue() {
        if (!isAsked && !hasPassed()) {
            isAsked = true;
            peer.send(new CheckStore());
        }
    }

    void onChecked() {
        MalformedException.unless(isAsked, "a check of its store that nobody asked for");
        isAsked = false;
        goodUntilMillis = env.nowMillis() + GOOD_FOR_MILLIS;
    }
}
