package tideline.clock;

import java.nio.LongBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.MalformedException;

/**
 * Every clock that this replica has heard of, parents before children. Knowing a clock is not holding its writes.
 *
 * <p>An id is random, so a thief can define one clock in two ways at two replicas. Each then keeps a definition of its
 * own: see {@link #fitted}. All that matters is that it holds the parents of every clock that it holds.
 *
 * <p>Thread-safe, and append-only but for {@link #disown}. It grows by a clock for each restart anywhere in the fleet, so
 * clocks are packed into pages of longs, which need not be on the heap: writer and depth, how many writes its ancestors
 * made, the last tick at which a successor took over, its fingerprint, then a clock and a tick for each parent.
 */
public final class Lineage {
    private static final Pattern TAG_TEXT = Pattern.compile("[^:]+:([0-9a-f]{16}):([1-9][0-9]{0,17})");

    private static final int HEAD_LONGS = 4;
    private static final long NOT_COUNTED = -1;
    private static final long MOST_WRITES = (1L << 62) - 1;

    private final ClockIndex index;
    private final PagedLongs packed;
    private final PagedLongs starts;
    private final List<String> writers = new ArrayList<>();
    private final Map<String, Integer> writerNumbers = new HashMap<>();
    private final BitSet succeeded = new BitSet();

    /** Some clocks that have no successor. Every comparison of maps asks that about nearly every head. */
    private final ClockCache childless = new ClockCache();

    private final BitSet forkedWriters = new BitSet();
    private final BitSet disowned = new BitSet();
    private final List<Long> disownedInOrder = new ArrayList<>();

    /** Those with a clock that has been disowned, whose descendants' counts of earlier writes are out of date. */
    private final BitSet miscountedWriters = new BitSet();

    private final BitSet doubted = new BitSet();
    private final Fingerprinter fingerprinter = new Fingerprinter();
    private boolean hasMetOtherDefinitions;

    /** On the heap. */
    public Lineage() {
        this(LongBuffer::allocate);
    }

    /** @param newPage gives room for so many longs */
    public Lineage(IntFunction<LongBuffer> newPage) {
        index = new ClockIndex(newPage);
        packed = new PagedLongs(newPage);
        starts = new PagedLongs(newPage);
    }

    /**
     * Learns a clock, unless it is known already.
     *
     * @throws MalformedException if a parent is unknown or another writer's, or the id already names another clock
     */
    public synchronized void add(Clock clock) {
        Clock known = find(clock.id());
        if (known != null) {
            MalformedException.unless(known.equals(clock), "two clocks share an id");
            return;
        }
        int depth = 1;
        for (Tag parent : clock.parents()) {
            MalformedException.unless(clock.writer().equals(writerOf(parent.clock())), "a clock's parent is unknown");
            depth = Math.max(depth, depthOf(parent.clock()) + 1);
        }
        append(clock, depth);
    }

    /** As {@link #add}, for a saved lineage, in which a clock that was disowned comes again with no parents. */
    public synchronized void restore(Clock clock) {
        if (!(find(clock.id()) instanceof Clock known && known.writer().equals(clock.writer()))) {
            add(clock);
        } else if (clock.parents().isEmpty()) {
            disown(clock.id());
        } else if (!known.parents().isEmpty()) {
            add(clock);
        }
    }

    /**
     * How a peer's clocks are defined here, or would be if they were added in this order. One that is known stays as it
     * is, and a new one loses any parent that is another writer's. In an honest fleet they come back unchanged.
     *
     * @throws MalformedException if a parent is unknown
     */
    public synchronized List<Clock> fitted(List<Clock> theirs) {
        Map<Long, String> newWriters = new HashMap<>();
        List<Clock> own = new ArrayList<>();
        for (Clock clock : theirs) {
            List<Tag> parents = new ArrayList<>();
            for (Tag parent : clock.parents()) {
                String writer = newWriters.getOrDefault(parent.clock(), writerOf(parent.clock()));
                MalformedException.unless(writer != null, "a clock's parent is unknown");
                if (clock.writer().equals(writer)) {
                    parents.add(parent);
                }
            }
            Clock known = find(clock.id());
            own.add(known != null ? known : new Clock(clock.id(), clock.writer(), parents));
            hasMetOtherDefinitions |= !own.getLast().parents().equals(clock.parents());
            newWriters.putIfAbsent(clock.id(), own.getLast().writer());
        }
        return own;
    }

    /** Whether {@link #fitted} has changed any clock's parents, in this run. */
    public synchronized boolean hasMetOtherDefinitions() {
        return hasMetOtherDefinitions;
    }

    /**
     * Forgets a clock's parents. Only for one of which no write is held, and only on the thread that logs writes, or else
     * this replica's own maps would come to stand for less than it holds.
     */
    public synchronized void disown(long clock) {
        int ordinal = ordinalOf(clock);
        if (!get(ordinal).parents().isEmpty()) {
            disowned.set(ordinal);
            disownedInOrder.add(clock);
            forkedWriters.set(writerNumberAt(ordinal));
            miscountedWriters.set(writerNumberAt(ordinal));
            packed.set(startOf(ordinal) + 3, fingerprinter.of(get(ordinal), this::fingerprintOf));
        }
    }

