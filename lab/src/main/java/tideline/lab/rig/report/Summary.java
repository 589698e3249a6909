package tideline.lab.rig.report;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.util.List;
import java.util.Map;
import tideline.lab.measure.Distribution;
import tideline.lab.rig.check.Finding;

/**
 * The figures of one run. The <em>calm</em> is the second half of the time before the first train returns, and the
 * <em>storm</em> lasts from then until the last is current.
 *
 * @param machines how many there were of each kind
 * @param returns by the way that trains caught up
 * @param returnsByClass by their links' Mbit/s in and out
 * @param timesGoneOfflineInStorm how often any replica said so, having said otherwise just before
 * @param secondsThatDepotsWereNotCurrent from the calm to the end, for each that no fault struck
 * @param depotCpuSecondsPerReturn all that the depots spent in the storm, their other work included
 * @param sharedLinks by the first of the replicas behind each
 * @param calmCosts by role, over the replicas that stayed connected
 * @param duplicateShare of all writes that arrived anywhere, by the replicas' own counters
 */
public record Summary(
        String scenario,
        long seed,
        boolean promisesHeld,
        int depots,
        int trains,
        Map<String, Long> machines,
        long writesPerSecondAsked,
        long writesPerSecondSaved,
        long records,
        long exportBytes,
        Distribution secondsToSettle,
        Map<String, Returns> returns,
        Map<String, Returns> returnsByClass,
        TimeSpent timeSpent,
        Distribution calmLagSeconds,
        Distribution stormLagSeconds,
        Map<String, Distribution> stormLagSecondsByClass,
        long timesGoneOfflineInStorm,
        Distribution secondsThatDepotsWereNotCurrent,
        double depotCpuSecondsPerReturn,
        Map<String, SharedLinkUse> sharedLinks,
        Map<String, Cost> calmCosts,
        Distribution calmBusyShareOfHosts,
        Distribution stormBusyShareOfHosts,
        Distribution rigCoresPerHost,
        Distribution slowestWriteMillisPerReplica,
        Distribution slowestReadMillisPerReplica,
        double duplicateShare,
        long snapshots,
        List<Finding> findings) {

    private static final ObjectMapper JSON =
            new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

    /** @param neverCurrent these count with the time until their records end */
    public record Returns(
            int count,
            long neverCurrent,
            double shortestAwaySeconds,
            double longestAwaySeconds,
            Distribution secondsToCurrent,
            Distribution secondsUntilOwnWritesAreSafe,
            Distribution linkFloorSeconds,
            Distribution ownWritesFloorSeconds,
            Distribution cpuSeconds,
            Distribution megabytes,
            long totalBytes,
            double bytesPerWrite,
            long duplicateWrites) {}

    /** Both directions together. */
    public record SharedLinkUse(double calmMegabits, double stormMegabytes, double megabitsAfterStorm) {}

    public record Cost(
            Distribution cores,
            Distribution memoryMegabytes,
            Distribution threads,
            Distribution sockets,
            Distribution megabitsIn,
            Distribution megabitsOut) {}

    public String toPrettyJson() throws JsonProcessingException {
        return JSON.writerWithDefaultPrettyPrinter().writeValueAsString(this) + "\n";
    }

    public String toJsonLine() throws JsonProcessingException {
        return JSON.writeValueAsString(this);
    }
}
