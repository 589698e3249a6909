package tideline.lab.rig.report;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import tideline.lab.measure.Distribution;
import tideline.lab.rig.history.Entry.Loaded;
import tideline.lab.rig.history.Entry.Stage;
import tideline.lab.rig.history.Entry.Usage;

/**
 * What a train's return took. Its stages add up to its seconds, but its link and its threads work side by side.
 *
 * @param linkSeconds how long its link would have been busy at its cap
 * @param coreWaitSeconds how long its threads were ready to run but had no core, added up
 * @param hostBusyShare of the cores of the train's machine meanwhile, as are the other two shares
 */
public record ReturnCost(
        double seconds,
        Map<String, Double> secondsByStage,
        double linkSeconds,
        double cpuSeconds,
        double coreWaitSeconds,
        double hostBusyShare,
        double hostStolenShare,
        double hostDiskWaitShare) {

    static ReturnCost meanOf(List<ReturnTrace> traces) {
        Map<String, Double> stages = new LinkedHashMap<>();
        for (Stage stage : Stage.values()) {
            if (stage != Stage.CURRENT) {
                stages.put(stage.name().toLowerCase(Locale.ROOT), mean(traces, trace -> trace.secondsIn(stage)));
            }
        }
        return new ReturnCost(
                mean(traces, trace -> trace.back().seconds()),
                stages,
                mean(traces, trace -> trace.back().floorSeconds()),
                mean(traces, trace -> trace.growthOf(Usage::cpuMillis) / 1e3),
                mean(traces, trace -> trace.growthOf(Usage::coreWaitMillis) / 1e3),
                mean(traces, trace -> trace.shareOfHost(Loaded::busyCores)),
                mean(traces, trace -> trace.shareOfHost(Loaded::stolenCores)),
                mean(traces, trace -> trace.shareOfHost(Loaded::diskWaitCores)));
    }

    private static double mean(List<ReturnTrace> traces, ToDoubleFunction<ReturnTrace> measure) {
        return Distribution.rounded(
                traces.stream().mapToDouble(measure).average().orElse(0));
    }
}