    /** The clocks that have been disowned, from the {@code first}th on. */
    public synchronized List<Long> disownedFrom(int first) {
        return List.copyOf(disownedInOrder.subList(first, disownedInOrder.size()));
    }

    public synchronized boolean isDisowned(long clock) {
        return knows(clock) && disowned.get(ordinalOf(clock));
    }

    /** Asks, from a thread that may not do it, for a known clock to be disowned unless it is held. */
    public synchronized void doubt(long clock) {
        doubted.set(ordinalOf(clock));
    }

    public synchronized List<Long> takeDoubted() {
        List<Long> clocks = doubted.stream().mapToObj(index::id).toList();
        doubted.clear();
        return clocks;
    }

    /** Of a known clock. It is the same at two replicas if holding the clock means holding the same ancestors at both. */
    public synchronized long fingerprintOf(long clock) {
        return packed.get(startOf(ordinalOf(clock)) + 3);
    }

    /** Names the nearest ancestors of some known clocks one by one, for a reader who may have defined them otherwise. */
    public ClockMap ancestorsOf(List<Long> clocks, int most) {
        List<Tag> found = new ArrayList<>();
        LongTable seen = new LongTable(clocks.size());
        for (Queue<Long> left = new ArrayDeque<>(clocks); !left.isEmpty() && found.size() < most; ) {
            for (Tag parent : require(left.remove()).parents()) {
                found.add(parent);
                if (seen.raise(parent.clock(), 1) == 0) {
                    left.add(parent.clock());
                }
            }
        }
        return ClockMap.of(found.subList(0, Math.min(most, found.size())));
    }

    public synchronized boolean knows(long clock) {
        return ordinalOf(clock) >= 0;
    }

    public synchronized boolean knowsWriter(String writer) {
        return writerNumbers.containsKey(writer);
    }

    public synchronized List<String> writers() {
        return List.copyOf(writers);
    }

    public synchronized int writerCount() {
        return writers.size();
    }

    /** Whether it knows every head, and so all their ancestors. */
    public boolean knows(ClockMap map) {
        return map.heads().stream().allMatch(head -> knows(head.clock()));
    }

    public synchronized @Nullable Clock find(long clock) {
        int ordinal = ordinalOf(clock);
        return ordinal < 0 ? null : get(ordinal);
    }

    /** A clock that must be known, as every clock with a write in the log or the store is. */
    public Clock require(long clock) {
        Clock known = find(clock);
        if (known == null) {
            throw new IllegalStateException("clock %016x is not in the lineage".formatted(clock));
        }
        return known;
    }

    public synchronized @Nullable String writerOf(long clock) {
        int ordinal = ordinalOf(clock);
        return ordinal < 0 ? null : writerAt(ordinal);
    }

    /** The places of one writer's clocks among these. Asking for each would fight other threads for the lock as often. */
    synchronized BitSet writtenBy(String writer, long[] clocks) {
        var places = new BitSet();
        int number = numberOf(writer);
        for (int i = 0; number >= 0 && i < clocks.length; i++) {
            int ordinal = index.ordinalOf(clocks[i]);
            if (ordinal >= 0 && writerNumberAt(ordinal) == number) {
                places.set(i);
            }
        }
        return places;
    }

    /** For each head, a small number that stands for its writer, or a negative one if its clock is unknown. */
    synchronized int[] writerNumbersOf(ClockMap map) {
        int[] numbers = new int[map.size()];
        for (int i = 0; i < numbers.length; i++) {
            int ordinal = index.ordinalOf(map.clock(i));
            numbers[i] = ordinal < 0 ? -1 : writerNumberAt(ordinal);
        }
        return numbers;
    }

    synchronized int numberOf(String writer) {
        return writerNumbers.getOrDefault(writer, -1);
    }

    public synchronized int size() {
        return index.size();
    }

    /** The clock that was learnt {@code ordinal}th, counting from 0. */
    public synchronized Clock get(int ordinal) {
        int first = startOf(ordinal) + HEAD_LONGS;
        int end = ordinal + 1 < size() ? startOf(ordinal + 1) : packed.size();
        Tag[] parents = new Tag[disowned.get(ordinal) ? 0 : (end - first) / 2];
        Arrays.setAll(parents, i -> new Tag(packed.get(first + 2 * i), packed.get(first + 2 * i + 1)));
        return new Clock(index.id(ordinal), writerAt(ordinal), List.of(parents));
    }

    /** A tag as users see it: {@code writer:clock:tick}. */
    public String format(Tag tag) {
        String writer = writerOf(tag.clock()) instanceof String known
                ? known
                : require(tag.clock()).writer();
        return writer + ":" + HexFormat.of().toHexDigits(tag.clock()) + ":" + tag.tick();
    }

