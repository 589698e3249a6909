package tideline.sync.commit;

import java.util.List;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.sync.host.Environment;

/**
 * Own writes that may be on no other disk, and that are below the log's cutoff all the same, since the log began again
 * after damage. Only the store has them: see {@link StoredOriginals}.
 */
final class StrandedWrites {
    private final Environment env;
    private final ClockMap sent;
    private final ClockMap belowCutoff;

    /** @param sent what is known to have left this disk */
    StrandedWrites(Environment env, ClockMap sent) {
        this.env = env;
        this.sent = sent;
        belowCutoff = env.storage().salvage().isEmpty()
                ? ClockMap.EMPTY
                : env.log().extent().oldest().writtenBy(env.name(), env.lineage());
    }

    List<TickSpan> among(ClockMap own, ClockMap confirmed) {
        if (belowCutoff.isEmpty()) {
            return List.of();
        }
        CausalContext safe = env.causalContext(sent);
        safe.add(confirmed);
        return TickSpan.between(safe, belowCutoff.meet(env.causalContext(own)), env);
    }
}
