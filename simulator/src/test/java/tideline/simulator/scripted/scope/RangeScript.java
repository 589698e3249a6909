package tideline.simulator.scripted.scope;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import tideline.record.Merged;
import tideline.record.range.RangeSet;
import tideline.simulator.model.StoreContents;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.sync.model.ReplicaState;
import tideline.sync.wire.Message;

/** Two depots that write, and a train with a scope. */
abstract class RangeScript extends Script {
    static final RangeSet NARROW = RangeSet.parse(List.of("defects/D1"));
    static final RangeSet WIDE = RangeSet.parse(List.of("defects/D1..D3", "notes"));

    Machine depot;
    Machine otherDepot;
    Machine train;

    void startDepots() {
        List<Machine> depots = addDepots(2);
        depot = depots.getFirst();
        otherDepot = depots.getLast();
        fleet.runUntil(() -> depot.isUp() && depot.state() == ReplicaState.CURRENT);
        save(depot, 150);
    }

    void startWith(RangeSet scope) {
        startDepots();
        addTrain(scope);
    }

    void addTrain(RangeSet scope) {
        train = fleet.addScopedTrain("train-1", scope, "depot-1", "depot-2");
        runUntilCurrentWith(scope);
    }

    void changeScope(RangeSet wanted) {
        List<Optional<String>> answers = new ArrayList<>();
        train.loop().run(() -> train.replica().changeScope(wanted, answers::add));
        fleet.runUntil(() -> !answers.isEmpty());
        assertEquals(List.of(Optional.empty()), answers);
    }

    RangeSet held() {
        return train.replica().scope().held();
    }

    void runUntilCurrentWith(RangeSet scope) {
        fleet.runUntil(() -> train.isUp() && train.state() == ReplicaState.CURRENT && held().equals(scope));
    }

    void runUntilMidSnapshot() {
        runUntilReceived(train, 4, Message.KeyReached.class::isInstance);
    }

    /** Beside all that {@link #finish} demands, the store has no row from outside the scope. */
    void finishWith(RangeSet scope) {
        finish();
        runUntilCurrentWith(scope);
        fleet.runFor(ofSeconds(1));
        assertEquals(
                recordsOf(depot).stream()
                        .filter(record -> scope.contains(record.key()))
                        .toList(),
                recordsOf(train));
    }

    static List<Merged> recordsOf(Machine machine) {
        return StoreContents.visible(machine.process().store().shown().records());
    }
}
