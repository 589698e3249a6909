package tideline.clock;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.MalformedException;

/**
 * Any set of writes, as spans of ticks. Unlike a {@link ClockMap} it may have holes, and a write in it implies no other.
 * Mutable, and for one thread at a time.
 */
public final class TickSet {
    /** Consecutive ticks of one clock. Both ends are inclusive. */
    public record Span(long clock, long firstTick, long lastTick) {
        public Tag first() {
            return new Tag(clock, firstTick);
        }

        public Tag last() {
            return new Tag(clock, lastTick);
        }
    }

    /** The last tick of each span, by its first write. No two spans of a clock overlap or touch. */
    private final NavigableMap<Tag, Long> lastTicks = new TreeMap<>();

    public TickSet copy() {
        var copy = new TickSet();
        copy.lastTicks.putAll(lastTicks);
        return copy;
    }

    public boolean isEmpty() {
        return lastTicks.isEmpty();
    }

    public long writeCount() {
        return spans().stream()
                .mapToLong(span -> span.lastTick - span.firstTick + 1)
                .sum();
    }

    /** In order of clock and tick. */
    public List<Span> spans() {
        return lastTicks.entrySet().stream()
                .map(span -> new Span(span.getKey().clock(), span.getKey().tick(), span.getValue()))
                .toList();
    }

    /** Adds nothing if the last tick is before the first. */
    public void add(long clock, long firstTick, long lastTick) {
        if (firstTick > lastTick) {
            return;
        }
        if (isBeyondAll(clock, firstTick)) {
            lastTicks.put(new Tag(clock, firstTick), lastTick);
            return;
        }
        Map.Entry<Tag, Long> touching = spanWith(clock, firstTick - 1);
        long first = touching == null ? firstTick : touching.getKey().tick();
        Map<Tag, Long> joined = lastTicks.subMap(new Tag(clock, first), true, new Tag(clock, lastTick + 1), true);
        long last = joined.values().stream().reduce(lastTick, Math::max);
        joined.clear();
        lastTicks.put(new Tag(clock, first), last);
    }

    public void add(TickRanges ranges) {
        for (int i = 0; i < ranges.size(); i++) {
            add(ranges.clock(i), ranges.firstTick(i), ranges.lastTick(i));
        }
    }

    public void add(TickSet other) {
        other.spans().forEach(span -> add(span.clock, span.firstTick, span.lastTick));
    }

    /** Returns whether any write was removed. */
    public boolean remove(CausalContext held) {
        boolean hasChanged = false;
        for (Span span : spans()) {
            long heldTick = held.tickOf(span.clock);
            if (heldTick >= span.firstTick) {
                lastTicks.remove(span.first());
                add(span.clock, heldTick + 1, span.lastTick);
                hasChanged = true;
            }
        }
        return hasChanged;
    }

    public TickSet minus(CausalContext held) {
        var rest = new TickSet();
        lastTicks.forEach((first, lastTick) ->
                rest.add(first.clock(), Math.max(first.tick(), held.tickOf(first.clock()) + 1), lastTick));
        return rest;
    }

    public TickSet minus(TickSet other) {
        if (other.isEmpty()) {
            return copy();
        }
        var rest = new TickSet();
        for (Span span : spans()) {
            for (long tick = span.firstTick; tick <= span.lastTick; ) {
                long shared = other.firstAmong(span.clock, tick, span.lastTick);
                rest.add(span.clock, tick, shared == 0 ? span.lastTick : shared - 1);
                tick = 1 + (shared == 0 ? span.lastTick : other.reachAfter(span.clock, shared));
            }
        }
        return rest;
    }

    public TickSet within(CausalContext held) {
        var part = new TickSet();
        lastTicks.forEach((first, lastTick) -> {
            long heldTick = held.tickOf(first.clock());
            if (heldTick >= first.tick()) {
                part.lastTicks.put(first, Math.min(lastTick, heldTick));
            }
        });
        return part;
    }

