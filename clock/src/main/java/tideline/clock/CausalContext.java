package tideline.clock;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Answers "is this write held?" for a {@link ClockMap}, and grows as more writes are held. For one thread at a time.
 *
 * <p>A head implies its ancestors. They are worked out only when asked about, for that writer and to that depth, so a
 * writer's thousand earlier clocks cost nothing until somebody mentions one.
 *
 * <p>The map may be a peer's, with clocks that the lineage does not know. Such a head implies nothing until the
 * lineage learns of it, so the answers are then a lower bound.
 */
public final class CausalContext {
    private static final Lineage NO_LINEAGE = new Lineage();

    private static final Comparator<Filed> DEEPEST_FIRST = Comparator.comparingInt(filed -> -filed.depth());

    /** It carries its depth, since a large lineage is on disk, and a queue would look that up for every comparison. */
    private record Filed(long clock, int depth) {}

    private final Lineage lineage;

    /** How far each clock is held, as far as has been worked out. */
    private final TickTable ticks;

    /** How far each clock's successors account for it. */
    private final LongTable inherited;

    /** Held clocks not yet filed under their writer: those it began with, new ones, and those of unknown writers. */
    private ClockMap unfiledMap = ClockMap.EMPTY;

    /** The first of those, once some writer's have been asked for. */
    private @Nullable ClocksByWriter unfiledByWriter;

    private final List<Long> unfiled = new ArrayList<>();

    private final List<Long> unknown = new ArrayList<>();
    private int lineageSizeWhenFiled;

    /** For each writer, the held clocks whose parents have not been followed, deepest first. */
    private final Map<String, PriorityQueue<Filed>> unfollowed = new HashMap<>();

    public CausalContext(Lineage lineage, ClockMap map) {
        this(lineage, map.toTable(), new LongTable(0));
        unfiledMap = map;
    }

    private CausalContext(Lineage lineage, TickTable ticks, LongTable inherited) {
        this.lineage = lineage;
        this.ticks = ticks;
        this.inherited = inherited;
    }

    /** One in which a clock's ticks imply nothing of its ancestors'. */
    public static CausalContext ofTicks(ClockMap ticks) {
        return new CausalContext(NO_LINEAGE, ticks);
    }

    /** An independent copy, which may be handed to another thread. */
    public CausalContext copy() {
        CausalContext copy = new CausalContext(lineage, ticks.copy(), inherited.copy());
        copy.unfiledMap = unfiledMap;
        copy.unfiled.addAll(unfiled);
        copy.unfiled.addAll(unknown);
        if (unfiledByWriter != null) {
            unfiledByWriter.forEachLeft(copy.unfiled::add);
        }
        unfollowed.values().forEach(held -> held.forEach(filed -> copy.unfiled.add(filed.clock())));
        return copy;
    }

    public void add(Tag tag) {
        add(tag.clock(), tag.tick());
    }

    public void add(ClockMap map) {
        for (int i = 0; i < map.size(); i++) {
            add(map.clock(i), map.tick(i));
        }
    }

    public void add(TickRanges ranges) {
        for (int i = 0; i < ranges.size(); i++) {
            add(ranges.clock(i), ranges.lastTick(i));
        }
    }

    /** The last tick held of a clock, or 0. */
    public long tickOf(long clock) {
        long tick = ticks.get(clock);
        return followDownTo(clock, tick + 1) ? ticks.get(clock) : tick;
    }

    public boolean covers(long clock, long tick) {
        return ticks.get(clock) >= tick || tickOf(clock) >= tick;
    }

    public boolean covers(Tag tag) {
        return covers(tag.clock(), tag.tick());
    }

    public boolean covers(ClockMap map) {
        return IntStream.range(0, map.size()).allMatch(i -> covers(map.clock(i), map.tick(i)));
    }

    public boolean covers(TickRanges ranges) {
        return IntStream.range(0, ranges.size()).allMatch(i -> covers(ranges.clock(i), ranges.lastTick(i)));
    }

    /** How many of these writes are held. */
    public long overlap(TickRanges ranges) {
        long held = 0;
        for (int i = 0; i < ranges.size(); i++) {
            held += Math.max(0, Math.min(tickOf(ranges.clock(i)), ranges.lastTick(i)) - ranges.firstTick(i) + 1);
        }
        return held;
    }

    /** Whether adding these writes would leave no hole. Some of them may be held already. */
    public boolean admits(TickRanges ranges) {
        for (int i = 0; i < ranges.size(); i++) {
            if (!covers(ranges.clock(i), ranges.firstTick(i) - 1)) {
                return false;
            }
        }
        return ranges.openings().stream()
                .flatMap(opening -> opening.parents().stream())
                .allMatch(parent -> {
                    int index = ranges.indexOf(parent.clock());
                    return covers(parent) || (index >= 0 && ranges.lastTick(index) >= parent.tick());
                });
    }

