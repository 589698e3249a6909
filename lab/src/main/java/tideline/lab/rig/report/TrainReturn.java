package tideline.lab.rig.report;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tideline.lab.rig.check.FaultPeriods;
import tideline.lab.rig.check.FaultPeriods.Period;
import tideline.lab.rig.history.Entry.Did;
import tideline.lab.rig.history.Entry.Glanced;
import tideline.lab.rig.history.Entry.Received;
import tideline.lab.rig.history.Entry.Sampled;
import tideline.lab.rig.history.History;
import tideline.lab.rig.scenario.Action;
import tideline.lab.rig.scenario.Step;
import tideline.testkit.link.LinkShape;

/**
 * A train's way back from being cut off from all its depots, or from being wiped.
 *
 * @param currentAt when a client was first told that it was current, or the end of its record if none ever was
 * @param safeAt the first sample by which a peer had all the writes that it came back with
 * @param bytes both ways, as its link proxies counted
 * @param received by its own counters, which take in the writes made while it caught up
 * @param floorSeconds the least time that its link's cap allowed for the bytes that it exchanged
 * @param uploadFloorSeconds the same for the bytes that it had sent by {@code safeAt}
 */
record TrainReturn(
        String train,
        Period away,
        Way way,
        long currentAt,
        boolean arrived,
        long safeAt,
        long bytes,
        Received received,
        double floorSeconds,
        double uploadFloorSeconds,
        double cpuSeconds) {

    enum Way {
        BY_DELTA,
        BY_DELTA_FROM_SEVERAL_DEPOTS,
        COMPACTED,
        BY_SNAPSHOT,
        FROM_AN_EMPTY_DISK;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    private static final long GREETING_BYTES = 256 << 10;

    /** After a shorter cut a train may rightly never have stopped saying that it is current. */
    private static final long SHORTEST_ABSENCE_MILLIS = 11_000;

    static List<TrainReturn> allIn(History history) {
        return history.scenario().layout().replicas().stream()
                .skip(history.scenario().layout().depots())
                .flatMap(train -> Stream.concat(
                        absences(history, train).flatMap(away -> measure(history, train, away, false).stream()),
                        wipes(history, train).flatMap(wipe -> measure(history, train, wipe, true).stream())))
                .toList();
    }

    boolean wasCutOff() {
        return way != Way.FROM_AN_EMPTY_DISK;
    }

    double awaySeconds() {
        return (away.to() - away.from()) / 1e3;
    }

    double seconds() {
        return (currentAt - away.to()) / 1e3;
    }

    private static Stream<Period> absences(History history, String train) {
        FaultPeriods faults = new FaultPeriods(history);
        List<List<Period>> cuts = history.scenario().layout().peersOf(train).stream()
                .map(depot -> faults.cuts(train, depot))
                .toList();
        return cuts.getFirst().stream()
                .filter(away -> away.to() != FaultPeriods.NEVER && away.to() - away.from() >= SHORTEST_ABSENCE_MILLIS)
                .filter(away ->
                        cuts.stream().allMatch(link -> link.stream().anyMatch(cut -> cut.contains(away.middle()))));
    }

    private static Stream<Period> wipes(History history, String train) {
        List<Did> done = history.of(train, Did.class);
        return IntStream.range(1, done.size())
                .filter(i -> done.get(i - 1).action() == Action.WIPE)
                .mapToObj(i -> new Period(done.get(i - 1).at(), done.get(i).at()));
    }

    private static Optional<TrainReturn> measure(History history, String train, Period away, boolean wiped) {
        List<Sampled> samples = history.of(train, Sampled.class);
        return History.lastBy(samples, Sampled::at, away.to()).map(before -> {
            Optional<Long> arrival = history.of(train, Glanced.class).stream()
                    .filter(glance -> glance.at() >= away.to() && glance.isCurrent())
                    .map(Glanced::until)
                    .findFirst();
            long currentAt = arrival.orElse(samples.getLast().at());
            Sampled after = samples.stream()
                    .filter(sample -> sample.at() >= currentAt)
                    .findFirst()
                    .orElse(samples.getLast());
            long bytesIn = after.bytesIn() - before.bytesIn();
            long bytesOut = after.bytesOut() - before.bytesOut();
            Optional<Step> link = history.scenario().shapeOf(train, away.to());
            Sampled safe = firstSafe(samples, before);
            return new TrainReturn(
                    train,
                    away,
                    wiped ? Way.FROM_AN_EMPTY_DISK : wayBetween(before, after),
                    currentAt,
                    arrival.isPresent(),
                    safe.at(),
                    bytesIn + bytesOut,
                    after.received().minus(before.received()),
                    Math.max(
                            secondsToCarry(bytesIn, link.map(Step::inward)),
                            secondsToCarry(bytesOut, link.map(Step::outward))),
                    secondsToCarry(safe.bytesOut() - before.bytesOut(), link.map(Step::outward)),
                    (after.cpuMillis() - before.cpuMillis()) / 1e3);
        });
    }

    private static Sampled firstSafe(List<Sampled> samples, Sampled before) {
        return samples.stream()
                .filter(sample -> sample.at() > before.at())
                .filter(sample -> sample.served().writes() - sample.served().unsentWrites()
                        >= before.served().writes())
                .findFirst()
                .orElse(samples.getLast());
    }

    static Way wayBetween(Sampled before, Sampled after) {
        if (after.received().snapshots() > before.received().snapshots()) {
            return Way.BY_SNAPSHOT;
        }
        if (after.received().compacted() > before.received().compacted()) {
            return Way.COMPACTED;
        }
        long depotsUsed = after.bytesFrom().entrySet().stream()
                .filter(from -> from.getValue() - before.bytesFrom().getOrDefault(from.getKey(), 0L) > GREETING_BYTES)
                .count();
        return depotsUsed > 1 ? Way.BY_DELTA_FROM_SEVERAL_DEPOTS : Way.BY_DELTA;
    }

    private static double secondsToCarry(long bytes, Optional<LinkShape> link) {
        return link.map(LinkShape::megabitsPerSecond)
                .filter(megabits -> megabits > 0)
                .map(megabits -> bytes * 8e-6 / megabits)
                .orElse(0.0);
    }
}
