package tideline.sync.host;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.clock.Stamps;

/**
 * The time that writes are stamped with. That is this replica's wall clock, unless its peers agree that it is far behind.
 * Every honest stamp would then seem to be from far ahead, and its writes would lose to older ones. On the loop.
 */
public final class FleetTime {
    /** Within this, following the highest stamp makes up for a slow clock. */
    private static final long LEAST_LAG_MILLIS = 30_000;

    private final Loop loop;

    /** The peers' wall time less the steady clock, so that it stays true if this wall clock is put right. */
    private @Nullable Long offsetMillis;

    public FleetTime(Loop loop) {
        this.loop = loop;
    }

    /** @param leadsMillis how far each wall clock that has a say is ahead of this one. With none, the last word stands. */
    public void review(List<Long> leadsMillis) {
        if (!leadsMillis.isEmpty()) {
            long median = leadsMillis.stream().sorted().toList().get((leadsMillis.size() - 1) / 2);
            offsetMillis = median < LEAST_LAG_MILLIS ? null : loop.wallMillis() + median - loop.nowMillis();
        }
    }

    /** @param highestStamp of the writes that have come. It is the peers that may be wrong, so their word alone moves nothing. */
    public long stampMillis(long highestStamp) {
        return offsetMillis == null
                ? loop.wallMillis()
                : Math.max(loop.wallMillis(), Math.min(loop.nowMillis() + offsetMillis, Stamps.millis(highestStamp)));
    }
}
