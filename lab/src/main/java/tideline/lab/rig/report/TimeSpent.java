package tideline.lab.rig.report;

import java.util.Comparator;
import java.util.List;
import java.util.function.ToDoubleFunction;
import tideline.lab.measure.Distribution;
import tideline.lab.rig.history.Entry.Stage;
import tideline.lab.rig.history.History;

/**
 * Where the returning trains' time went. The first four say how long after its link was restored a train got so far.
 *
 * @param quickest the mean of the nine tenths that were current soonest
 * @param slowest the mean of the other tenth
 * @param last the slowest few, one by one
 */
public record TimeSpent(
        Finish linked,
        Finish ownWritesSafe,
        Finish backlogTaken,
        Finish current,
        ReturnCost quickest,
        ReturnCost slowest,
        List<SlowTrain> last) {
    private static final int LISTED = 14;

    /** The seconds by which half, nine tenths and all of the trains had finished. */
    public record Finish(double half, double nineTenths, double all) {}

    public record SlowTrain(String train, double returnedAtSeconds, List<String> depots, ReturnCost cost) {}

    static TimeSpent of(History history, List<TrainReturn> returns) {
        List<ReturnTrace> traces = returns.stream()
                .sorted(Comparator.comparingDouble(TrainReturn::seconds))
                .map(back -> new ReturnTrace(history, back))
                .toList();
        int quick = traces.size() * 9 / 10;
        return new TimeSpent(
                finish(traces, trace -> trace.secondsUntilPast(Stage.DIALLING)),
                finish(
                        traces,
                        trace -> (trace.back().safeAt() - trace.back().away().to()) / 1e3),
                finish(traces, trace -> trace.secondsUntilPast(Stage.TAKING_ITS_BACKLOG)),
                finish(traces, trace -> trace.back().seconds()),
                ReturnCost.meanOf(traces.subList(0, quick)),
                ReturnCost.meanOf(traces.subList(quick, traces.size())),
                traces.reversed().stream()
                        .limit(LISTED)
                        .map(trace -> new SlowTrain(
                                trace.back().train(),
                                trace.back().away().to() / 1e3,
                                trace.depots(),
                                ReturnCost.meanOf(List.of(trace))))
                        .toList());
    }

    private static Finish finish(List<ReturnTrace> traces, ToDoubleFunction<ReturnTrace> seconds) {
        double[] sorted = traces.stream().mapToDouble(seconds).sorted().toArray();
        return new Finish(Distribution.rank(sorted, 0.5), Distribution.rank(sorted, 0.9), Distribution.rank(sorted, 1));
    }
}
