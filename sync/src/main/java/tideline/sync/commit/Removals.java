package tideline.sync.commit;

import tideline.clock.CausalContext;
import tideline.record.origin.BlindRemovals;

/** Says what blind writes would have replaced. The replica removes that by writes of its own, just before it logs them. */
public interface Removals {
    /**
     * On the commit lane.
     *
     * @param logged what the log has already
     */
    void addTo(BlindRemovals removals, CausalContext logged, RaisedCopies.Raising raising);
}
