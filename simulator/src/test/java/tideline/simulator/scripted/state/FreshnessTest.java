package tideline.simulator.scripted.state;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.sync.model.ReplicaState.CATCHING_UP;
import static tideline.sync.model.ReplicaState.CURRENT;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.junit.jupiter.api.RepeatedTest;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.simulator.model.WriteSet;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.sync.wire.Message;
import tideline.sync.wire.StateMessage;

/** What a replica says about writes that are late on links which stay up. */
class FreshnessTest extends StateScript {
    @RepeatedTest(SEEDS)
    void aDepotIsCurrentOnlyAsOfTheDepotThatItIsFurthestBehind() {
        List<Machine> depots = addChain(3);
        Machine middle = depots.get(1);
        fleet.converge();
        middle.leaveRoomFor(0);
        saveBacklog(depots.getFirst());
        long announcedMillis = middle.wallMillis() + Message.Heartbeat.INTERVAL_MILLIS;

        fleet.runFor(ofSeconds(10));

        assertFalse(middle.shown().containsAll(fleet.clients().saved()));
        assertTrue(middle.status().currentAsOfMillis() <= announcedMillis);
        finish();
    }

    @RepeatedTest(SEEDS)
    void aMapThatWasLongOnItsWayCountsFromWhenItLeft() {
        List<Machine> depots = addDepots(2);
        Machine writer = depots.getFirst();
        Machine reader = depots.getLast();
        fleet.converge();
        fleet.network().setRoute(writer, reader, new NetworkRoute(1_800, 1_000, 64 * 1024));
        keepWriting(writer);
        NavigableMap<Long, WriteSet> announcedBy = new TreeMap<>();
        announcedBy.put(Long.MIN_VALUE, WriteSet.EMPTY);

        for (int step = 0; step < 400; step++) {
            fleet.runFor(ofMillis(50));
            announcedBy.put(
                    reader.wallMillis() + Message.Heartbeat.INTERVAL_MILLIS + 100,
                    fleet.clients().saved());
            WriteSet claimed =
                    announcedBy.floorEntry(reader.status().currentAsOfMillis()).getValue();
            assertTrue(reader.shown().containsAll(claimed), fleet::toString);
        }

        assertTrue(reader.wallMillis() - reader.status().currentAsOfMillis() < 10_000, fleet::toString);
    }

    @RepeatedTest(SEEDS)
    void anIdleLinkOnStandbyDoesNotHoldThatTimeBack() {
        List<Machine> depots = addDepots(3);
        fleet.converge();

        fleet.runFor(ofSeconds(30));

        depots.forEach(depot -> assertTrue(depot.wallMillis() - depot.status().currentAsOfMillis() < 2_000));
    }

    @RepeatedTest(SEEDS)
    void aDepotTellsHowItsBacklogHasGrownBeforeItsPeerCanMeetTheEarlierOne() {
        List<Machine> depots = addChain(3);
        Machine writer = depots.getFirst();
        fleet.converge();
        var holder = new FalseDepot(depots.get(1));
        save(writer, Op.PUT, Merge.KEEP, "first", Field.of("grade", "1"));
        runUntilCaughtUp(depots.getLast());
        long clock = writer.process().log().extent().newest().clock(0);
        holder.say(new StateMessage.Standing(1, false, List.of(), List.of(), false, ""));
        for (int tick = 2; tick <= 3; tick++) {
            holder.say(new Message.MapAnnouncement(ClockMap.of(List.of(new Tag(clock, tick))), false, true, false));
            fleet.runFor(ofMillis(50));
        }

        save(writer, Op.PUT, Merge.KEEP, "second", Field.of("grade", "2"));

        stay(CATCHING_UP, ofSeconds(2), depots.getLast());
    }

    @RepeatedTest(SEEDS)
    void aTrainIsNotCurrentWhileItsDepotIsOverdueWithWritesThatNoMapHasNamed() {
        Machine depot = addDepots(2).getFirst();
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        var peer = new FalseDepot(depot);
        var status = new Message.PeerStatus(CURRENT, false, true, List.of(), 0, 0);
        for (int second = 0; second < 7; second++) {
            peer.say(new Message.Heartbeat(fleet.nowMillis(), Long.MAX_VALUE, depot.wallMillis(), 100, 0, status));
            fleet.runFor(ofSeconds(1));
        }

        assertEquals(CATCHING_UP, depot.state());
        assertEquals(CATCHING_UP, train.state());
    }
}
