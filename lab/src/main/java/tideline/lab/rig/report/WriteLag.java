package tideline.lab.rig.report;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import tideline.lab.measure.Distribution;
import tideline.lab.rig.check.FaultPeriods.Period;
import tideline.lab.rig.history.Entry.Glanced;
import tideline.lab.rig.history.History;
import tideline.lab.rig.scenario.Layout;
import tideline.sync.model.Role;

/**
 * How far behind the replicas were that stayed connected: the age of each beacon that they showed. That overstates a
 * write's delay by up to the tenth of a second between beacons, and includes saving it at its writer.
 */
final class WriteLag {
    private final History history;
    private final List<String> connected;

    WriteLag(History history) {
        this.history = history;
        this.connected = history.scenario().undisturbed();
    }

    Distribution secondsDuring(Period period) {
        return secondsOf(connected, period);
    }

    Map<String, Distribution> secondsByClass(Period period) {
        Map<String, Distribution> lags = new LinkedHashMap<>();
        TrainClass.group(history, connected.stream().filter(name -> Layout.role(name) == Role.TRAIN), name -> name)
                .forEach((kind, trains) -> lags.put(kind.toString(), secondsOf(trains, period)));
        return lags;
    }

    private Distribution secondsOf(List<String> replicas, Period period) {
        return Distribution.of(
                replicas.stream().flatMap(replica -> glances(replica, period)).flatMapToDouble(WriteLag::ages));
    }

    private Stream<Glanced> glances(String replica, Period period) {
        return history.of(replica, Glanced.class).stream().filter(glance -> period.contains(glance.at()));
    }

    private static DoubleStream ages(Glanced glance) {
        return glance.beacons().stream().mapToDouble(sentAt -> (glance.until() - sentAt) / 1e3);
    }
}
