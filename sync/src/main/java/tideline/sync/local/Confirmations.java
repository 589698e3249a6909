package tideline.sync.local;

import java.util.ArrayList;
import java.util.List;
import tideline.clock.ClockMap;
import tideline.clock.Coverage;
import tideline.clock.Tag;
import tideline.record.block.Block;

/** Which of this replica's own writes some peer holds durably. The rest cannot be replaced, and stay in the log. */
public final class Confirmations {
    private final Context context;
    private ClockMap written;
    private ClockMap confirmed;

    public Confirmations(Context context, ClockMap confirmed) {
        this.context = context;
        this.written = ownPartOf(context.newest());
        this.confirmed = confirmed.meet(context.coverage(written));
    }

    /** This replica's own writes, apart from any that peers have given back to it since it started. */
    public ClockMap written() {
        return written;
    }

    public ClockMap confirmed() {
        return confirmed;
    }

    public long unsentWrites() {
        return written.equals(confirmed) ? 0 : context.coverage(confirmed).countMissing(written);
    }

    public boolean covers(Tag tag) {
        return confirmed.headTick(tag.clock()) >= tag.tick()
                || context.coverage(confirmed).covers(tag);
    }

    /** A peer holds these writes of this replica's. */
    public void confirm(ClockMap own) {
        if (!own.isEmpty()) {
            confirmed = confirmed.join(own, context.lineage());
            context.changed();
        }
    }

    /** A peer holds all this. */
    public void confirm(Coverage held) {
        confirm(written.meet(held));
    }

    /** This replica's own writes among blocks whose clocks the lineage knows. From any thread. */
    public ClockMap ownPartOf(List<Block> blocks) {
        List<Tag> own = new ArrayList<>();
        blocks.forEach(block -> own.addAll(
                context.lineage().writtenBy(context.name(), block.spans().lastTags())));
        return ClockMap.of(own);
    }

    public ClockMap ownPartOf(ClockMap map) {
        return map.writtenBy(context.name(), context.lineage());
    }

    void wrote(Tag last) {
        ClockMap latest = ClockMap.of(List.of(last));
        boolean isOnlyHead = written.size() == 1 && written.clock(0) == last.clock();
        written = isOnlyHead ? latest : written.join(latest, context.lineage());
    }

    boolean coversOwnPartOf(ClockMap map) {
        return context.coverage(confirmed).covers(ownPartOf(map));
    }
}
