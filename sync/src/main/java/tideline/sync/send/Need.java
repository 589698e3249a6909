package tideline.sync.send;

import org.jspecify.annotations.Nullable;
import tideline.clock.Coverage;
import tideline.clock.Verdict;
import tideline.log.Extent;
import tideline.sync.CatchUpMethod;
import tideline.sync.wire.Message.Resume;
import tideline.sync.wire.Plan;
import tideline.sync.wire.Progress;

/**
 * What a requester is to be sent. The verdict looks only at its log; this also counts what it has staged and asked for.
 *
 * @param held what need not be sent
 */
record Need(Plan plan, CatchUpMethod method, Coverage held, Progress progress) {

    /** @param logged what the requester holds durably */
    static Need of(Verdict verdict, Coverage logged, @Nullable Resume resume, Extent log, boolean mayCompact) {
        boolean belowCutoff = verdict.kind() == Verdict.Kind.BELOW_CUTOFF;
        boolean compacted = mayCompact && resume != null && resume.compacted() && verdict.missingWrites() > 0;
        if (!belowCutoff && !compacted) {
            return new Need(Plan.DELTA, CatchUpMethod.DELTA, logged, Progress.NONE);
        }
        Progress progress = resume == null ? Progress.NONE : resume.progress();
        Coverage held = logged.copy();
        held.add(progress.floor());
        CatchUpMethod method = belowCutoff ? CatchUpMethod.SNAPSHOT : CatchUpMethod.COMPACTED;
        return new Need(planFor(progress, held, log), method, held, progress);
    }

    private static Plan planFor(Progress progress, Coverage held, Extent log) {
        Coverage within = held.copy();
        within.add(log.newest());
        if (!within.covers(progress.ceiling())) {
            return Plan.DIVERGED;
        }
        return progress.needsTail() && held.covers(log.oldest()) ? Plan.TAIL : Plan.SNAPSHOT;
    }
}
