package tideline.simulator.scripted.topology;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import tideline.log.LogLimits;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.simulator.scripted.Yard;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.sync.host.Lane;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.wire.Message;
import tideline.sync.wire.Message.TreePlace;

/** A train that has too much to do is given no more, and delays nobody but itself. */
class BusyYardTest extends Yard {
    private Machine depot;

    @RepeatedTest(SEEDS)
    void aCrowdOpensNoMoreStreamsFromOneParentThanItHasRoomFor() {
        addDepot();
        List<Machine> crowd = new ArrayList<>(addYard(13, "depot-1"));
        Machine first = crowd.removeFirst();
        fleet.cutOffFromDepots(crowd);
        crowd.forEach(train -> fleet.network().setRoute(first, train, new NetworkRoute(50, 50, 4_096)));
        fleet.runFor(ofSeconds(15));
        first.loop().pause();
        fleet.runFor(ofSeconds(5));
        Set<Machine> asking = new HashSet<>();
        fleet.network().eavesdrop((from, to, message) -> {
            if (to == first && from != depot && message instanceof Message.Request) {
                asking.add(from);
            }
        });
        first.loop().resume();
        save(depot, 1);
        crowd.forEach(this::runUntilCaughtUp);

        // Its last word before the pause still names the children that it had then.
        assertTrue(asking.size() <= 2 * TreePlace.FAN_OUT, asking::toString);
        finish();
    }

    @RepeatedTest(SEEDS)
    void aChildThatHasNowhereElseToGoIsServedAllTheSame() {
        addDepot();
        fleet.neighbours(List.of("train-1"));
        List<Machine> spokes = IntStream.rangeClosed(2, 6)
                .mapToObj(number -> fleet.addTrain("train-" + number, "depot-1"))
                .toList();
        fleet.neighbours(List.of("train-2"));
        fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        fleet.cutOffFromDepots(spokes);
        fleet.runFor(ofSeconds(15));
        save(depot, 1);
        fleet.runFor(ofSeconds(1));

        assertTrue(spokes.stream().allMatch(train -> train.shown().size() == 1), fleet::toString);
        finish();
    }

    @RepeatedTest(SEEDS)
    void childrenStayWithAFetcherThatIsSlowOnlyToTakeAnUpload() {
        addDepot();
        List<Machine> trains = addYard(13, "depot-1");
        Machine fetcher = fetchersAmong(trains).getFirst();
        List<Machine> children = childrenOf(fetcher, trains);
        Machine uploader = children.getFirst();
        keepWriting(depot);
        List<String> leavers = new ArrayList<>();
        fleet.listen((train, event) -> {
            if (children.contains(train) && event instanceof ReplicaEvent.Following) {
                leavers.add(train + ": " + event);
            }
        });
        fleet.cutOffFromDepots(List.of(uploader));
        fetcher.slowDown(Lane.BULK, 3_600_000);
        Runnable unblock = fleet.network().block(uploader, fetcher);
        for (int batch = 0; batch < 20; batch++) {
            save(uploader, 15);
        }
        unblock.run();
        fleet.runFor(ofSeconds(4));

        assertEquals(List.of(), leavers);
        assertTrue(uploader.status().unsentWrites() > 0);
        fetcher.kill();
        finish();
    }

    @RepeatedTest(SEEDS)
    void aSlowTrainDoesNotHoldBackThoseBelowIt() {
        addDepot();
        List<Machine> trains = new ArrayList<>(addYard(13, "depot-1"));
        Machine fetcher = fetchersAmong(trains).getFirst();
        Machine slow = childrenOf(fetcher, trains).stream()
                .filter(child -> !childrenOf(child, trains).isEmpty())
                .findFirst()
                .orElseThrow();
        trains.remove(slow);
        slow.slowDown(Lane.COMMIT, 1_000, 2_000);
        for (int batch = 0; batch < 400; batch++) {
            save(depot, 5);
        }
        fleet.runFor(ofSeconds(12));

        assertTrue(slow.held().size() < 1_500, fleet::toString);
        assertTrue(trains.stream().allMatch(train -> train.held().size() == 2_000), fleet::toString);
        finish();
    }

    @RepeatedTest(SEEDS)
    void followersWaitForALargeWriteThatTakesTheirFetcherSeconds() {
        addDepot();
        List<Machine> trains = addYard(4, "depot-1");
        trains.forEach(train -> fleet.network().setRoute(depot, train, NetworkRoute.slow(2)));
        byte[] noise = new byte[20_000];
        fleet.random().nextBytes(noise);
        save(
                depot,
                Op.PUT,
                Merge.LATEST,
                "photo",
                Field.of("jpeg", '"' + HexFormat.of().formatHex(noise) + '"'));
        trains.forEach(this::runUntilCaughtUp);

        assertEquals(1, depot.status().sent().writes());
        finish();
    }

    private void addDepot() {
        fleet.limitLogs(new LogLimits(3_600_000, 1 << 30, 2_000));
        depot = fleet.addDepot("depot-1");
    }

    private static List<Machine> childrenOf(Machine parent, List<Machine> trains) {
        return trains.stream()
                .filter(train -> sourceOf(train).equals(parent.toString()))
                .toList();
    }
}
