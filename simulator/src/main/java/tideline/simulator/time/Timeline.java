package tideline.simulator.time;

import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;
import tideline.simulator.model.Violation;

/** Virtual time. Events run one at a time, in order of time and then of scheduling, and no real time passes between. */
public final class Timeline {
    private record Event(long atMillis, long sequence, Runnable task) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            int byTime = Long.compare(atMillis, other.atMillis);
            return byTime != 0 ? byTime : Long.compare(sequence, other.sequence);
        }
    }

    /** Far more than a fleet has reason to do at one instant. */
    private static final long LIVELOCK_EVENTS = 5_000_000;

    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private long nowMillis;
    private long endMillis = Long.MAX_VALUE;
    private long scheduled;
    private long steps;
    private long stepsWhenTimeMoved;
    private long fingerprint;

    public long nowMillis() {
        return nowMillis;
    }

    public long steps() {
        return steps;
    }

    /** A hash of when each event ran and of all that was {@link #mix mixed} in. Twin runs must agree on it. */
    public long fingerprint() {
        return fingerprint;
    }

    public void mix(long value) {
        fingerprint = Long.rotateLeft(fingerprint ^ value, 27) * 0x9e3779b97f4a7c15L;
    }

    /** An event after this time fails the run. */
    public void endAt(long millis) {
        endMillis = millis;
    }

    public void after(long delayMillis, Runnable task) {
        events.add(new Event(nowMillis + delayMillis, scheduled++, task));
    }

    /** Stops between two events, as soon as the goal holds. False if the time ran out first. */
    public boolean runUntil(BooleanSupplier goal, long limitMillis) {
        long deadline = nowMillis + limitMillis;
        while (!goal.getAsBoolean()) {
            if (events.isEmpty() || events.element().atMillis() > deadline) {
                nowMillis = deadline;
                return false;
            }
            step(events.remove());
        }
        return true;
    }

    private void step(Event event) {
        if (event.atMillis() > nowMillis) {
            nowMillis = event.atMillis();
            stepsWhenTimeMoved = steps;
            Violation.unless(nowMillis <= endMillis, "the run has not ended after %d ms of simulated time", endMillis);
        }
        Violation.unless(++steps - stepsWhenTimeMoved < LIVELOCK_EVENTS, "events never stop, and time stands still");
        mix(nowMillis + event.sequence());
        event.task().run();
    }
}
