package tideline.record.origin;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;

/** The writes that a blind write follows: all that its replica had shown, before and since the damage. For one thread at a time. */
public final class FormerWrites {
    private final Lineage lineage;
    private final String writer;
    private final CausalContext held;
    private final Function<Tag, List<Tag>> findCopies;
    private final Map<Tag, List<Tag>> copies = new HashMap<>();
    private Map<Tag, Tag> blindWritesByRemoval = Map.of();

    /** @param writer that replica */
    public FormerWrites(Lineage lineage, String writer, ClockMap map) {
        this(lineage, writer, map, _ -> List.of());
    }

    /** @param findCopies gives the tags under which a write has been {@linkplain Reissue reissued} */
    public FormerWrites(Lineage lineage, String writer, ClockMap map, Function<Tag, List<Tag>> findCopies) {
        this.findCopies = findCopies;
        this.lineage = lineage;
        this.writer = writer;
        this.held = new CausalContext(lineage, map);
    }

    void add(Tag tag) {
        held.add(tag);
    }

    boolean include(Tag tag) {
        return held.covers(tag);
    }

    /** @param blindWrites for each removal, the blind write that it was made for */
    void knowRemovals(Map<Tag, Tag> blindWrites) {
        blindWritesByRemoval = blindWrites;
    }

    /** Whether that write is one of these, or only removes what one of these had replaced. */
    boolean accountFor(Tag remover) {
        return include(blindWritesByRemoval.getOrDefault(remover, remover)) || include(remover);
    }

    long lastTickOf(long clock) {
        return held.tickOf(clock);
    }

    boolean includeSomeOf(long clock) {
        return held.covers(clock, 1);
    }

    boolean isCopyOfAny(Tag tag, Set<Tag> originals) {
        return originals.stream()
                .anyMatch(
                        original -> copies.computeIfAbsent(original, findCopies).contains(tag));
    }

    boolean isOwn(Tag tag) {
        return writer.equals(lineage.writerOf(tag.clock()));
    }

    /** Whether the replica has made that write since. */
    boolean isOwnAndLater(Tag tag) {
        return isOwn(tag) && !include(tag);
    }
}
