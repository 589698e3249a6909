package tideline.record.origin;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Replaced;
import tideline.record.Write;

/**
 * Copies writes that can never be applied under their own tags to new clocks, one for each old clock. A copy keeps its
 * original's stamp, and replaces what the original did among the writes that are held and the copies before it.
 */
public final class Reissue {
    private static final class Line {
        final long clock;

        /** The new tick of each old one. */
        final NavigableMap<Long, Long> ticks = new TreeMap<>();

        Line(long clock) {
            this.clock = clock;
        }
    }

    private final CausalContext held;
    private final LongUnaryOperator newClock;
    private final Map<Long, Line> lines = new LinkedHashMap<>();

    /** @param newClock gives the clock for an old one's copies */
    public Reissue(CausalContext held, LongUnaryOperator newClock) {
        this.held = held;
        this.newClock = newClock;
    }

    /** Whether this write, or a later one of its clock, has its copy already. */
    public boolean hasPassed(Tag original) {
        return lines.get(original.clock()) instanceof Line line && line.ticks.lastKey() >= original.tick();
    }

    /** Each clock's writes must come in order. */
    public Write copy(Write original) {
        Tag old = original.tag();
        Line line = lines.computeIfAbsent(old.clock(), clock -> new Line(newClock.applyAsLong(clock)));
        var tag = new Tag(line.clock, line.ticks.size() + 1L);
        line.ticks.put(old.tick(), tag.tick());
        List<Replaced> named = new ArrayList<>(original.replaces());
        if (original.merge() == Merge.KEEP && !original.fields().isEmpty()) {
            // The original replaced its own clock's earlier values without saying so.
            named.add(new Replaced(
                    new Tag(old.clock(), held.tickOf(old.clock())),
                    original.fields().stream().map(Field::name).toList(),
                    false));
        }
        List<Replaced> replaces = SalvagedCopies.heldPartOf(named, held);
        for (Replaced entry : original.replaces()) {
            copyOfLastUpTo(entry.tag())
                    .ifPresent(last -> replaces.add(new Replaced(last, entry.fields(), entry.presence())));
        }
        return new Write(
                tag, original.stamp(), original.op(), original.merge(), original.key(), original.fields(), replaces);
    }

    /** In place of the copies, for a clock whose writes are saved in another way: one write that changes nothing. */
    public Optional<Write> markOnce(Write original) {
        if (lines.containsKey(original.tag().clock())) {
            return Optional.empty();
        }
        Tag tag = copy(original).tag();
        return Optional.of(new Write(
                tag,
                original.stamp(),
                Op.PATCH,
                Merge.KEEP,
                original.key(),
                List.of(),
                List.of(new Replaced(tag, List.of(), true))));
    }

    /** All the copies so far. */
    public ClockMap copies() {
        return ClockMap.of(lines.values().stream()
                .map(line -> new Tag(line.clock, line.ticks.size()))
                .toList());
    }

    /** The copies so far of those originals that are among some writes. */
    public ClockMap copiesAmong(CausalContext originals) {
        return ClockMap.of(lines.keySet().stream()
                .flatMap(clock -> copyOfLastUpTo(new Tag(clock, originals.tickOf(clock))).stream())
                .toList());
    }

    private Optional<Tag> copyOfLastUpTo(Tag original) {
        return lines.get(original.clock()) instanceof Line line
                ? Optional.ofNullable(line.ticks.floorEntry(original.tick()))
                        .map(last -> new Tag(line.clock, last.getValue()))
                : Optional.empty();
    }
}
