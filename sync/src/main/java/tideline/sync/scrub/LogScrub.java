package tideline.sync.scrub;

import java.util.Optional;
import tideline.log.Read;
import tideline.log.SegmentCheck;
import tideline.sync.Event;
import tideline.sync.host.Lane;
import tideline.sync.local.Context;
import tideline.sync.local.Upkeep;

/**
 * Reads the sealed segments, oldest first, and then the lineage, over and over. It runs on the lane that repacks, so a
 * file is never replaced under it. The log is only hours long, so each start begins a new pass.
 */
final class LogScrub {
    private final Context context;
    private final Upkeep upkeep;
    private final Throttle throttle;
    private long lastSegment;

    /** Where the log ended when this pass began. Without that, a pass over a log that grows fast would never end. */
    private long passEnd;

    private long checkedBytes;
    private long faults;

    LogScrub(Context context, Upkeep upkeep, Throttle throttle) {
        this.context = context;
        this.upkeep = upkeep;
        this.throttle = throttle;
        throttle.restFor(throttle.pauseBytes());
    }

    void advance() {
        if (throttle.isDue()) {
            long after = lastSegment;
            passEnd = after == 0 ? context.log().extent().end() : passEnd;
            throttle.step(
                    Lane.UPKEEP,
                    () -> Optional.ofNullable(context.log().checkSegmentAfter(after)),
                    check -> check.isPresent() ? onChecked(check.get()) : endPass());
        }
    }

    long checkedBytes() {
        return checkedBytes;
    }

    long faults() {
        return faults;
    }

    private long onChecked(SegmentCheck check) {
        lastSegment = check.segment();
        checkedBytes += check.sizeBytes();
        if (check.condition() != SegmentCheck.Condition.SOUND) {
            faults++;
            context.report(new Event.LogDamaged(check.end(), check.condition() == SegmentCheck.Condition.REPAIRED));
        }
        if (check.condition() == SegmentCheck.Condition.DAMAGED) {
            upkeep.discard(new Read.Damaged(check.end()), context::changed);
        }
        return check.sizeBytes() + (check.end() > passEnd ? endPass() : 0);
    }

    private long endPass() {
        lastSegment = 0;
        context.offloadOptional(Lane.UPKEEP, "scrubbing", context.log()::isLineageSound, sound -> {
            if (!sound.orElse(true)) {
                upkeep.mendLineage(this::onLineageRewritten);
            }
        });
        return throttle.pauseBytes();
    }

    private void onLineageRewritten(boolean rewritten) {
        faults++;
        context.report(new Event.LineageDamaged(rewritten));
    }
}
