package tideline.record.run;

import tideline.clock.TickRanges;
import tideline.record.block.Dictionary;
import tideline.record.block.LogStretch;
import tideline.record.range.RangeSet;

/** The writes of a stretch of log, in order of key. */
public interface Sliceable {
    LogStretch stretch();

    /**
     * The writes within some ranges, and no key outside them.
     *
     * @param wanted the stretch's ticks, or those of them that the receiver lacks
     */
    Run slice(RangeSet scope, TickRanges wanted, Dictionary dictionary);

    default Run slice(RangeSet scope, Dictionary dictionary) {
        return slice(scope, stretch().ranges(), dictionary);
    }
}
