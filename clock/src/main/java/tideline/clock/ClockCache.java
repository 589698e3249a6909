package tideline.clock;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/** A set of clocks that may forget any of them. One thread at a time may change it, while others read it without a lock. */
final class ClockCache {
    private static final VarHandle SLOT = MethodHandles.arrayElementVarHandle(long[].class);
    private static final int SLOTS_A_CLOCK = 8;
    private static final int MOST_SLOTS = 1 << 17;
    private static final long NONE = 0;

    private volatile long[] slots = new long[16];

    boolean contains(long clock) {
        long[] now = slots;
        return clock != NONE && (long) SLOT.getVolatile(now, slotOf(clock, now)) == clock;
    }

    /** @param expected about how many are in use at a time */
    void add(long clock, int expected) {
        if (slots.length < Math.min(MOST_SLOTS, SLOTS_A_CLOCK * expected)) {
            slots = new long[2 * slots.length];
        }
        SLOT.setVolatile(slots, slotOf(clock, slots), clock);
    }

    void remove(long clock) {
        SLOT.setVolatile(slots, slotOf(clock, slots), NONE);
    }

    private static int slotOf(long clock, long[] slots) {
        return (int) Math.unsignedMultiplyHigh(clock * 0x9E3779B97F4A7C15L, slots.length);
    }
}
