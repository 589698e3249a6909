package tideline.sync.stream;

import org.jspecify.annotations.Nullable;
import tideline.clock.CausalContext;
import tideline.clock.Verdict;
import tideline.log.LogExtent;
import tideline.sync.model.CatchUpMethod;
import tideline.sync.model.TransferPlan;
import tideline.sync.wire.Message.Resume;
import tideline.sync.wire.TransferProgress;

/**
 * What a requester is to be sent. The verdict looks only at its log; this also counts what it has staged and asked for.
 *
 * @param held what need not be sent
 * @param logEnd where the source's log ended at the verdict
 */
public record TransferNeed(
        TransferPlan plan,
        CatchUpMethod method,
        CausalContext held,
        TransferProgress progress,
        long missingWrites,
        long logEnd) {

    /** @param logged what the requester holds durably */
    public static TransferNeed of(
            Verdict verdict, CausalContext logged, @Nullable Resume resume, LogExtent log, boolean mayCompact) {
        boolean belowCutoff = verdict.kind() == Verdict.Kind.BELOW_CUTOFF;
        boolean compacted = mayCompact && resume != null && resume.compacted() && verdict.missingWrites() > 0;
        if (!belowCutoff && !compacted) {
            return new TransferNeed(
                    TransferPlan.DELTA,
                    CatchUpMethod.DELTA,
                    logged,
                    TransferProgress.NONE,
                    verdict.missingWrites(),
                    log.end());
        }
        TransferProgress progress = resume == null ? TransferProgress.NONE : resume.progress();
        CausalContext held = logged.copy();
        held.add(progress.floor());
        CatchUpMethod method = belowCutoff ? CatchUpMethod.SNAPSHOT : CatchUpMethod.COMPACTED;
        TransferPlan plan = planFor(progress, held, log);
        long missingWrites = plan == TransferPlan.TAIL ? held.countMissing(log.newest()) : verdict.missingWrites();
        return new TransferNeed(plan, method, held, progress, missingWrites, log.end());
    }

    private static TransferPlan planFor(TransferProgress progress, CausalContext held, LogExtent log) {
        CausalContext within = held.copy();
        within.add(log.newest());
        if (!within.covers(progress.ceiling())) {
            return TransferPlan.DIVERGED;
        }
        return progress.needsTail() && held.covers(log.oldest()) ? TransferPlan.TAIL : TransferPlan.SNAPSHOT;
    }
}
