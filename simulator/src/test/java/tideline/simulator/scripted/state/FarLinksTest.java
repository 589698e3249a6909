package tideline.simulator.scripted.state;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.sync.model.ReplicaState.CATCHING_UP;
import static tideline.sync.model.ReplicaState.CURRENT;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.world.Machine;
import tideline.sync.host.Lane;
import tideline.sync.metadata.MetadataFile;
import tideline.sync.model.ProtocolVersions;
import tideline.sync.model.Wait;
import tideline.sync.wire.Message;
import tideline.sync.wire.StateMessage.Listings;
import tideline.sync.wire.StateMessage.ShareMoved;
import tideline.sync.wire.StateMessage.Standing;
import tideline.sync.wire.StateMessage.Unmet;
import tideline.sync.wire.Target;

class FarLinksTest extends LargeFleetScript {
    @RepeatedTest(SEEDS)
    void aShareNamesOnlyTheDepotsOwnTrainsAndClients() {
        Machine train = fleet.addTrain("train-1", "depot-4");
        become(CURRENT, train);
        List<Message> heard = listen(depot(4), depot(7));

        keepWriting(train, depot(4), depot(2), depot(5));
        fleet.runFor(ofSeconds(10));

        List<ShareMoved> shares = among(heard, ShareMoved.class);
        assertTrue(shares.size() >= 6, shares::toString);
        assertEquals(
                2, shares.stream().mapToInt(each -> each.heads().size()).max().orElseThrow());
        finish();
    }

    @RepeatedTest(SEEDS)
    void aFarLinkHearsNothingOfSilencesOrOfChangesToTheRoster() {
        List<Message> heard = listen(depot(4), depot(7));
        keepWriting(depot(5));

        keepInTunnel(ofSeconds(6), depot(5));
        Machine train = fleet.addTrain("train-1", "depot-4");
        become(CURRENT, train);
        fleet.runFor(ofSeconds(5));

        assertEquals(List.of(), among(heard, Standing.class));
        assertEquals(List.of(), among(heard, Listings.class));
        assertEquals(List.of(), among(heard, Unmet.class));
        assertTrue(MetadataFile.load(depot(7).disk()).state().roster().stream()
                .anyMatch(each -> each.name().equals("train-1")));
        finish();
    }

    @RepeatedTest(SEEDS)
    void aDepotThatIsBehindSavesOnlyTheSharesOfFarDepots() {
        keepWriting(depots.toArray(Machine[]::new));
        fleet.runFor(ofSeconds(3));

        depot(7).slowDown(Lane.APPLY, 30_000, 30_001);
        fleet.runFor(ofSeconds(15));

        List<Target> targets = savedTargets(depot(7));
        assertEquals(6, targets.size());
        // Its parent's, and at most one of a far link.
        assertTrue(targets.stream().filter(each -> each.writes().size() > 1).count() <= 2, targets::toString);
        finish();
    }

    /** Among many targets, growth by late writes is saved only twice a second. */
    @RepeatedTest(SEEDS)
    void aWriteThatIsOverdueByThePromiseIsSavedAmongManyTargets() {
        keepWriting(depotsBut(depot(7), depot(4)).toArray(Machine[]::new));
        depot(7).slowDown(Lane.APPLY, 30_000, 30_001);
        fleet.runFor(ofSeconds(8));
        assertEquals(5, savedTargets(depot(7)).size());
        List<Message> heard = listen(depot(4), depot(7));

        save(depot(4), 1);
        fleet.runUntil(() -> !among(heard, ShareMoved.class).isEmpty());
        fleet.runFor(ofMillis(6_200));

        assertTrue(
                savedTargets(depot(7)).stream().anyMatch(each -> each.holder().equals("depot-4")));
        finish();
    }

    @RepeatedTest(SEEDS)
    void aShareThatFellDueOutlivesItsLinkAndACrash() {
        Machine late = depot(7);
        late.leaveRoomFor(0);
        depotsBut(depot(4), late).forEach(other -> fleet.network().block(depot(4), other));
        save(depot(4), 1);
        become(CATCHING_UP, late);
        fleet.runFor(ofSeconds(2));

        fleet.network().isolate(depot(4));
        late.cutPower();
        late.freeDisk();
        late.start();
        fleet.runFor(ofSeconds(15));

        assertFalse(late.shown().containsAll(fleet.clients().saved()));
        stay(CATCHING_UP, ofSeconds(15), late);
        assertTrue(late.status().waitingFor().contains(Wait.forBacklog("depot-4")), fleet::toString);
        finish();
    }

    @RepeatedTest(SEEDS)
    void aFarLinkPassesOnNoTargetToAPeerThatIsBehindAnyway() {
        fleet.network().separate(depot(5), depot(7));
        keepWriting(depot(5), depot(6));
        depot(7).slowDown(Lane.APPLY, 30_000, 30_001);
        fleet.runFor(ofSeconds(12));
        List<Message> heard = listen(depot(4), depot(7));

        depot(4).slowDown(Lane.APPLY, 30_000, 30_001);
        fleet.runFor(ofSeconds(10));

        assertTrue(
                savedTargets(depot(4)).stream().anyMatch(each -> each.holder().equals("depot-5")));
        assertEquals(List.of(), among(heard, Unmet.class));
    }

    @RepeatedTest(SEEDS)
    void theLinksOfADepotOfThePreviousReleaseStayNear() {
        depot(7).restartSpeaking(ProtocolVersions.OLDEST);
        fleet.converge();
        fleet.runFor(ofSeconds(2));
        List<Message> heard = listen(depot(4), depot(7));
        keepWriting(depot(4), depot(7));

        stay(CURRENT, ofSeconds(10), depot(4), depot(7));
        become(CURRENT, fleet.addTrain("train-1", "depot-4"));
        fleet.runFor(ofSeconds(1));

        assertEquals(List.of(), among(heard, ShareMoved.class));
        assertFalse(among(heard, Listings.class).isEmpty());
        finish();
    }

    /** No write is made, so nothing grafts one tree onto the other. */
    @RepeatedTest(SEEDS)
    void theRosterCrossesBetweenTheTreesOfTwoCopiesOfTheRoot() {
        Machine copy = fleet.addClone(depot(1));
        fleet.network().separate(depot(1), depot(2));
        depotsBut(depot(2)).forEach(other -> fleet.network().separate(copy, other));
        fleet.runFor(ofSeconds(50));

        fleet.addTrain("train-1", "depot-4");
        fleet.runFor(ofSeconds(10));

        assertTrue(MetadataFile.load(depot(7).disk()).state().roster().stream()
                .anyMatch(each -> each.name().equals("train-1")));
    }

    private static List<Target> savedTargets(Machine machine) {
        return MetadataFile.load(machine.disk()).state().backlogs();
    }

    private List<Message> listen(Machine sender, Machine receiver) {
        List<Message> heard = new ArrayList<>();
        fleet.network().eavesdrop((from, to, message) -> {
            if (from == sender && to == receiver) {
                heard.add(message);
            }
        });
        return heard;
    }

    private static <M> List<M> among(List<Message> messages, Class<M> kind) {
        return messages.stream().filter(kind::isInstance).map(kind::cast).toList();
    }
}
