package tideline.lab.rig.report;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import tideline.lab.measure.Distribution;
import tideline.lab.rig.check.FaultPeriods.Period;
import tideline.lab.rig.history.Entry.Sampled;
import tideline.lab.rig.history.History;
import tideline.lab.rig.scenario.Action;
import tideline.lab.rig.scenario.Step;

/** What crossed the links that a scenario has replicas share, as the proxies counted it. */
record SharedLinks(History history) {
    Map<String, Summary.SharedLinkUse> use(Period calm, Period storm) {
        Period after = new Period(storm.to(), history.scenario().load().durationMillis());
        Map<String, Summary.SharedLinkUse> uses = new TreeMap<>();
        history.scenario().steps().stream()
                .filter(step -> step.action() == Action.SHARE)
                .map(Step::group)
                .distinct()
                .forEach(group -> uses.put(
                        Collections.min(group),
                        new Summary.SharedLinkUse(
                                megabits(group, calm),
                                Distribution.rounded(bytes(group, storm) / 1e6),
                                megabits(group, after))));
        return uses;
    }

    private double megabits(List<String> group, Period period) {
        return Distribution.rounded(bytes(group, period) * 8e-3 / Math.max(1, period.to() - period.from()));
    }

    private long bytes(List<String> group, Period period) {
        return history.scenario().layout().replicas().stream()
                .mapToLong(dialler -> bytesBy(period.to(), dialler, group) - bytesBy(period.from(), dialler, group))
                .sum();
    }

    private long bytesBy(long time, String dialler, List<String> group) {
        return History.lastBy(history.of(dialler, Sampled.class), Sampled::at, time).stream()
                .flatMap(sample ->
                        Stream.concat(sample.bytesFrom().entrySet().stream(), sample.bytesTo().entrySet().stream()))
                .filter(peer -> group.contains(peer.getKey()) != group.contains(dialler))
                .mapToLong(Map.Entry::getValue)
                .sum();
    }
}
