package tideline.sync.parcel;

import tideline.clock.TickSet;
import tideline.sync.custody.ParcelVersions;
import tideline.sync.host.Environment;
import tideline.sync.link.Session;

/**
 * A peer that has parked a write says that it keeps it, although its parcel may wait for needs that an operator has given
 * up. So a freed parcel is sent anyway, every few seconds, until the peer has logged its writes. On the loop.
 */
final class FreedParcelResends {
    private static final long INTERVAL_MILLIS = 5_000;

    private final Environment env;
    private final Session session;
    private final ParcelVersions versions;
    private TickSet sent = new TickSet();
    private long againMillis = Long.MIN_VALUE;

    FreedParcelResends(Environment env, Session session, ParcelVersions versions) {
        this.env = env;
        this.session = session;
        this.versions = versions;
    }

    TickSet dueAmong(TickSet offered) {
        TickSet freed = versions.freedAmong(offered);
        if (freed.isEmpty()) {
            return freed;
        }
        if (env.nowMillis() >= againMillis) {
            sent = new TickSet();
        }
        return freed.within(env.logged()).minus(sent).minus(session.heldByPeer());
    }

    void noteSent(TickSet writes) {
        TickSet freed = versions.freedAmong(writes);
        if (!freed.isEmpty()) {
            sent.add(freed);
            againMillis = env.nowMillis() + INTERVAL_MILLIS;
        }
    }
}
