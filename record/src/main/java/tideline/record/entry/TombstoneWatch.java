package tideline.record.entry;

import java.util.List;
import tideline.clock.Tag;
import tideline.record.Replaced;

/**
 * How far peers' tombstones reach into the clock that writes here. A forged one may name ticks that are yet to be used,
 * and would do away with those writes as they were made. It cannot be refused, since earlier releases pass it on, and honest
 * copies of writes also name tags that their receiver lacks. So the writer takes another clock. Thread-safe.
 */
public final class TombstoneWatch {
    private volatile long clock;
    private long reachedTick;

    /** Before any peer can have heard of that clock. */
    public synchronized void watch(long writingClock) {
        if (clock != writingClock) {
            clock = writingClock;
            reachedTick = 0;
        }
    }

    /** Before the tombstone is shown. */
    public void note(long itsClock, long tick) {
        if (itsClock == clock) {
            raise(itsClock, tick);
        }
    }

    public void note(List<Replaced> replaces) {
        for (int i = 0; i < replaces.size(); i++) {
            note(replaces.get(i).tag().clock(), replaces.get(i).tag().tick());
        }
    }

    public synchronized boolean reaches(Tag tag) {
        return tag.clock() == clock && tag.tick() <= reachedTick;
    }

    private synchronized void raise(long itsClock, long tick) {
        reachedTick = itsClock == clock ? Math.max(reachedTick, tick) : reachedTick;
    }
}
