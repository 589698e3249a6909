package tideline.sync.scrub;

import java.util.List;
import tideline.store.api.FileCheck;
import tideline.store.api.StoreDamagedException;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;

/**
 * Verifies the checksums of the store's files, oldest first, over and over. It unpacks no record, which would cost ten times
 * as much. A record that passes its checksum and is wrong all the same is left to the comparison.
 */
final class StoreScrub {
    private record Step(FilePosition reached, long sizeBytes) {}

    private final Environment env;
    private final ScrubThrottle throttle;
    private FilePosition position;
    private long completedMillis;
    private long checkedBytes;

    StoreScrub(Environment env, ScrubThrottle throttle, ScrubProgress saved) {
        this.env = env;
        this.throttle = throttle;
        position = saved.scrubbed();
        completedMillis = saved.completedMillis();
        throttle.restFor(throttle.pauseBytes());
    }

    void advance() {
        if (throttle.isDue()) {
            FilePosition from = position;
            throttle.step(Lane.BULK, () -> checkFileAfter(from), this::onChecked);
        }
    }

    FilePosition position() {
        return position;
    }

    /** The wall time at which a pass last ended, or 0. */
    long completedMillis() {
        return completedMillis;
    }

    long checkedBytes() {
        return checkedBytes;
    }

    private Step checkFileAfter(FilePosition from) {
        List<FileCheck> files = env.store().fileChecks();
        long lastFile = from.file() > 0 || files.isEmpty()
                ? from.lastFile()
                : files.getLast().number();
        for (FileCheck file : files) {
            if (file.number() > from.file() && file.number() <= lastFile) {
                try {
                    file.run();
                } catch (StoreDamagedException found) {
                    env.storeHealth().note(found);
                }
                return new Step(new FilePosition(file.number(), lastFile), file.sizeBytes());
            }
        }
        return new Step(FilePosition.START, 0);
    }

    private long onChecked(Step step) {
        position = step.reached();
        checkedBytes += step.sizeBytes();
        if (position.file() > 0) {
            return step.sizeBytes();
        }
        completedMillis = env.loop().wallMillis();
        return throttle.pauseBytes();
    }
}
