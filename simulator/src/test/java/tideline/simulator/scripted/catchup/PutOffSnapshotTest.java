package tideline.simulator.scripted.catchup;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.log.LogLimits;
import tideline.simulator.model.WriteSet;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;

/** A depot that turns a snapshot down for another peer's sake asks that peer, and does not wait for ever. */
class PutOffSnapshotTest extends Script {
    private List<Machine> depots;
    private Machine wholeLog;
    private Machine returning;

    @RepeatedTest(SEEDS)
    void theOnlyDepotWhoseLogCoversTheGapIsAskedThoughItIsDistant() {
        addLargeFleet(7);
        depots.forEach(other -> fleet.network().setRoute(wholeLog, other, new NetworkRoute(300, 10_000, 65_536)));
        stayAway(returning);

        catchUpWithin(20_000, returning);
        assertEquals(0, snapshotsInstalled());
    }

    @RepeatedTest(SEEDS)
    void andWithoutWaitingForATurn() {
        addLargeFleet(12);
        stayAway(returning);

        catchUpWithin(8_000, returning);
        assertEquals(0, snapshotsInstalled());
    }

    @RepeatedTest(SEEDS)
    void theWaitForWritesThatMayBeOnTheirWayGoesOnFromLinkToLink() {
        depots = addDepots(4);
        fleet.converge();
        save(depots.getFirst(), 1);
        fleet.converge();
        List<Machine> behind = depots.subList(2, 4);
        stayAway(behind.toArray(Machine[]::new));
        for (Machine ahead : depots.subList(0, 2)) {
            behind.forEach(each -> fleet.network().flap(ahead, each, ofSeconds(4), ofSeconds(2)));
        }

        catchUpWithin(60_000, behind.getFirst());
    }

    @RepeatedTest(SEEDS)
    void asDoesTheWaitForOtherDepotsToDial() {
        depots = addDepots(4);
        fleet.converge();
        depots.get(2).kill();
        stayAway(depots.getLast());
        fleet.network().separate(depots.get(1), depots.getLast());
        fleet.network().flap(depots.getFirst(), depots.getLast(), ofMillis(1_800), ofSeconds(1));

        catchUpWithin(60_000, depots.getLast());
    }

    private void addLargeFleet(int count) {
        fleet.tune(TUNING.withLargeFleetFrom(7));
        depots = addDepots(count);
        returning = depots.get(5);
        fleet.limitLogs(new LogLimits(100 * RETENTION.toMillis(), 1 << 30, 2_000));
        wholeLog = fleet.addDepot(
                "depot-99", depots.stream().map(Machine::toString).toArray(String[]::new));
        fleet.converge();
    }

    private void stayAway(Machine... absent) {
        List<Machine> away = List.of(absent);
        List<Runnable> meetings = away.stream()
                .flatMap(one -> fleet.machines().stream()
                        .filter(other -> !away.contains(other))
                        .map(other -> fleet.network().separate(one, other)))
                .toList();
        fleet.runFor(ofSeconds(12));
        save(depots.getFirst(), 20);
        fleet.runFor(BEYOND_RETENTION);
        meetings.forEach(Runnable::run);
    }

    private void catchUpWithin(long millis, Machine depot) {
        WriteSet saved = fleet.clients().saved();
        assertTrue(fleet.timeline().runUntil(() -> depot.shown().containsAll(saved), millis), fleet::toString);
    }
}
