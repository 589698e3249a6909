package tideline.sync.custody;

import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.sync.wire.Peer;

/**
 * The writes that a peer stores, and so could give back. A map says only what a peer has <em>seen</em>, which decides what it is
 * sent. That is the same for a full replica, but a scoped train's map is a cover, and a cover is no copy. So whatever confirms,
 * truncates or reclaims a write on a peer's word takes one of these.
 */
public final class Copies {
    private final Peer holder;
    private final CausalContext seen;
    private final CausalContext writes;

    public Copies(Peer holder, CausalContext seen) {
        this.holder = holder;
        this.seen = seen;
        writes = holder.isScoped() ? new CausalContext(seen.lineage(), ClockMap.EMPTY) : seen;
    }

    public Peer holder() {
        return holder;
    }

    public CausalContext writes() {
        return writes;
    }

    CausalContext seen() {
        return seen;
    }
}
