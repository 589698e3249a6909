package tideline.lab.rig.check;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import tideline.lab.rig.history.Entry.Did;
import tideline.lab.rig.history.Entry.Wired;
import tideline.lab.rig.history.History;
import tideline.lab.rig.scenario.Action;

/** When the rig's faults were in force, going by what it recorded doing rather than by what it had planned. */
public final class FaultPeriods {
    /** The end of a fault that was never undone. Far from overflow, so that margins can be added to it. */
    public static final long NEVER = Long.MAX_VALUE / 2;

    /** A stretch of time, both ends included. */
    public record Period(long from, long to) {
        public long middle() {
            return from + (to - from) / 2;
        }

        public boolean contains(long time) {
            return overlaps(time, time);
        }

        boolean overlaps(long start, long end) {
            return from <= end && start <= to;
        }
    }

    /** A process that was dead or paused: possibly throughout one period, and certainly throughout the other. */
    record Outage(Action cause, Period possibly, Period certainly) {}

    private final History history;

    public FaultPeriods(History history) {
        this.history = history;
    }

    List<Outage> outages(String replica) {
        List<Outage> outages = new ArrayList<>();
        Did cause = new Did(replica, -NEVER, -NEVER, Action.KILL);
        for (Did did : history.of(replica, Did.class)) {
            if (cause == null && (did.action() == Action.KILL || did.action() == Action.PAUSE)) {
                cause = did;
            } else if (cause != null && (did.action() == Action.START || did.action() == Action.RESUME)) {
                outages.add(outage(cause, did.at(), did.until()));
                cause = null;
            }
        }
        if (cause != null) {
            outages.add(outage(cause, NEVER, NEVER));
        }
        return outages;
    }

    /** When the link that {@code dialler} dials to {@code peer} was cut both ways. */
    public List<Period> cuts(String dialler, String peer) {
        List<Period> cuts = new ArrayList<>();
        for (Wired wired : history.of(dialler, Wired.class)) {
            boolean isCut = !cuts.isEmpty() && cuts.getLast().to() == NEVER;
            if (wired.peer().equals(peer) && wired.cut() != isCut) {
                cuts.add(isCut ? new Period(cuts.removeLast().from(), wired.at()) : new Period(wired.at(), NEVER));
            }
        }
        return cuts;
    }

    /** When the replica's disk was wiped or put back to a backup. */
    Stream<Long> diskLosses(String replica) {
        return history.of(replica, Did.class).stream()
                .filter(did -> did.action() == Action.WIPE || did.action() == Action.RESTORE)
                .map(Did::at);
    }

    boolean lostDiskBetween(String replica, long from, long to) {
        return diskLosses(replica).anyMatch(at -> from <= at && at <= to);
    }

    private static Outage outage(Did cause, long undoBegan, long undoEnded) {
        return new Outage(cause.action(), new Period(cause.at(), undoEnded), new Period(cause.until(), undoBegan));
    }
}