    /** How many of a map's writes are not held. For a clock that the lineage lacks, only its own ticks count. */
    public long countMissing(ClockMap map) {
        long[] count = {0};
        ClockMap rest = skipUnheldClocks(map, writes -> count[0] = Lineage.sum(count[0], writes));
        walkBack(rest, (_, heldTick, lastTick) -> count[0] = Lineage.sum(count[0], lastTick - heldTick), (_, _) -> {});
        return count[0];
    }

    /**
     * The known clocks of a map of which no write is held, parents before children: what a holder must be told. That may
     * be millions, so each is fetched from the lineage only when it is asked for.
     */
    public List<Clock> clocksMissing(ClockMap map) {
        BitSet missing = new BitSet();
        map.heads().forEach(head -> markIfUnheld(head.clock(), missing));
        // A parent is always learnt before its children, so one pass downward finds every ancestor.
        for (int ordinal = missing.length() - 1; ordinal >= 0; ordinal = missing.previousSetBit(ordinal - 1)) {
            lineage.get(ordinal).parents().forEach(parent -> markIfUnheld(parent.clock(), missing));
        }
        int[] ordinals = missing.stream().toArray();
        return new AbstractList<>() {
            @Override
            public Clock get(int index) {
                return lineage.get(ordinals[index]);
            }

            @Override
            public int size() {
                return ordinals.length;
            }
        };
    }

    /** As {@link #clocksMissing}, for as many of the first heads as take no more clocks, or parents, than this between them. */
    public List<Clock> someClocksMissing(List<Tag> heads, int mostClocks) {
        SortedMap<Integer, Clock> missing = new TreeMap<>();
        long room = mostClocks;
        for (Tag head : heads) {
            SortedMap<Integer, Clock> ofHead = new TreeMap<>();
            for (List<Tag> left = new ArrayList<>(List.of(head)); !left.isEmpty(); ) {
                long clock = left.removeLast().clock();
                int ordinal = lineage.ordinalOf(clock);
                if (ordinal >= 0
                        && !missing.containsKey(ordinal)
                        && !ofHead.containsKey(ordinal)
                        && !covers(clock, 1)) {
                    Clock found = lineage.get(ordinal);
                    ofHead.put(ordinal, found);
                    left.addAll(found.parents());
                    room -= Math.max(1, found.parents().size());
                }
                if (room < 0) {
                    return List.copyOf(missing.values());
                }
            }
            missing.putAll(ofHead);
        }
        return List.copyOf(missing.values());
    }

    public Lineage lineage() {
        return lineage;
    }

    /** Those of some entries, all held, that no held successor accounts for. */
    ClockMap headsAmong(ClockMap entries) {
        boolean mayHaveAncestors = false;
        for (int i = 0; i < entries.size(); i++) {
            mayHaveAncestors |= followDownTo(entries.clock(i), entries.tick(i));
        }
        return mayHaveAncestors ? entries.where(tag -> inherited.get(tag.clock()) < tag.tick()) : entries;
    }

    /** Whether some write of the clock is known to be held, without a look at the lineage. */
    boolean plainlyHoldsSomeOf(long clock) {
        return ticks.get(clock) > 0;
    }

    /**
     * Moves a map's heads back past clocks of which nothing is held, where that takes no walk: after a year away, or for
     * an empty replica, those are nearly the whole lineage.
     */
    ClockMap skipUnheldClocks(ClockMap map, LongConsumer writesSkipped) {
        // Taken once, since in a storm the loop would fight the log's readers for it several times for each writer.
        synchronized (lineage) {
            return skipUnheld(map, writesSkipped);
        }
    }

    private ClockMap skipUnheld(ClockMap map, LongConsumer writesSkipped) {
        Map<String, List<Tag>> unheld = new HashMap<>();
        for (int i = 0; i < map.size(); i++) {
            if (ticks.get(map.clock(i)) == 0 && lineage.writerOf(map.clock(i)) instanceof String writer) {
                unheld.computeIfAbsent(writer, _ -> new ArrayList<>()).add(new Tag(map.clock(i), map.tick(i)));
            }
        }
        List<Tag> skipped = new ArrayList<>();
        List<Tag> reached = new ArrayList<>();
        unheld.forEach((writer, heads) -> {
            PriorityQueue<Filed> held = unfollowedOf(writer);
            if (held == null) {
                writesSkipped.accept(lineage.countWrites(heads));
                skipped.addAll(heads);
            } else if (heads.size() == 1 && deepestBelow(heads.getFirst(), held) instanceof Tag last) {
                writesSkipped.accept(Math.max(1, lineage.countWrites(heads) - lineage.countWrites(List.of(last))));
                skipped.addAll(heads);
                reached.add(last);
            }
        });
        return skipped.isEmpty() ? map : map.notPlainlyIn(ClockMap.of(skipped)).union(ClockMap.of(reached));
    }

    interface Gap {
        /** The ticks above {@code heldTick}, up to and including {@code lastTick}, are missing. */
        void accept(long clock, long heldTick, long lastTick);
    }

