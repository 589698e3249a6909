// The cases of verdicts.md that failed. To run them, copy this file into the simulator's tests, beside RollCallTest.
package tideline.simulator.scripted.state;
import static java.time.Duration.*;
import static org.junit.jupiter.api.Assertions.*;
import static tideline.sync.model.ReplicaState.*;
import java.util.*;
import org.junit.jupiter.api.*;
import tideline.record.*;
import tideline.simulator.world.*;
import tideline.sync.model.*;
import tideline.sync.wire.*;
class FailingCases extends StateScript {
    static final Field NEW = Field.of("limit", "80");
    @RepeatedTest(SEEDS) void stampControl() { stamp(false); }
    @RepeatedTest(SEEDS) void stampDamaged() { stamp(true); }
    void stamp(boolean damaged) {
        Machine depot = addDepotWithWitness();
        Machine train = fleet.addTrain("train-1", "depot-1");
        Machine fast = fleet.addTrain("fast", "depot-1");
        fleet.converge();
        Runnable back = fleet.network().isolate(fast);
        fast.kill(); fast.jumpWallClock(ofHours(10).toMillis()); fast.start();
        save(fast, Op.PUT, Merge.LATEST, "elsewhere", NEW);
        back.run();
        keepWriting(depot); fleet.runFor(BEYOND_RETENTION); finish();
        fleet.network().isolate(train);
        if (damaged) { train.loseStore(); train.start(); }
        save(train, Op.PUT, Merge.LATEST, "signal", Field.of("aspect", "1"));
        fleet.runFor(ofMinutes(5));
        save(depot, Op.PUT, Merge.LATEST, "signal", Field.of("aspect", "2"));
        finish();
        assertEquals(List.of(Field.of("aspect", "2")), read(depot, "signal").body());
    }
    Machine depot, train; Runnable leave;
    void blind() {
        depot = addDepotWithWitness();
        train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        save(depot, Op.PUT, Merge.KEEP, "deleted", NEW);
        save(depot, Op.PUT, Merge.KEEP, "other", NEW);
        keepWriting(depot); fleet.runFor(BEYOND_RETENTION); finish();
        leave = fleet.network().isolate(train);
        train.loseStore(); train.start();
        save(train, Op.DELETE, Merge.KEEP, "deleted");
    }
    @RepeatedTest(SEEDS) void acceptLossInTunnelThenValueReturns() {
        blind();
        fleet.runFor(ofSeconds(10));
        train.acceptLoss();
        fleet.runUntil(() -> train.state() != RESTORING);
        finish();
        assertNull(read(depot, "deleted"));
    }
    @RepeatedTest(SEEDS) void revokedHalfSnapshot() {
        Machine depot = fleet.addDepot("depot-2");
        Machine train = fleet.addTrain("train-1", "depot-2");
        keepWriting(depot); fleet.runFor(BEYOND_RETENTION); keepWriting();
        wipe(depot);
        fleet.network().setRoute(depot, train, NetworkRoute.slow(1));
        runUntilReceived(depot, 3, Message.Chunk.class::isInstance);
        fleet.network().isolate(train);
        fleet.runFor(ofSeconds(15));
        assertTrue(depot.disk().list().contains("incoming-snapshot"));
        fleet.revokeWithNewDigest(train.certificate());
        fleet.runFor(ofSeconds(5));
        assertFalse(depot.disk().list().contains("incoming-snapshot"));
    }
    Runnable coach() {
        depot = addDepotWithWitness();
        fleet.neighbours(List.of("witness"));
        fleet.addTrain("engine", "depot-1");
        fleet.neighbours(List.of("engine"));
        Machine coach = fleet.addTrain("coach", "depot-1");
        fleet.converge();
        ReplicaSettings was = coach.settings();
        coach.restartWith(new ReplicaSettings(was.name(), was.role(), was.address(), List.of(), was.fleet()).withNeighbours(was.neighbours()).withTuning(was.tuning()).withLinkVersion(was.linkVersion()));
        Runnable couple = fleet.network().isolate(coach);
        long offset = coach.process().log().extent().sizeBytes();
        save(coach, Op.PUT, Merge.KEEP, "crack", Field.of("v", "1"));
        coach.process().store().flush();
        coach.damageLog(log -> log.open("000000000001.log").write(offset, new byte[16]));
        coach.start();
        return couple;
    }
    @RepeatedTest(SEEDS) void coachOnlyInStore() {
        fleet.loseOutboxesWithLogs();
        coach().run();
        fleet.runFor(ofSeconds(120));
        save(fleet.at("coach"), Op.PUT, Merge.KEEP, "later", NEW);
        fleet.runFor(ofSeconds(120));
        System.out.println(fleet + "\n later at depot: " + read(depot, "later") + " salvageWaiting " + fleet.at("coach").status().salvageWaiting());
        assertNotNull(read(depot, "later"));
    }
    @RepeatedTest(SEEDS) void oldChildNamesUnsent() {
        fleet.loseOutboxesWithLogs(); fleet.speak(6);
        Runnable couple = coach();
        Machine engine = fleet.at("engine");
        engine.restartSpeaking(7);
        fleet.runFor(ofSeconds(10));
        couple.run();
        fleet.runFor(ofSeconds(5));
        fleet.network().setRoute(engine, depot, new NetworkRoute(4_000, 10_000, 65_536));
        List<Long> unsentAtInstalls = new ArrayList<>();
        fleet.listen((machine, event) -> { if (machine == engine && event instanceof ReplicaEvent.InstallBegun) unsentAtInstalls.add(engine.status().unsentWrites()); });
        fleet.runFor(ofSeconds(3));
        save(engine, 1);
        fleet.runFor(ofSeconds(90));
        assertEquals(List.of(0L), unsentAtInstalls);
        assertNotNull(read(depot, "crack"));
    }
    @RepeatedTest(SEEDS) void trainOnlyInStore() {
        fleet.loseOutboxesWithLogs();
        List<Machine> depots = addDepots(2);
        Machine t = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        Runnable back = fleet.network().isolate(t);
        long offset = t.process().log().extent().sizeBytes();
        save(t, Op.PUT, Merge.KEEP, "crack", NEW);
        t.process().store().flush();
        t.damageLog(log -> log.open("000000000001.log").write(offset, new byte[16]));
        t.start();
        finish();
    }
    @RepeatedTest(1) void trainOnlyInStoreTls() { fleet.issueCertificates(); trainOnlyInStore(); }
}
