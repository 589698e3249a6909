package tideline.lab.rig.report;

import java.util.List;
import java.util.Objects;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import tideline.lab.rig.history.Entry.Loaded;
import tideline.lab.rig.history.Entry.Stage;
import tideline.lab.rig.history.Entry.Traced;
import tideline.lab.rig.history.Entry.Usage;
import tideline.lab.rig.history.History;

/** What was traced during one return. Each stage is taken to last until the next was seen. */
final class ReturnTrace {
    /** The first trace is due when the link is restored, and may be taken just before. */
    private static final long EARLY_MILLIS = 500;

    private final TrainReturn back;
    private final List<Traced> traces;
    private final List<Loaded> loads;

    ReturnTrace(History history, TrainReturn back) {
        this.back = back;
        long from = back.away().to();
        traces = history.of(back.train(), Traced.class).stream()
                .filter(trace -> trace.at() >= from - EARLY_MILLIS && trace.at() <= back.currentAt())
                .toList();
        // A load is that of the time before it, so the first one after the return counts too.
        long until = back.currentAt() + history.scenario().watch().sampleEveryMillis();
        loads = traces.stream()
                .limit(1)
                .flatMap(trace -> history.of(trace.host(), Loaded.class).stream())
                .filter(load -> load.at() > from && load.at() <= until)
                .toList();
    }

    TrainReturn back() {
        return back;
    }

    List<String> depots() {
        return traces.stream()
                .map(Traced::depot)
                .filter(Objects::nonNull)
                .distinct()
                .toList();
    }

    double secondsIn(Stage stage) {
        return IntStream.range(0, traces.size())
                .filter(i -> traces.get(i).stage() == stage)
                .mapToDouble(i -> (startOf(i + 1) - startOf(i)) / 1e3)
                .sum();
    }

    /** Until it was first seen in a later stage, or was current. */
    double secondsUntilPast(Stage stage) {
        int later = IntStream.range(0, traces.size())
                .filter(i -> traces.get(i).stage().compareTo(stage) > 0)
                .findFirst()
                .orElse(traces.size());
        return (startOf(later) - back.away().to()) / 1e3;
    }

    /** A total falls when a thread or the process ends, and that step is left out. */
    long growthOf(ToLongFunction<Usage> total) {
        return IntStream.range(1, traces.size())
                .mapToLong(i -> total.applyAsLong(traces.get(i).usage())
                        - total.applyAsLong(traces.get(i - 1).usage()))
                .filter(growth -> growth > 0)
                .sum();
    }

    double shareOfHost(ToDoubleFunction<Loaded> cores) {
        return loads.stream()
                .mapToDouble(load -> cores.applyAsDouble(load) / load.cores())
                .average()
                .orElse(0);
    }

    private long startOf(int trace) {
        return trace == traces.size()
                ? back.currentAt()
                : trace == 0 ? back.away().to() : traces.get(trace).at();
    }
}
