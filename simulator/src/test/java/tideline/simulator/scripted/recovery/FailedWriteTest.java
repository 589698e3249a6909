package tideline.simulator.scripted.recovery;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.RepeatedTest;
import tideline.base.disk.DiskFullException;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.log.SalvagedLog;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Salvaged;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.sync.commit.CopyNotes;
import tideline.sync.model.WriteOutcome;

/** One write fails, to a file that can be made again. A replica that stopped for it would fail the simulation. */
class FailedWriteTest extends Script {
    private static final Tag ORIGINAL = new Tag(7, 1);

    private boolean wasWithdrawn;

    @RepeatedTest(SEEDS)
    void noneStopsAReplica() {
        for (String file : List.of(".packed", "reclaim", "snapshot-", "incoming-snapshot", "open-spans")) {
            startAfresh();
            fleet.reclaimAfter(40_000);
            fleet.prepareSnapshots(false);
            Machine depot = addDepotWithWitness();
            Machine train = fleet.addTrain("train-1", "depot-1");
            fleet.converge();
            Machine victim = file.startsWith("incoming") ? train : depot;
            victim.disk().failNextWriteTo(file);
            keepWriting(depot);
            keepInTunnel(BEYOND_RETENTION, train);

            finish();
            assertFalse(victim.disk().awaitsFailingWrite(), file);
        }
    }

    @RepeatedTest(SEEDS)
    void norDoesAPassingLackOfDescriptorsForASnapshot() {
        Machine depot = addDepotWithWitness();
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        keepWriting(depot);
        keepInTunnel(BEYOND_RETENTION, train);
        train.disk().lackDescriptorsFor("incoming-snapshot");
        fleet.runFor(Duration.ofSeconds(15));
        assertEquals(0, snapshotsInstalled());

        train.disk().lackDescriptorsFor(null);
        finish();
    }

    /** Or the note would fall due, and remove originals that have no copies. */
    @RepeatedTest(SEEDS)
    void noOtherWriteGetsTheTagOfACopyThatWasNotedAndNeverLogged() {
        Machine depot = addDepotThatHasGivenUpALog();
        List<Tag> noted = new ArrayList<>();
        List<WriteOutcome> outcomes = importOneLine(depot, lastCopy -> {
            noted.add(lastCopy);
            throw new DiskFullException("no room for the second file");
        });
        fleet.runUntil(() -> !outcomes.isEmpty());
        assertEquals(List.of(new WriteOutcome.DiskFull()), outcomes);

        save(depot, 3);

        assertEquals(
                0, depot.process().store().applied().headTick(noted.getLast().clock()));
        finish();
    }

    @RepeatedTest(SEEDS)
    void theNoteStaysIfAFailedFsyncMayHaveLeftItsCopiesInTheLog() {
        Machine depot = addDepotThatHasGivenUpALog();

        importOneLine(depot, _ -> depot.failNextSync());
        fleet.runUntil(() -> !depot.isUp());

        assertFalse(wasWithdrawn);
    }

    /** Only then may it import a write of that log. */
    private Machine addDepotThatHasGivenUpALog() {
        Machine depot = addDepotWithWitness();
        fleet.converge();
        depot.damageLog(log -> {
            log.list().stream()
                    .filter(name -> name.matches("[0-9].*|open-spans"))
                    .forEach(log::delete);
            SalvagedLog.standIn(log, ClockMap.of(List.of(ORIGINAL)));
            new SalvagedLog(log).abandon();
        });
        fleet.converge();
        return depot;
    }

    private List<WriteOutcome> importOneLine(Machine machine, Consumer<Tag> onNote) {
        machine.replica().noteCopiesIn(new CopyNotes() {
            private long notedClock;

            @Override
            public List<Edit> leftToCopy(List<Edit> edits, CausalContext logged) {
                return edits;
            }

            @Override
            public void note(List<Edit> edits, CausalContext held, Tag lastCopy) {
                notedClock = lastCopy.clock();
                onNote.accept(lastCopy);
            }

            @Override
            public boolean withdraw(long clock) {
                wasWithdrawn = true;
                return clock == notedClock;
            }
        });
        var original = new Salvaged(ORIGINAL, 5, List.of(), List.of(), false);
        var copy = new Edit(Op.PATCH, Merge.KEEP, new Key("notes", "1"), List.of(Field.of("a", "1")), original);
        List<WriteOutcome> outcomes = new ArrayList<>();
        machine.process().loop().run(() -> machine.replica().write(List.of(copy), outcomes::add));
        return outcomes;
    }
}
