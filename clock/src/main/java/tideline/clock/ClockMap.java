package tideline.clock;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.MalformedException;

/**
 * A set of writes with no holes, named by its heads: the last write of each clock that no later clock accounts for.
 * That is one entry a writer however often it restarted, and one more for each fork not yet joined.
 *
 * <p>Immutable, in ascending order of clock id. Maps are only partially ordered, and comparing them takes the lineage:
 * see {@link CausalContext}.
 */
public final class ClockMap {
    public static final ClockMap EMPTY = new ClockMap(new long[0], new long[0]);

    private final long[] clocks;
    private final long[] ticks;

    private ClockMap(long[] clocks, long[] ticks) {
        this.clocks = clocks;
        this.ticks = ticks;
    }

    /** Of several tags of one clock, the last counts. */
    public static ClockMap of(Collection<Tag> heads) {
        Tag[] sorted = heads.toArray(Tag[]::new);
        Arrays.sort(sorted);
        long[] clocks = new long[sorted.length];
        long[] ticks = new long[sorted.length];
        int size = 0;
        for (Tag head : sorted) {
            size += size > 0 && clocks[size - 1] == head.clock() ? 0 : 1;
            clocks[size - 1] = head.clock();
            ticks[size - 1] = head.tick();
        }
        return new ClockMap(Arrays.copyOf(clocks, size), Arrays.copyOf(ticks, size));
    }

    /** This map with a further stretch of log. Whether it follows without a hole is for {@link CausalContext#admits}. */
    public ClockMap advance(TickRanges ranges) {
        long[] advanced = ticks.clone();
        List<Tag> newHeads = new ArrayList<>();
        int at = 0;
        for (int i = 0; i < ranges.size(); i++) {
            long clock = ranges.clock(i);
            // In a large block nearly every clock is the next one along, so look there before searching.
            int found = at < clocks.length && clocks[at] == clock
                    ? at
                    : Arrays.binarySearch(clocks, at, clocks.length, clock);
            if (found >= 0) {
                advanced[found] = Math.max(advanced[found], ranges.lastTick(i));
                at = found + 1;
            } else {
                newHeads.add(new Tag(clock, ranges.lastTick(i)));
            }
        }
        ClockMap moved = new ClockMap(clocks, advanced);
        return newHeads.isEmpty() ? moved : moved.union(of(newHeads)).withoutParentsOf(ranges.openings());
    }

    /** The writes that either map holds. */
    public ClockMap join(ClockMap other, Lineage lineage) {
        return union(other).onlyHeads(lineage);
    }

    /** The writes that both hold. The lineage must know this map's clocks. */
    public ClockMap meet(CausalContext other) {
        ClockMap doubtful = keep(i -> !other.plainlyHoldsSomeOf(clocks[i]));
        ClockMap plain = notPlainlyIn(doubtful);
        List<Tag> edges = new ArrayList<>();
        ClockMap rest = other.skipUnheldClocks(doubtful, _ -> {});
        other.walkBack(rest, (_, _, _) -> {}, (clock, tick) -> edges.add(new Tag(clock, tick)));
        long[] shared = plain.ticks.clone();
        for (int i = 0; i < shared.length; i++) {
            shared[i] = Math.min(shared[i], other.tickOf(plain.clocks[i]));
        }
        return new ClockMap(plain.clocks, shared).union(of(edges)).onlyHeads(other.lineage());
    }

    /** The part of this map that one writer wrote. */
    public ClockMap writtenBy(String writer, Lineage lineage) {
        return keep(lineage.writtenBy(writer, clocks)::get);
    }

    /** The same clocks at other ticks, without those whose tick is 0. It takes ownership of the array. */
    public ClockMap withTicks(long[] others) {
        return new ClockMap(clocks, others).keep(i -> others[i] > 0);
    }

    /**
     * The heads that {@code other} does not cover with a head of the same clock. It may yet cover them by lineage, but
     * usually there are few, and that is all that needs looking up.
     */
    public ClockMap notPlainlyIn(ClockMap other) {
        long[] theirs = other.ticksAlong(this);
        return keep(i -> theirs[i] < ticks[i]);
    }

    /** The heads that are held. */
    public ClockMap headsIn(CausalContext held) {
        return keep(i -> held.covers(clocks[i], ticks[i]));
    }

    /** The heads that pass a test. */
    public ClockMap where(Predicate<Tag> isKept) {
        return keep(i -> isKept.test(new Tag(clocks[i], ticks[i])));
    }

    public int size() {
        return clocks.length;
    }

    public boolean isEmpty() {
        return clocks.length == 0;
    }

    public long clock(int index) {
        return clocks[index];
    }

    public long tick(int index) {
        return ticks[index];
    }

    /** The last tick of a clock that is a head, or else 0. */
    public long headTick(long clock) {
        int index = Arrays.binarySearch(clocks, clock);
        return index < 0 ? 0 : ticks[index];
    }

    public List<Tag> heads() {
        Tag[] heads = new Tag[size()];
        Arrays.setAll(heads, i -> new Tag(clocks[i], ticks[i]));
        return List.of(heads);
    }

    public void writeTo(ByteWriter out) {
        out.varLong(size());
        for (int i = 0; i < size(); i++) {
            out.fixedLong(clocks[i]).varLong(ticks[i]);
        }
    }

