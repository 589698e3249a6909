package tideline.sync.parcel;

import tideline.base.bytes.MalformedException;
import tideline.sync.custody.OwnWritesReturn;
import tideline.sync.host.Environment;
import tideline.sync.link.Session;
import tideline.sync.wire.ParcelMessage.Stranded;

/**
 * A scoped train's end of its depot's word that it is stranded. An operator empties the folder of a train that says so, so
 * the train first {@linkplain OwnWritesReturn makes parcels} of its own lost writes. On the loop.
 */
final class StrandedNews {
    private static final long RETRY_MILLIS = 5_000;
    private static final long NEVER = Long.MAX_VALUE;

    private final Environment env;
    private final Session session;
    private final OwnWritesReturn ownWrites;
    private boolean isStranded;
    private long dueMillis = NEVER;

    StrandedNews(Environment env, Session session, OwnWritesReturn ownWrites) {
        this.env = env;
        this.session = session;
        this.ownWrites = ownWrites;
    }

    void on(Stranded news) {
        MalformedException.unless(env.isScoped(), "only a scoped train can be stranded");
        isStranded = news.isSo();
        dueMillis = env.nowMillis();
        session.noteStranded(false);
        pump();
    }

    void pump() {
        if (isStranded && env.nowMillis() >= dueMillis) {
            dueMillis = NEVER;
            ownWrites.makeParcels(session.heldByPeer(), this::conclude);
        }
    }

    void close() {
        isStranded = false;
    }

    private void conclude(boolean hadRoom) {
        if (!hadRoom) {
            dueMillis = env.nowMillis() + RETRY_MILLIS;
        } else if (isStranded) {
            session.noteStranded(true);
        }
    }
}
