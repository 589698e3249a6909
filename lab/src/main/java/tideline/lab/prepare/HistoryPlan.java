package tideline.lab.prepare;

import tideline.lab.workload.RecordShape;
import tideline.lab.workload.Workload;

/**
 * What a {@link HistoryArchive} holds: the loading of every asset, and then so many minutes of the fleet's writes.
 * It is cut into numbered parts, first one for each million assets and then one for each minute.
 */
public record HistoryPlan(long seed, int assets, RecordShape shape, int writesPerSecond, int minutes) {
    static final int ASSETS_PER_PART = 1_000_000;

    public static HistoryPlan of(Workload workload, int writesPerSecond, int minutes) {
        return new HistoryPlan(workload.seed(), workload.assets(), workload.shape(), writesPerSecond, minutes);
    }

    public Workload workload() {
        return new Workload(seed, assets, shape);
    }

    int preloadParts() {
        return Math.ceilDiv(assets, ASSETS_PER_PART);
    }

    int parts() {
        return preloadParts() + minutes;
    }

    public long writesIn(int spanMinutes) {
        return 60L * spanMinutes * writesPerSecond;
    }

    /** How many parts a replica holds that has missed the last so many minutes. */
    public int partsBefore(int gapMinutes) {
        if (gapMinutes > minutes) {
            throw new IllegalArgumentException(
                    "a gap of %d minutes is longer than the history, which has %d".formatted(gapMinutes, minutes));
        }
        return parts() - gapMinutes;
    }
}
