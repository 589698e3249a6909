package tideline.simulator.scripted.link;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.simulator.scripted.Yard;
import tideline.simulator.world.Machine;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.model.Role;
import tideline.sync.wire.Message;

/** Writes that have outstayed the retention on one disk must stay in its log, though a peer says that it holds their tags. */
class ForgedConfirmationTest extends Yard {
    @RepeatedTest(1)
    void aDepotKeepsThem() {
        Machine depot = fleet.addDepot("depot-1");
        fleet.converge();
        ClockMap claimed = saveAndClaim(depot);

        keepSaying(new Thief(depot, Role.TRAIN, 1), new Message.MapAnnouncement(claimed, false, false, false));

        assertEquals(20, depot.status().unsentWrites());
        assertEquals(ClockMap.EMPTY, depot.replica().maps().oldest());
    }

    /** Its log goes by what depots are said to hold, and not by confirmations. */
    @RepeatedTest(1)
    void soDoesATrainWithNeighbours() {
        fleet.addDepot("depot-1");
        Machine train = addYard(2, "depot-1").getFirst();
        fleet.network().isolate(train);
        fleet.runFor(ofSeconds(12));
        ClockMap claimed = saveAndClaim(train);

        var thief = new Thief(train, Role.TRAIN, 1);
        thief.say(new Message.MapAnnouncement(claimed, false, false, false));
        keepSaying(thief, new Message.HeldByDepots(claimed));
        thief.hangUp();
        fleet.runFor(ofSeconds(5));

        assertEquals(ClockMap.EMPTY, train.replica().maps().oldest());
    }

    @RepeatedTest(1)
    void aForkThatANeighbourMakesUpDoesNotCostATrainItsStore() {
        fleet.addDepot("depot-1");
        Machine train = addYard(2, "depot-1").getFirst();
        fleet.network().isolate(train);
        fleet.runFor(ofSeconds(12));
        ClockMap claimed = saveAndClaim(train);
        var thief = new Thief(train, Role.TRAIN, 1);
        for (Message lie : List.of(
                new Message.MapAnnouncement(claimed, false, false, false),
                new Message.WritesCompared(0, 0, List.of()),
                new Message.WritesCompared(0, 20, List.of()))) {
            thief.say(lie);
            fleet.runFor(ofSeconds(1));
        }
        thief.hangUp();
        assertTrue(wasReported(ReplicaEvent.ForkFound.class));

        fleet.endFaults();
        fleet.runFor(BEYOND_RETENTION);

        finish();
        assertFalse(wasReported(ReplicaEvent.StoreGivenUp.class));
    }

    private ClockMap saveAndClaim(Machine writer) {
        save(writer, 20);
        fleet.runFor(BEYOND_RETENTION);
        return ClockMap.of(List.of(new Tag(writer.replica().maps().newest().clock(0), 400)));
    }

    private void keepSaying(Thief thief, Message message) {
        for (int second = 0; second < 10; second++) {
            thief.say(message);
            fleet.runFor(ofSeconds(1));
        }
    }
}
