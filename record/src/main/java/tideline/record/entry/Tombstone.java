package tideline.record.entry;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tideline.base.bytes.ByteWriter;
import tideline.clock.CachedCausalContext;
import tideline.clock.Tag;
import tideline.record.Replaced;

/**
 * Says that a clock's values are gone, up to and including a tick. A record needs at most one for each clock and
 * field, besides spans. It outlives those values, because a replica that still holds them may one day catch up by snapshot, and
 * carries the remover's tag so that a snapshot can tell who has not heard of it. It is dropped once it is reclaimed.
 *
 * <p>A <em>span</em> removes only the values of sparing writes after some tick, so that the clock's older value stays.
 *
 * <pre>kind (1) | clock (8) | tick | remover's clock (8) | remover's tick | a span's after tick | field</pre>
 *
 * Sorts by clock and field, with the one that reaches furthest first. Of two that reach as far, that of the higher clock
 * is first, and is kept. So a copy's outlasts its original's, whose tag may name another write at a snapshot's receiver.
 *
 * @param field none for every field, and the claim that the record exists
 * @param afterTick 0 unless it is a span, which always names a field
 */
public record Tombstone(long clock, long tick, long removerClock, long removerTick, long afterTick, EntrySlice field)
        implements RecordEntry, Comparable<Tombstone> {
    public static final int KIND = 3;
    public static final int SPAN_KIND = 5;

    /** Not counting its field. */
    public static final int LEAST_BYTES = 19;

    public Tombstone(long clock, long tick, long removerClock, long removerTick, EntrySlice field) {
        this(clock, tick, removerClock, removerTick, 0, field);
    }

    public static boolean isKind(int kind) {
        return kind == KIND || kind == SPAN_KIND;
    }

    public boolean isSpan() {
        return afterTick > 0;
    }

    /** What some tombstones remove, as a write lists it. */
    public static List<Replaced> asReplaced(List<Tombstone> tombstones) {
        record Reach(Tag last, long afterTick) {}
        List<Replaced> list = new ArrayList<>();
        Map<Reach, List<String>> named = new LinkedHashMap<>();
        for (Tombstone tombstone : tombstones) {
            var last = new Tag(tombstone.clock, tombstone.tick);
            if (tombstone.field.isNone()) {
                list.add(new Replaced(last, List.of(), true));
            } else {
                named.computeIfAbsent(new Reach(last, tombstone.afterTick), _ -> new ArrayList<>(2))
                        .add(tombstone.field.text());
            }
        }
        named.forEach((reach, fields) -> list.add(new Replaced(reach.last(), fields, false, reach.afterTick())));
        return list;
    }

    /**
     * A write normally follows all that it removes, but the copy of a forked one may come first. Its tombstone must then
     * wait for the value.
     */
    public boolean isReclaimedBy(CachedCausalContext reclaimed) {
        return isKnownTo(reclaimed) && reclaimed.covers(clock, tick);
    }

    public void writeTo(ByteWriter out) {
        out.oneByte(isSpan() ? SPAN_KIND : KIND)
                .fixedLong(clock)
                .varLong(tick)
                .fixedLong(removerClock)
                .varLong(removerTick);
        if (isSpan()) {
            out.varLong(afterTick);
        }
        field.writeTo(out);
    }

    @Override
    public int compareTo(Tombstone other) {
        if (clock != other.clock) {
            return Long.compare(clock, other.clock);
        }
        int byField = field.compareTo(other.field);
        if (byField != 0 || tick != other.tick) {
            return byField != 0 ? byField : Long.compare(other.tick, tick);
        }
        if (afterTick != other.afterTick) {
            return Long.compare(afterTick, other.afterTick);
        }
        return removerClock != other.removerClock
                ? Long.compare(other.removerClock, removerClock)
                : Long.compare(removerTick, other.removerTick);
    }
}