    public static ClockMap readFrom(ByteReader in) {
        return readFrom(in, EMPTY);
    }

    /** Shares memory with {@code similar} if it has the same clocks, as most checkpoints of one log do. */
    public static ClockMap readFrom(ByteReader in, ClockMap similar) {
        long[] clocks = new long[in.count(Long.BYTES + 1)];
        long[] ticks = new long[clocks.length];
        for (int i = 0; i < clocks.length; i++) {
            clocks[i] = in.fixedLong();
            ticks[i] = in.tick();
            MalformedException.unless(i == 0 || clocks[i - 1] < clocks[i], "clocks are out of order");
        }
        return new ClockMap(Arrays.equals(clocks, similar.clocks) ? similar.clocks : clocks, ticks);
    }

    /** Writes this map for a reader who has {@code base}: a byte or two for a clock in both, in place of a dozen. */
    public void writeChanges(ClockMap base, ByteWriter out) {
        long[] mine = ticksAlong(base);
        for (int i = 0; i < base.size(); i++) {
            out.varLong(mine[i] < base.ticks[i] ? 0 : 1 + mine[i] - base.ticks[i]);
        }
        long[] theirs = base.ticksAlong(this);
        keep(i -> theirs[i] == 0 || theirs[i] > ticks[i]).writeTo(out);
    }

    public static ClockMap readChanges(ClockMap base, ByteReader in) {
        long[] ticks = new long[base.size()];
        for (int i = 0; i < base.size(); i++) {
            long change = in.upTo(ByteReader.MAX_TICK - base.ticks[i] + 1);
            ticks[i] = change == 0 ? 0 : base.ticks[i] + change - 1;
        }
        return base.withTicks(ticks).union(readFrom(in));
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof ClockMap map && Arrays.equals(ticks, map.ticks) && Arrays.equals(clocks, map.clocks);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(ticks);
    }

    @Override
    public String toString() {
        return heads().toString();
    }

    /** Takes ownership of the arrays, which must be in ascending order of clock. */
    static ClockMap ofSorted(long[] clocks, long[] ticks) {
        return new ClockMap(clocks, ticks);
    }

    TickTable toTable() {
        return new TickTable(clocks, ticks);
    }

    private ClockMap onlyHeads(Lineage lineage) {
        return new CausalContext(lineage, this).headsAmong(this);
    }

    /** Most of a fleet's maps have the same clocks, and many share the array. */
    private boolean hasClocksOf(ClockMap other) {
        return Arrays.equals(clocks, other.clocks);
    }

    /** This map's head tick for each of the other's clocks, or 0. The caller must not change the array. */
    private long[] ticksAlong(ClockMap other) {
        if (hasClocksOf(other)) {
            return ticks;
        }
        long[] along = new long[other.size()];
        for (int i = 0, at = 0; i < along.length && at < size(); i++) {
            while (at < size() - 1 && clocks[at] < other.clocks[i]) {
                at++;
            }
            along[i] = clocks[at] == other.clocks[i] ? ticks[at] : 0;
        }
        return along;
    }

    private ClockMap keep(IntPredicate index) {
        BitSet kept = new BitSet(size());
        for (int i = 0; i < size(); i++) {
            if (index.test(i)) {
                kept.set(i);
            }
        }
        if (kept.cardinality() == size()) {
            return this;
        }
        long[] keptClocks = new long[kept.cardinality()];
        long[] keptTicks = new long[keptClocks.length];
        for (int to = 0, from = kept.nextSetBit(0); from >= 0; to++, from = kept.nextSetBit(from + 1)) {
            keptClocks[to] = clocks[from];
            keptTicks[to] = ticks[from];
        }
        return new ClockMap(keptClocks, keptTicks);
    }

    /** The entries of both, whether or not they are all still heads. */
    public ClockMap union(ClockMap other) {
        if (isEmpty() || other.isEmpty()) {
            return isEmpty() ? other : this;
        }
        if (hasClocksOf(other)) {
            long[] later = new long[size()];
            for (int i = 0; i < later.length; i++) {
                later[i] = Math.max(ticks[i], other.ticks[i]);
            }
            return new ClockMap(clocks, later);
        }
        long[] allClocks = new long[size() + other.size()];
        long[] allTicks = new long[allClocks.length];
        int count = 0;
        for (int mine = 0, theirs = 0; mine < size() || theirs < other.size(); count++) {
            int order =
                    mine == size() ? 1 : theirs == other.size() ? -1 : Long.compare(clocks[mine], other.clocks[theirs]);
            allClocks[count] = order <= 0 ? clocks[mine] : other.clocks[theirs];
            allTicks[count] = Math.max(order <= 0 ? ticks[mine++] : 0, order >= 0 ? other.ticks[theirs++] : 0);
        }
        return new ClockMap(Arrays.copyOf(allClocks, count), Arrays.copyOf(allTicks, count));
    }

    /** A clock held beyond the tick that its successor names has forked, and stays a head. */
    private ClockMap withoutParentsOf(List<Clock> openings) {
        Set<Tag> parents = new HashSet<>();
        openings.forEach(opening -> parents.addAll(opening.parents()));
        return keep(i -> !parents.contains(new Tag(clocks[i], ticks[i])));
    }
}
