package tideline.query.index;

import org.jspecify.annotations.Nullable;

/**
 * @param records how many it has a row for so far
 * @param waitingChanges those that the next query will join first
 */
public record IndexStatus(IndexDefinition definition, Phase phase, long records, long waitingChanges) {
    public enum Phase {
        BUILDING,
        READY,
        /** It waits for room on the disk, or for a failure to pass. Queries scan meanwhile. */
        PAUSED
    }

    /** @param maintainer null for an index of the id alone, which needs no files */
    static IndexStatus of(IndexDefinition definition, @Nullable IndexMaintainer maintainer) {
        if (maintainer == null) {
            return new IndexStatus(definition, Phase.READY, 0, 0);
        }
        IndexState state = maintainer.index().state();
        Phase phase = state.isBuilt() ? Phase.READY : maintainer.isPaused() ? Phase.PAUSED : Phase.BUILDING;
        return new IndexStatus(
                definition,
                phase,
                state.levels().liveRows(),
                maintainer.index().changes().rows());
    }
}
