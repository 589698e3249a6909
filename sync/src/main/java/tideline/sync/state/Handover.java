package tideline.sync.state;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.TickSet;
import tideline.log.LogExtent;
import tideline.sync.custody.Confirmations;
import tideline.sync.custody.ParkedParcels;
import tideline.sync.custody.UnverifiedClaims;
import tideline.sync.host.Environment;

/**
 * Tells how long ago this replica last held nothing, of whoever's making, that it is now the only one to keep. Under load
 * that is never "now", so it notes what it holds each time that it is asked, and tests those moments later.
 */
public final class Handover {
    private static final int MOST_MOMENTS = 8;

    /**
     * What the linked peers that count as safe keeping are known to hold. It is asked afresh each time, since one may have
     * come back empty.
     *
     * @param confirmedThrough one of them holds all that this log has, or had, before this position; -1 if none is known to
     *
     */
    public record Elsewhere(CausalContext held, long confirmedThrough) {}

    private record Moment(long atMillis, ClockMap held, long logEnd, TickSet parked) {}

    private final Environment env;
    private final Supplier<Elsewhere> elsewhere;
    private final Confirmations confirmations;
    private final ParkedParcels parkedParcels;
    private final UnverifiedClaims claims;

    /** Oldest first. */
    private final List<Moment> moments = new ArrayList<>();

    public Handover(
            Environment env,
            Supplier<Elsewhere> elsewhere,
            Confirmations confirmations,
            ParkedParcels parkedParcels,
            UnverifiedClaims claims) {
        this.env = env;
        this.confirmations = confirmations;
        this.parkedParcels = parkedParcels;
        this.claims = claims;
        this.elsewhere = elsewhere;
    }

    /** From now on only later moments count. */
    public void startAfresh() {
        moments.clear();
    }

    /** All that it held this long ago is on a peer's disk. Null if that is not known of any moment at which it was asked. */
    public @Nullable Long handedOverAgoMillis() {
        if (claims.areInDoubt()) {
            moments.clear();
            return null;
        }
        if (moments.size() == MOST_MOMENTS) {
            moments.removeLast();
        }
        LogExtent log = env.log().extent();
        moments.add(new Moment(env.nowMillis(), log.newest(), log.end(), parkedParcels.writes()));
        Elsewhere safe = elsewhere.get();
        for (int i = moments.size() - 1; i >= 0; i--) {
            Moment moment = moments.get(i);
            boolean isLogSafe =
                    moment.logEnd() <= safe.confirmedThrough() || safe.held().covers(moment.held());
            if (isLogSafe
                    && confirmations
                            .keptOnlyHere(moment.parked())
                            .minus(safe.held())
                            .isEmpty()) {
                moments.subList(0, i).clear();
                return env.nowMillis() - moment.atMillis();
            }
        }
        return null;
    }
}
