package tideline.record.origin;

import java.util.HashSet;
import java.util.Set;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.record.Origin;
import tideline.record.entry.RecordEntry;
import tideline.record.entry.RecordVersion;
import tideline.record.entry.Tombstone;

/** The writes that a blind write follows: all that its replica had shown, before and since the damage. For one thread at a time. */
public final class FormerWrites {
    private final Lineage lineage;
    private final String writer;
    private final CausalContext held;
    private final Set<Long> removalClocks = new HashSet<>(0);
    private final Set<Long> copyClocks = new HashSet<>(0);

    /** @param writer that replica */
    public FormerWrites(Lineage lineage, String writer, ClockMap map) {
        this.lineage = lineage;
        this.writer = writer;
        this.held = new CausalContext(lineage, map);
    }

    public String writer() {
        return writer;
    }

    void add(Tag tag) {
        if (!copyClocks.contains(tag.clock())) {
            held.add(tag);
        }
    }

    boolean include(Tag tag) {
        return held.covers(tag) || copyClocks.contains(tag.clock());
    }

    /** A copy of a former write counts as one, whoever has made it. */
    boolean include(RecordEntry entry) {
        return switch (entry) {
            case Tombstone tombstone -> include(tombstone.remover());
            case RecordVersion version -> include(version.tag()) || include(originalOf(version));
        };
    }

    /** These clocks have only raised copies of the writer's own writes. Their parents do not count. */
    public void noteCopyClocks(Set<Long> clocks) {
        copyClocks.addAll(clocks);
    }

    /** Such a clock sets no field, so a removal that takes back its earlier writes leaves no value in doubt. */
    void noteRemovalClock(long clock) {
        removalClocks.add(clock);
    }

    /** Only writes that may have set a field count. */
    boolean includeSomeOf(long clock) {
        return Origin.isLasting(clock) || (include(new Tag(clock, 1)) && !removalClocks.contains(clock));
    }

    boolean isOwn(Tag tag) {
        return writer.equals(lineage.writerOf(tag.clock()));
    }

    static Tag originalOf(RecordVersion version) {
        return version.origin() instanceof Origin origin ? origin.seed() : version.tag();
    }
}
