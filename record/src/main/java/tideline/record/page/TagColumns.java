package tideline.record.page;

import java.util.List;
import java.util.stream.Stream;
import tideline.base.bytes.MalformedException;
import tideline.clock.Stamps;
import tideline.record.column.ColumnReader;
import tideline.record.column.ColumnWriter;
import tideline.record.entry.RecordVersion;
import tideline.record.entry.Tombstone;

/**
 * The tags and stamps that play one part in a page: those of one kind of version, those that tombstones reach, or those of
 * their removers. A code for each says that it is
 *
 * <ul>
 *   <li><i>far</i>: given in full,
 *   <li><i>near</i>: so many ticks and milliseconds after the last of the <i>n</i>th recent clock, or
 *   <li>a <i>repeat</i> of the row's <i>n</i>th last tag, which a version's never is.
 * </ul>
 */
final class TagColumns {
    /** One part for each kind of entry, and this. */
    static final int REMOVERS = Tombstone.KIND + 1;

    private static final int FAR = 0;
    private static final int REPEAT = 1;
    private static final int NEAR = 2;
    private static final int COUNTER_MASK = (1 << Stamps.COUNTER_BITS) - 1;

    private final PageClocks clocks;
    private final RecentTags recentTags;
    private final NumberQueue codes = new NumberQueue();
    private final NumberQueue backs = new NumberQueue();
    private final NumberQueue tickSteps = new NumberQueue();
    private final NumberQueue millisSteps = new NumberQueue();
    private final NumberQueue farClocks = new NumberQueue();
    private final NumberQueue farTicks = new NumberQueue();
    private final NumberQueue farMillis = new NumberQueue();
    private final NumberQueue counters = new NumberQueue();

    /** What was last taken. */
    int clock;

    long tick;
    long stamp;

    private TagColumns(PageClocks clocks, RecentTags recentTags) {
        this.clocks = clocks;
        this.recentTags = recentTags;
    }

    static TagColumns[] forEachPart(PageClocks clocks, RecentTags recentTags) {
        return Stream.generate(() -> new TagColumns(clocks, recentTags))
                .limit(REMOVERS + 1)
                .toArray(TagColumns[]::new);
    }

    /** Sparing versions share the part of other {@code keep} versions. */
    static int partOf(int versionKind) {
        return RecordVersion.isKeep(versionKind) ? RecordVersion.KEEP : versionKind;
    }

    void put(int clock, long tick) {
        int back = recentTags.backTo(clock, tick);
        if (back >= 0) {
            codes.put(REPEAT);
            backs.put(back);
            recentTags.noteInRow(clock, tick);
        } else {
            putNew(recentTags.placeOf(clock), clock, tick);
        }
    }

    void take() {
        int code = codes.takeBelow(NEAR + RecentTags.RECENT_CLOCKS);
        if (code == REPEAT) {
            int back = backs.takeBelow(recentTags.tagsOfRow());
            clock = recentTags.clockBack(back);
            tick = recentTags.tickBack(back);
            recentTags.noteInRow(clock, tick);
        } else {
            takeNew(code);
        }
    }

    void putStamped(int clock, long tick, long stamp) {
        int place = recentTags.placeOf(clock);
        boolean isLater = place >= 0 && recentTags.lastStamp(clock) > 0 && stamp > recentTags.lastStamp(clock);
        long tickStep = putNew(isLater ? place : -1, clock, tick);
        long millis = Stamps.millis(stamp);
        if (tickStep > 0) {
            millisSteps.put(millis - Stamps.millis(recentTags.lastStamp(clock)));
        } else {
            farMillis.put(millis);
        }
        counters.put((stamp - likelyCounter(clock, tickStep, millis)) & COUNTER_MASK);
        recentTags.noteStamp(clock, stamp);
    }

    void takeStamped() {
        int code = codes.takeBelow(NEAR + RecentTags.RECENT_CLOCKS);
        MalformedException.unless(code != REPEAT, "a version repeats a tag");
        long tickStep = takeNew(code);
        long millis = tickStep > 0 ? Stamps.millis(recentTags.lastStamp(clock)) + millisSteps.take() : farMillis.take();
        long counter = counters.take() + likelyCounter(clock, tickStep, millis);
        stamp = millis << Stamps.COUNTER_BITS | (counter & COUNTER_MASK);
        recentTags.noteStamp(clock, stamp);
    }

    void writeTo(ColumnWriter out) {
        columns().forEach(column -> column.writeTo(out));
    }

    void readFrom(ColumnReader in, int maxCount) {
        columns().forEach(column -> column.readFrom(in, maxCount));
    }

    /** Returns the step in ticks, or 0 for a far tag. */
    private long putNew(int place, int clock, long tick) {
        long step = place < 0 ? 0 : Math.max(0, tick - recentTags.lastTick(clock));
        if (step > 0) {
            codes.put(NEAR + place);
            tickSteps.put(step);
        } else {
            codes.put(FAR);
            farClocks.put(clock);
            farTicks.put(clocks.mirror(clock, tick));
        }
        recentTags.note(step > 0 ? place : -1, clock, tick);
        return step;
    }

    private long takeNew(int code) {
        long step = code == FAR ? 0 : tickSteps.take();
        clock = code == FAR ? farClocks.takeBelow(clocks.size()) : recentTags.clockAt(code - NEAR);
        MalformedException.unless(clock < clocks.size(), "no such clock");
        tick = code == FAR ? clocks.mirror(clock, farTicks.take()) : recentTags.lastTick(clock) + step;
        recentTags.note(code - NEAR, clock, tick);
        return step;
    }

    /** Within one millisecond, the counter goes up with the ticks. Only the low bits of the result matter. */
    private long likelyCounter(int clock, long tickStep, long millis) {
        return tickStep > 0 && millis == Stamps.millis(recentTags.lastStamp(clock))
                ? recentTags.lastStamp(clock) + tickStep
                : 0;
    }

    private List<NumberQueue> columns() {
        return List.of(codes, backs, tickSteps, millisSteps, farClocks, farTicks, farMillis, counters);
    }
}