    interface Edge {
        /** The clock is held up to and including this tick, and so are all its ancestors. */
        void accept(long clock, long heldTick);
    }

    /** Walks from a map's heads towards their ancestors, and stops at each {@code edge} of what is held. */
    void walkBack(ClockMap map, Gap gap, Edge edge) {
        List<Tag> ancestors = new ArrayList<>();
        for (int i = 0; i < map.size(); i++) {
            ancestors.addAll(visit(map.clock(i), map.tick(i), 0, gap, edge));
        }
        LongTable visited = new LongTable(ancestors.size());
        while (!ancestors.isEmpty()) {
            Tag last = ancestors.removeLast();
            // Two branches of a fork can name one ancestor, at different ticks, and it may be a head besides.
            long visitedTick = Math.max(map.headTick(last.clock()), visited.raise(last.clock(), last.tick()));
            ancestors.addAll(visit(last.clock(), last.tick(), visitedTick, gap, edge));
        }
    }

    /** One step of {@link #walkBack}. Returns the parents that it must go on to. */
    private List<Tag> visit(long clock, long lastTick, long visitedTick, Gap gap, Edge edge) {
        long held = ticks.get(clock) >= lastTick ? lastTick : Math.min(lastTick, tickOf(clock));
        long from = Math.max(held, visitedTick);
        if (from < lastTick) {
            gap.accept(clock, from, lastTick);
        }
        if (held > 0) {
            edge.accept(clock, held);
        }
        return from == 0 && lineage.find(clock) instanceof Clock known ? known.parents() : List.of();
    }

    /** Where an unbranched line from this head meets what is held, or null. Nothing leaves such a writer's queue. */
    private @Nullable Tag deepestBelow(Tag head, PriorityQueue<Filed> held) {
        if (held.isEmpty() || held.element().depth() >= lineage.depthOf(head.clock())) {
            return null;
        }
        long tick = lineage.tickPassedOn(held.element().clock());
        return tick == 0 ? null : new Tag(held.element().clock(), tick);
    }

    private void markIfUnheld(long clock, BitSet ordinals) {
        int ordinal = lineage.ordinalOf(clock);
        if (ordinal >= 0 && !covers(clock, 1)) {
            ordinals.set(ordinal);
        }
    }

    private void add(long clock, long tick) {
        if (ticks.raise(clock, tick) == 0) {
            unfiled.add(clock);
        }
    }

    /** Follows every held clock that could descend from this one. Returns false if none could stand for that tick. */
    private boolean followDownTo(long clock, long tick) {
        if (lineage.lastTickPassedOn(clock) < tick) {
            return false;
        }
        if (lineage.writerOf(clock) instanceof String writer
                && unfollowedOf(writer) instanceof PriorityQueue<Filed> held) {
            followDownTo(clock, held);
        }
        return true;
    }

    private void followDownTo(long clock, PriorityQueue<Filed> held) {
        int depth = lineage.depthOf(clock);
        while (!held.isEmpty() && held.element().depth() > depth) {
            long passedOn = lineage.tickPassedOn(clock);
            if (passedOn > 0) {
                inherit(new Tag(clock, passedOn), held);
                return;
            }
            lineage.require(held.remove().clock()).parents().forEach(parent -> inherit(parent, held));
        }
    }

    private void inherit(Tag ancestor, PriorityQueue<Filed> held) {
        inherited.raise(ancestor.clock(), ancestor.tick());
        if (ticks.raise(ancestor.clock(), ancestor.tick()) == 0) {
            held.add(filed(ancestor.clock()));
        }
    }

    private Filed filed(long clock) {
        return new Filed(clock, lineage.depthOf(clock));
    }

    /** Null if no clock of that writer is held. */
    private @Nullable PriorityQueue<Filed> unfollowedOf(String writer) {
        if (!unfiledMap.isEmpty()) {
            unfiledByWriter = new ClocksByWriter(lineage, unfiledMap, unfiled::add);
            unfiledMap = ClockMap.EMPTY;
        }
        fileAdded();
        if (unfiledByWriter != null) {
            unfiledByWriter.take(writer, clock -> file(clock, writer));
        }
        return unfollowed.get(writer);
    }

    private void file(long clock, String writer) {
        unfollowed
                .computeIfAbsent(writer, _ -> new PriorityQueue<>(2, DEEPEST_FIRST))
                .add(filed(clock));
    }

    private void fileAdded() {
        if (!unknown.isEmpty() && lineage.size() != lineageSizeWhenFiled) {
            unfiled.addAll(unknown);
            unknown.clear();
        }
        if (unfiled.isEmpty()) {
            return;
        }
        lineageSizeWhenFiled = unknown.isEmpty() ? lineage.size() : lineageSizeWhenFiled;
        for (Long clock : unfiled) {
            if (lineage.writerOf(clock) instanceof String writer) {
                file(clock, writer);
            } else {
                unknown.add(clock);
            }
        }
        unfiled.clear();
    }
}