    /** The tag that {@link #format} would have printed so, on any replica, or null if the text is no tag. */
    public static @Nullable Tag parse(String text) {
        Matcher parts = TAG_TEXT.matcher(text);
        return parts.matches()
                ? new Tag(HexFormat.fromHexDigitsToLong(parts.group(1)), Long.parseLong(parts.group(2)))
                : null;
    }

    /** How many writes some known heads stand for. One head usually takes one step, however many ancestors it has. */
    synchronized long countWrites(List<Tag> heads) {
        if (heads.size() != 1) {
            return countByWalking(heads);
        }
        int ordinal = ordinalOf(heads.getFirst().clock());
        int place = startOf(ordinal) + 1;
        if (packed.get(place) == NOT_COUNTED || miscountedWriters.get(writerNumberAt(ordinal))) {
            packed.set(place, countByWalking(get(ordinal).parents()));
        }
        return sum(packed.get(place), heads.getFirst().tick());
    }

    private long countByWalking(List<Tag> heads) {
        // The branches of a fork share ancestors, which must count once.
        long count = 0;
        LongTable counted = new LongTable(heads.size());
        for (List<Tag> left = new ArrayList<>(heads); !left.isEmpty(); ) {
            Tag tag = left.removeLast();
            long countedTick = counted.raise(tag.clock(), tag.tick());
            count = sum(count, Math.max(0, tag.tick() - countedTick));
            if (countedTick == 0) {
                left.addAll(require(tag.clock()).parents());
            }
        }
        return count;
    }

    /** Of two counts of writes. Made-up ancestors can claim more than a long holds, and a count must never go round. */
    static long sum(long writes, long more) {
        return Math.min(writes + more, MOST_WRITES);
    }

    /** Greater than the depth of any ancestor, or 0 if the clock is unknown. */
    synchronized int depthOf(long clock) {
        int ordinal = ordinalOf(clock);
        return ordinal < 0 ? 0 : (int) packed.get(startOf(ordinal));
    }

    private boolean hasSuccessor(long clock) {
        int ordinal = ordinalOf(clock);
        return ordinal >= 0 && succeeded.get(ordinal);
    }

    /**
     * If the writer's clocks form one unbranched line, as most do, then every deeper one stands for this clock up to the
     * same tick, and nobody need walk down to it. Returns that tick, or else 0.
     */
    synchronized long tickPassedOn(long clock) {
        int start = startOf(ordinalOf(clock));
        return forkedWriters.get((int) (packed.get(start) >>> 32)) ? 0 : packed.get(start + 2);
    }

    /** No other clock stands for a later tick of this one. It is 0 if the clock is unknown, or has no successor. */
    long lastTickPassedOn(long clock) {
        return childless.contains(clock) ? 0 : lookUpLastTickPassedOn(clock);
    }

    private synchronized long lookUpLastTickPassedOn(long clock) {
        if (hasSuccessor(clock)) {
            return packed.get(startOf(ordinalOf(clock)) + 2);
        }
        childless.add(clock, writers.size());
        return 0;
    }

    /** Negative if the clock is unknown. */
    synchronized int ordinalOf(long clock) {
        return index.ordinalOf(clock);
    }

    private String writerAt(int ordinal) {
        return writers.get(writerNumberAt(ordinal));
    }

    private int writerNumberAt(int ordinal) {
        return (int) (packed.get(startOf(ordinal)) >>> 32);
    }

    /** Any other count waits until it is asked for. A walk for each clock that is added would let a thief hang every start. */
    private long countInOneStep(List<Tag> parents) {
        if (parents.size() != 1) {
            return parents.isEmpty() ? 0 : NOT_COUNTED;
        }
        long earlier = packed.get(startOf(ordinalOf(parents.getFirst().clock())) + 1);
        return earlier == NOT_COUNTED
                ? NOT_COUNTED
                : sum(earlier, parents.getFirst().tick());
    }

    private int startOf(int ordinal) {
        return (int) starts.get(ordinal);
    }

    private void append(Clock clock, int depth) {
        boolean extendsTheLine = writerNumbers.containsKey(clock.writer())
                ? clock.parents().size() == 1
                        && !hasSuccessor(clock.parents().getFirst().clock())
                : clock.parents().isEmpty();
        int writer = writerNumbers.computeIfAbsent(clock.writer(), name -> {
            writers.add(name);
            return writers.size() - 1;
        });
        if (!extendsTheLine) {
            forkedWriters.set(writer);
        }
        long earlierWrites = countInOneStep(clock.parents());
        long fingerprint = fingerprinter.of(clock, this::fingerprintOf);
        starts.add(packed.size());
        packed.add((long) writer << 32 | depth);
        packed.add(earlierWrites);
        packed.add(0);
        packed.add(fingerprint);
        for (Tag parent : clock.parents()) {
            packed.add(parent.clock());
            packed.add(parent.tick());
            int ordinal = ordinalOf(parent.clock());
            succeeded.set(ordinal);
            childless.remove(parent.clock());
            packed.set(startOf(ordinal) + 2, Math.max(parent.tick(), packed.get(startOf(ordinal) + 2)));
        }
        index.add(clock.id());
    }
}
