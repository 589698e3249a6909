package tideline.record.merge;

import java.util.List;
import java.util.stream.Stream;
import tideline.clock.MalformedException;
import tideline.clock.Stamps;
import tideline.record.block.ColumnReader;
import tideline.record.block.ColumnWriter;

/**
 * The tags and stamps that play one part in a page: those of one kind of version, those that removals reach, or those of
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
    static final int REMOVERS = Removal.KIND + 1;

    private static final int FAR = 0;
    private static final int REPEAT = 1;
    private static final int NEAR = 2;
    private static final int COUNTER_MASK = (1 << Stamps.COUNTER_BITS) - 1;

    private final PageClocks clocks;
    private final Mentions mentions;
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

    private TagColumns(PageClocks clocks, Mentions mentions) {
        this.clocks = clocks;
        this.mentions = mentions;
    }

    static TagColumns[] forEachPart(PageClocks clocks, Mentions mentions) {
        return Stream.generate(() -> new TagColumns(clocks, mentions))
                .limit(REMOVERS + 1)
                .toArray(TagColumns[]::new);
    }

    void put(int clock, long tick) {
        int back = mentions.backTo(clock, tick);
        if (back >= 0) {
            codes.put(REPEAT);
            backs.put(back);
            mentions.noteInRow(clock, tick);
        } else {
            putNew(mentions.placeOf(clock), clock, tick);
        }
    }

    void take() {
        int code = codes.takeBelow(NEAR + Mentions.RECENT_CLOCKS);
        if (code == REPEAT) {
            int back = backs.takeBelow(mentions.tagsOfRow());
            clock = mentions.clockBack(back);
            tick = mentions.tickBack(back);
            mentions.noteInRow(clock, tick);
        } else {
            takeNew(code);
        }
    }

    void putStamped(int clock, long tick, long stamp) {
        int place = mentions.placeOf(clock);
        boolean isLater = place >= 0 && mentions.lastStamp(clock) > 0 && stamp > mentions.lastStamp(clock);
        long tickStep = putNew(isLater ? place : -1, clock, tick);
        long millis = Stamps.millis(stamp);
        if (tickStep > 0) {
            millisSteps.put(millis - Stamps.millis(mentions.lastStamp(clock)));
        } else {
            farMillis.put(millis);
        }
        counters.put((stamp - likelyCounter(clock, tickStep, millis)) & COUNTER_MASK);
        mentions.noteStamp(clock, stamp);
    }

    void takeStamped() {
        int code = codes.takeBelow(NEAR + Mentions.RECENT_CLOCKS);
        MalformedException.unless(code != REPEAT, "a version repeats a tag");
        long tickStep = takeNew(code);
        long millis = tickStep > 0 ? Stamps.millis(mentions.lastStamp(clock)) + millisSteps.take() : farMillis.take();
        long counter = counters.take() + likelyCounter(clock, tickStep, millis);
        stamp = millis << Stamps.COUNTER_BITS | (counter & COUNTER_MASK);
        mentions.noteStamp(clock, stamp);
    }

    void writeTo(ColumnWriter out) {
        columns().forEach(column -> column.writeTo(out));
    }

    void readFrom(ColumnReader in, int maxCount) {
        columns().forEach(column -> column.readFrom(in, maxCount));
    }

    /** Returns the step in ticks, or 0 for a far tag. */
    private long putNew(int place, int clock, long tick) {
        long step = place < 0 ? 0 : Math.max(0, tick - mentions.lastTick(clock));
        if (step > 0) {
            codes.put(NEAR + place);
            tickSteps.put(step);
        } else {
            codes.put(FAR);
            farClocks.put(clock);
            farTicks.put(clocks.mirror(clock, tick));
        }
        mentions.note(step > 0 ? place : -1, clock, tick);
        return step;
    }

    private long takeNew(int code) {
        long step = code == FAR ? 0 : tickSteps.take();
        clock = code == FAR ? farClocks.takeBelow(clocks.size()) : mentions.clockAt(code - NEAR);
        MalformedException.unless(clock < clocks.size(), "no such clock");
        tick = code == FAR ? clocks.mirror(clock, farTicks.take()) : mentions.lastTick(clock) + step;
        mentions.note(code - NEAR, clock, tick);
        return step;
    }

    /** Within one millisecond, the counter goes up with the ticks. Only the low bits of the result matter. */
    private long likelyCounter(int clock, long tickStep, long millis) {
        return tickStep > 0 && millis == Stamps.millis(mentions.lastStamp(clock))
                ? mentions.lastStamp(clock) + tickStep
                : 0;
    }

    private List<NumberQueue> columns() {
        return List.of(codes, backs, tickSteps, millisSteps, farClocks, farTicks, farMillis, counters);
    }
}
