package tideline.sync.scrub;

import java.util.Optional;
import tideline.log.SegmentCheck;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.retention.LogMaintenance;

/**
 * Reads the sealed segments, oldest first, and then the lineage, over and over. It runs on the lane that repacks, so a
 * file is never replaced under it. The log is only hours long, so each start begins a new pass.
 */
final class LogScrub {
    private final Environment env;
    private final LogMaintenance logMaintenance;
    private final ScrubThrottle throttle;
    private long lastSegment;

    /** Where the log ended when this pass began. Without that, a pass over a log that grows fast would never end. */
    private long passEnd;

    private long checkedBytes;
    private long faults;

    LogScrub(Environment env, LogMaintenance logMaintenance, ScrubThrottle throttle) {
        this.env = env;
        this.logMaintenance = logMaintenance;
        this.throttle = throttle;
        throttle.restFor(throttle.pauseBytes());
    }

    void advance() {
        if (throttle.isDue()) {
            long after = lastSegment;
            passEnd = after == 0 ? env.log().extent().end() : passEnd;
            throttle.step(
                    Lane.UPKEEP,
                    () -> Optional.ofNullable(env.log().checkSegmentAfter(after)),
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
        if (check.condition() != SegmentCheck.Condition.SOUND && !check.wasKnown()) {
            faults++;
            logMaintenance.onDamage(check.end(), check.condition() == SegmentCheck.Condition.REPAIRED);
        }
        return check.sizeBytes() + (check.end() > passEnd ? endPass() : 0);
    }

    private long endPass() {
        lastSegment = 0;
        env.offloadOptional(Lane.UPKEEP, "scrubbing", env.log()::isLineageSound, sound -> {
            if (!sound.orElse(true)) {
                logMaintenance.repairLineage(this::onLineageRewritten);
            }
        });
        return throttle.pauseBytes();
    }

    private void onLineageRewritten(boolean rewritten) {
        faults++;
        env.report(new ReplicaEvent.LineageDamaged(rewritten));
    }
}
