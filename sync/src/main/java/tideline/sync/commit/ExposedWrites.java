package tideline.sync.commit;

import java.util.ArrayList;
import java.util.List;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.sync.host.Environment;

/**
 * The writes that this replica made while it was out of touch with the fleet, if somebody was revoked meanwhile. A peer on
 * its own side may rightly confirm them, while the other side holds a thief's forgeries of their tags. That shows only
 * later, as ticks beyond the last of their clock.
 */
final class ExposedWrites {
    private static final int MOST_SPANS = 64;

    private final Environment env;
    private final HandedOutWrites handedOut;
    private final List<TickSpan> exposed = new ArrayList<>();
    private final List<TickSpan> overtaken = new ArrayList<>();
    private final SoughtForgeries sought = new SoughtForgeries();
    private ClockMap writtenInTouch;
    private long revocations;

    ExposedWrites(Environment env, HandedOutWrites handedOut, ClockMap writtenInTouch, long revocations) {
        this.env = env;
        this.handedOut = handedOut;
        this.writtenInTouch = writtenInTouch;
        this.revocations = revocations;
    }

    /**
     * @param isInTouch whether it is current, by the word of a depot whose revocations it knows
     * @return whether more writes are now exposed
     */
    boolean review(ClockMap written, boolean isInTouch) {
        long known = env.host().revocations().digest();
        List<TickSpan> more =
                known == revocations ? List.of() : TickSpan.between(env.causalContext(writtenInTouch), written, env);
        exposed.addAll(more);
        exposed.subList(0, Math.max(0, exposed.size() - MOST_SPANS)).clear();
        writtenInTouch = isInTouch || !more.isEmpty() ? written : writtenInTouch;
        revocations = known;
        return !more.isEmpty();
    }

    /** Returns those that this overtakes. */
    List<TickSpan> notePeerHolds(CausalContext held) {
        int before = overtaken.size();
        for (TickSpan span : List.copyOf(exposed)) {
            long lastTick = Math.max(span.lastTick(), env.runningClock().lastTickOf(span.clock()));
            if (held.covers(span.clock(), lastTick + 1) && handedOut.hasSeenAllOf(span.clock())) {
                exposed.remove(span);
                overtaken.add(span);
                sought.add(span);
            }
        }
        return List.copyOf(overtaken.subList(before, overtaken.size()));
    }

    boolean isEmpty() {
        return exposed.isEmpty();
    }

    /** Whether some have yet to be written again. */
    boolean hasOvertaken() {
        return !overtaken.isEmpty();
    }

    SoughtForgeries sought() {
        return sought;
    }

    /** They are being written again anyway. */
    void forget(long clock, long afterTick) {
        List.of(exposed, overtaken)
                .forEach(spans -> spans.removeIf(span -> span.clock() == clock && span.afterTick() >= afterTick));
    }

    List<TickSpan> takeOvertaken() {
        List<TickSpan> taken = List.copyOf(overtaken);
        overtaken.clear();
        return taken;
    }
}
