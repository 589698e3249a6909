package tideline.simulator.scripted.link;

import static java.time.Duration.ofMillis;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.sync.model.ProtocolVersions;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.SyncTuning;
import tideline.sync.model.WriteOutcome;
import tideline.sync.wire.CreditMessage.ClientWaits;

/** Clients that write with {@code wait_for=peer}, each as soon as its last write is on a peer. The times are simulated. */
class WaitingClientsTest extends Script {
    private final List<Long> waitedMillis = new ArrayList<>();
    private boolean areWriting;
    private long hurries;

    @RepeatedTest(SEEDS)
    void aLoneClientWaitsForNeitherTheStreamsRestNorTheDepotsGathering() {
        writeOnAndOn(addTrains(1).getFirst());
        fleet.runUntil(() -> waitedMillis.size() >= 50);

        long median = waitedMillis.stream().sorted().toList().get(25);
        assertTrue(median <= 8, waitedMillis::toString);
        stop();
    }

    @RepeatedTest(1)
    void aCrowdOfThemMakesTheDepotCommitNoMoreOftenThanItsTimerAllows() {
        List<Machine> trains = addTrains(26);
        trains.forEach(this::writeOnAndOn);
        fleet.runFor(ofMillis(100));

        Machine depot = fleet.at("depot-1");
        Set<Object> logged = new HashSet<>();
        long endMillis = fleet.nowMillis() + 250;
        int before = waitedMillis.size();
        fleet.runUntil(() -> {
            logged.add(depot.held().size());
            return fleet.nowMillis() >= endMillis;
        });

        assertTrue(logged.size() <= 250 / 25 + 2, logged.size() + " commits");
        assertTrue(waitedMillis.size() - before > 3 * trains.size());
        stop();
    }

    @RepeatedTest(SEEDS)
    void aDepotOfThePreviousReleaseIsNotAskedToHurry() {
        Machine train = addTrains(1).getFirst();
        fleet.at("depot-1").restartSpeaking(ProtocolVersions.OLDEST);
        writeOnAndOn(train);
        fleet.runUntil(() -> waitedMillis.size() >= 20);

        assertEquals(0, hurries);
        stop();
    }

    private List<Machine> addTrains(int count) {
        // No stream counts as a backlog, and every commit earns the whole rest.
        fleet.tune(new SyncTuning(100_000, 10_000, 10_000, 0, 8, 2, 45_000, 0));
        addDepots(1);
        List<Machine> trains = IntStream.rangeClosed(1, count)
                .mapToObj(i -> fleet.addTrain("train-" + i, "depot-1"))
                .toList();
        fleet.machines().forEach(Machine::workWithoutDelay);
        fleet.runUntil(() -> trains.stream().allMatch(train -> train.isUp() && train.state() == ReplicaState.CURRENT));
        fleet.network().eavesdrop((_, _, message) -> hurries += message instanceof ClientWaits ? 1 : 0);
        areWriting = true;
        return trains;
    }

    private void writeOnAndOn(Machine train) {
        var edit = new Edit(
                Op.PUT, Merge.LATEST, new Key("notes", train.toString()), List.of(Field.of("n", "1")), List.of());
        fleet.clients().write(train, List.of(edit), outcome -> {
            long savedMillis = fleet.nowMillis();
            train.replica().whenOnPeer(((WriteOutcome.Saved) outcome).tags().getLast(), () -> {
                waitedMillis.add(fleet.nowMillis() - savedMillis);
                if (areWriting) {
                    fleet.timeline().after(0, () -> writeOnAndOn(train));
                }
            });
        });
    }

    private void stop() {
        areWriting = false;
        finish();
    }
}
