package tideline.record.entry;

import java.util.function.BiConsumer;
import tideline.clock.Tag;

/**
 * How far peers' tombstones reach into the clock that writes here. A forged one may name ticks that are yet to be used,
 * and would do away with those writes as they were made. It cannot always be refused, since earlier releases pass it on, and honest
 * copies of writes also name tags that their receiver lacks. So the writer takes another clock. Thread-safe.
 */
public final class TombstoneWatch implements TombstoneListener {
    private volatile long clock;
    private long reachedTick;
    private volatile BiConsumer<String, String> nameListener = (_, _) -> {};

    /** All that comes from peers passes this watch, so it also hands on their names, by collection. */
    public void reportNamesTo(BiConsumer<String, String> listener) {
        nameListener = listener;
    }

    @Override
    public void noteName(String collection, String name) {
        nameListener.accept(collection, name);
    }

    /** Before any peer can have heard of that clock. */
    public synchronized void watch(long writingClock) {
        if (clock != writingClock) {
            clock = writingClock;
            reachedTick = 0;
        }
    }

    /** The one that writes here, or 0 before its first write. */
    public long clock() {
        return clock;
    }

    @Override
    public void note(long itsClock, long tick) {
        if (itsClock == clock) {
            raise(itsClock, tick);
        }
    }

    public synchronized boolean reaches(Tag tag) {
        return tag.clock() == clock && tag.tick() <= reachedTick;
    }

    private synchronized void raise(long itsClock, long tick) {
        reachedTick = itsClock == clock ? Math.max(reachedTick, tick) : reachedTick;
    }
}