    public TickSet within(TickSet other) {
        return other.lastTicks.size() < lastTicks.size() ? other.within(this) : minus(minus(other));
    }

    /** The first of some ticks that is in the set, or 0 if none is. */
    public long firstAmong(long clock, long firstTick, long lastTick) {
        if (spanWith(clock, firstTick) != null) {
            return firstTick;
        }
        Tag next = lastTicks.higherKey(new Tag(clock, firstTick));
        return next != null && next.clock() == clock && next.tick() <= lastTick ? next.tick() : 0;
    }

    /** How far the set goes on after a tick without a hole. That is the same tick, if it lacks the next. */
    public long reachAfter(long clock, long tick) {
        return spanWith(clock, tick + 1) instanceof Map.Entry<Tag, Long> span ? span.getValue() : tick;
    }

    public boolean contains(Tag tag) {
        return spanWith(tag.clock(), tag.tick()) != null;
    }

    public boolean overlaps(TickRanges ranges) {
        return IntStream.range(0, ranges.size())
                .anyMatch(i -> firstAmong(ranges.clock(i), ranges.firstTick(i), ranges.lastTick(i)) > 0);
    }

    public boolean covers(TickRanges ranges) {
        return IntStream.range(0, ranges.size())
                .allMatch(i -> reachAfter(ranges.clock(i), ranges.firstTick(i) - 1) >= ranges.lastTick(i));
    }

    /** For each clock of some writes, how far they go before the first that is in the set. None, if that is their first. */
    public ClockMap ticksBeforeFirstOf(TickRanges ranges) {
        List<Tag> before = new ArrayList<>();
        for (int i = 0; i < ranges.size(); i++) {
            long first = firstAmong(ranges.clock(i), ranges.firstTick(i), ranges.lastTick(i));
            if (first != ranges.firstTick(i)) {
                before.add(new Tag(ranges.clock(i), first == 0 ? ranges.lastTick(i) : first - 1));
            }
        }
        return ClockMap.of(before);
    }

    /** The last tick of each clock. As a map, it also stands for all the ticks before those. */
    public ClockMap lastTags() {
        return ClockMap.of(spans().stream().map(Span::last).toList());
    }

    public void writeTo(ByteWriter out) {
        out.list(spans(), (span, _) -> {
            span.first().writeTo(out);
            out.varLong(span.lastTick - span.firstTick);
        });
    }

    /** @throws MalformedException if it has more spans than that */
    public static TickSet readFrom(ByteReader in, int mostSpans) {
        var set = new TickSet();
        int spans = in.count(Long.BYTES + 2);
        MalformedException.unless(spans <= mostSpans, "too many spans of ticks");
        for (int i = 0; i < spans; i++) {
            Tag first = Tag.readFrom(in);
            set.add(first.clock(), first.tick(), first.tick() + in.upTo(ByteReader.MAX_TICK - first.tick()));
        }
        return set;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof TickSet set && lastTicks.equals(set.lastTicks);
    }

    @Override
    public int hashCode() {
        return lastTicks.hashCode();
    }

    @Override
    public String toString() {
        return spans().stream()
                .map(span -> span.first() + ".." + span.lastTick)
                .toList()
                .toString();
    }

    /** Whether a span from this tick would be the last, and touch no other. Most sets are built in that order. */
    private boolean isBeyondAll(long clock, long firstTick) {
        Map.Entry<Tag, Long> last = lastTicks.lastEntry();
        return last == null
                || new Tag(last.getKey().clock(), last.getValue() + 1).compareTo(new Tag(clock, firstTick)) < 0;
    }

    private Map.@Nullable Entry<Tag, Long> spanWith(long clock, long tick) {
        Map.Entry<Tag, Long> span = lastTicks.floorEntry(new Tag(clock, tick));
        return span != null && span.getKey().clock() == clock && span.getValue() >= tick ? span : null;
    }
}
