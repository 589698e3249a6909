package tideline.lab.rig.report;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import tideline.lab.rig.check.FaultPeriods.Period;
import tideline.lab.rig.history.Entry.Sampled;
import tideline.lab.rig.history.History;

/** Turns the running totals in samples into rates a second, over any period. */
final class Rates {
    private final History history;
    private final List<String> replicas;

    /** A link is metered where it is dialled, so a depot's traffic is in its diallers' samples too. */
    private final Map<String, List<String>> diallersOf = new HashMap<>();

    Rates(History history) {
        this.history = history;
        this.replicas = history.scenario().layout().replicas();
        for (String replica : replicas) {
            for (String depot : history.scenario().layout().peersOf(replica)) {
                diallersOf.computeIfAbsent(depot, _ -> new ArrayList<>()).add(replica);
            }
        }
    }

    double fleetWrites(Period period) {
        return replicas.stream()
                .mapToDouble(
                        replica -> of(replica, period, sample -> sample.served().writes()))
                .sum();
    }

    double cores(String replica, Period period) {
        return of(replica, period, Sampled::cpuMillis) / 1e3;
    }

    double megabitsOut(String replica, Period period) {
        double served = diallersOf.getOrDefault(replica, List.of()).stream()
                .mapToDouble(dialler ->
                        of(dialler, period, sample -> sample.bytesFrom().getOrDefault(replica, 0L)))
                .sum();
        return (served + of(replica, period, Sampled::bytesOut)) * 8e-6;
    }

    double megabitsIn(String replica, Period period) {
        double taken = diallersOf.getOrDefault(replica, List.of()).stream()
                .mapToDouble(dialler ->
                        of(dialler, period, sample -> sample.bytesTo().getOrDefault(replica, 0L)))
                .sum();
        return (taken + of(replica, period, Sampled::bytesIn)) * 8e-6;
    }

    /** Between the last samples before each end of the period. Totals start again when a host loses power. */
    private double of(String replica, Period period, ToLongFunction<Sampled> total) {
        List<Sampled> samples = history.of(replica, Sampled.class);
        if (samples.isEmpty()) {
            return 0;
        }
        Sampled first = History.lastBy(samples, Sampled::at, period.from()).orElse(samples.getFirst());
        Sampled last = History.lastBy(samples, Sampled::at, period.to()).orElse(first);
        long grown = 0;
        long before = total.applyAsLong(first);
        for (Sampled sample : samples) {
            if (first.at() < sample.at() && sample.at() <= last.at()) {
                long now = total.applyAsLong(sample);
                grown += now >= before ? now - before : now;
                before = now;
            }
        }
        return grown == 0 ? 0 : grown * 1e3 / Math.max(1, last.at() - first.at());
    }
}
