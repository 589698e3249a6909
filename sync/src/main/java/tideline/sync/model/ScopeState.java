package tideline.sync.model;

import tideline.record.range.RangeSet;

/**
 * Which records a replica has, in the ranges that users give. The users and the index definitions, which every replica
 * holds, are not listed.
 *
 * @param held the ranges for which it can answer now
 * @param wanted the ranges that its operator asked for
 * @param granted the most that its certificate allows
 */
public record ScopeState(RangeSet held, RangeSet wanted, RangeSet granted) {
    public static final ScopeState FULL = new ScopeState(RangeSet.ALL, RangeSet.ALL, RangeSet.ALL);

    /** What it will hold once it has fetched all that it can. */
    public RangeSet target() {
        return wanted.intersect(granted);
    }
}
