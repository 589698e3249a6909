package tideline.sync.receive;

import org.jspecify.annotations.Nullable;
import tideline.sync.staging.StagedTransfer;
import tideline.sync.wire.Message.Resume;
import tideline.sync.wire.Plan;

/**
 * What a request rested on. Another link may change the turn or the staged transfer before the answer comes.
 *
 * @param resume what went before the request, if anything did
 */
record Question(
        long turnRound,
        long stagedGeneration,
        long stagedEntries,
        @Nullable Resume resume) {

    Question(Turn turn, StagedTransfer staged, @Nullable Resume resume) {
        this(turn.round(), staged.generation(), staged.entries(), resume);
    }

    boolean allows(Plan plan) {
        return resume != null && (plan != Plan.TAIL || resume.progress().needsTail());
    }

    boolean stillDescribes(StagedTransfer staged) {
        return staged.generation() == stagedGeneration && staged.entries() == stagedEntries;
    }
}
