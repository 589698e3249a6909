package tideline.clock;

import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.MalformedException;

/**
 * Every clock that this replica has heard of, parents before children. Knowing a clock is not holding its writes.
 *
 * <p>Thread-safe and append-only. It grows by a clock for each restart anywhere in the fleet, so clocks are packed
 * into pages of longs, which need not be on the heap: writer and depth, how many writes its ancestors made, the tick
 * at which a successor took over, then a clock and a tick for each parent.
 */
public final class Lineage {
    private static final Pattern TAG_TEXT = Pattern.compile("[^:]+:([0-9a-f]{16}):([1-9][0-9]{0,17})");

    private static final int HEAD_LONGS = 3;
    private static final long MOST_WRITES = (1L << 62) - 1;

    private final ClockIndex index;
    private final PagedLongs packed;
    private final PagedLongs starts;
    private final List<String> writers = new ArrayList<>();
    private final Map<String, Integer> writerNumbers = new HashMap<>();
    private final BitSet succeeded = new BitSet();
    private final BitSet forkedWriters = new BitSet();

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

    /** Those of the tags that are one writer's. Asking for each would fight other threads for the lock as often. */
    public synchronized List<Tag> writtenBy(String writer, List<Tag> tags) {
        List<Tag> own = new ArrayList<>();
        int number = writerNumbers.getOrDefault(writer, -1);
        for (Tag tag : tags) {
            int ordinal = index.ordinalOf(tag.clock());
            if (ordinal >= 0 && packed.get(startOf(ordinal)) >>> 32 == number) {
                own.add(tag);
            }
        }
        return own;
    }

    public synchronized int size() {
        return index.size();
    }

    /** The clock that was learnt {@code ordinal}th, counting from 0. */
    public synchronized Clock get(int ordinal) {
        int first = startOf(ordinal) + HEAD_LONGS;
        int end = ordinal + 1 < size() ? startOf(ordinal + 1) : packed.size();
        Tag[] parents = new Tag[(end - first) / 2];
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

    /** How many writes some known heads stand for. One head takes one step, however many ancestors it has. */
    synchronized long countWrites(List<Tag> heads) {
        if (heads.size() == 1) {
            Tag head = heads.getFirst();
            return sum(packed.get(startOf(ordinalOf(head.clock())) + 1), head.tick());
        }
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

    synchronized boolean hasSuccessor(long clock) {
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

    /** Negative if the clock is unknown. */
    synchronized int ordinalOf(long clock) {
        return index.ordinalOf(clock);
    }

    private String writerAt(int ordinal) {
        return writers.get((int) (packed.get(startOf(ordinal)) >>> 32));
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
        long earlierWrites = countWrites(clock.parents());
        starts.add(packed.size());
        packed.add((long) writer << 32 | depth);
        packed.add(earlierWrites);
        packed.add(0);
        for (Tag parent : clock.parents()) {
            packed.add(parent.clock());
            packed.add(parent.tick());
            int ordinal = ordinalOf(parent.clock());
            succeeded.set(ordinal);
            packed.set(startOf(ordinal) + 2, parent.tick());
        }
        index.add(clock.id());
    }
}
