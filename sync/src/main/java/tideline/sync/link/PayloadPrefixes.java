package tideline.sync.link;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import tideline.base.budget.LinkShare;
import tideline.sync.wire.Message.PrefixHeld;
import tideline.sync.wire.PayloadPrefix;

/**
 * What peers' links had brought of their payloads when they were cut. It is kept in memory only, since losing it costs
 * no more than sending it again. At each bound the oldest goes.
 */
public final class PayloadPrefixes {
    /** One that had arrived whole but was not yet logged, and one that had not. */
    static final int MOST_FOR_A_PEER = 2;

    private static final long KEEP_MILLIS = 10 * 60_000;
    private static final long MAX_TOTAL_BYTES = LinkShare.PREFIXES.bytes();

    private record Kept(String peer, PayloadPrefix prefix, long sinceMillis) {}

    /** Oldest first. */
    private final List<Kept> kept = new ArrayList<>();

    List<PayloadPrefix> from(String peer) {
        return kept.stream()
                .filter(one -> one.peer().equals(peer))
                .map(Kept::prefix)
                .toList();
    }

    void keep(String peer, PayloadPrefix prefix, long nowMillis) {
        kept.add(new Kept(peer, prefix, nowMillis));
        if (from(peer).size() > MOST_FOR_A_PEER) {
            take(peer, from(peer).getFirst().name());
        }
        trim(nowMillis);
    }

    /** Removes it, if it is still here. */
    Optional<PayloadPrefix> take(String peer, PrefixHeld name) {
        Optional<Kept> found = kept.stream()
                .filter(one -> one.peer().equals(peer) && one.prefix().name().equals(name))
                .findFirst();
        found.ifPresent(kept::remove);
        return found.map(Kept::prefix);
    }

    public void trim(long nowMillis) {
        kept.removeIf(one -> nowMillis - one.sinceMillis() > KEEP_MILLIS);
        while (kept.size() > MOST_FOR_A_PEER
                && kept.stream()
                                .mapToLong(one -> one.prefix().name().sizeBytes())
                                .sum()
                        > MAX_TOTAL_BYTES) {
            kept.removeFirst();
        }
    }
}
