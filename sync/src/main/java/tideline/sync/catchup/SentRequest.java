package tideline.sync.catchup;

import org.jspecify.annotations.Nullable;
import tideline.sync.model.TransferPlan;
import tideline.sync.snapshot.staging.StagedTransfer;
import tideline.sync.wire.Message.Resume;

/**
 * What a request rested on. Another link may change the permit or the staged transfer before the answer comes.
 *
 * @param resume what went before the request, if anything did
 */
record SentRequest(
        long permitRound,
        long stagedGeneration,
        long stagedEntries,
        @Nullable Resume resume) {

    SentRequest(CatchUpPermit permit, StagedTransfer staged, @Nullable Resume resume) {
        this(permit.round(), staged.generation(), staged.entries(), resume);
    }

    boolean allows(TransferPlan plan) {
        return resume != null && (plan != TransferPlan.TAIL || resume.progress().needsTail());
    }

    boolean stillDescribes(StagedTransfer staged) {
        return staged.generation() == stagedGeneration && staged.entries() == stagedEntries;
    }
}
