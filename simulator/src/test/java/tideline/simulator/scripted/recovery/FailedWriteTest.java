package tideline.simulator.scripted.recovery;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.base.disk.DiskFullException;
import tideline.clock.CausalContext;
import tideline.clock.Tag;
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
        Machine depot = addDepotWithWitness();
        fleet.converge();
        List<Tag> noted = new ArrayList<>();
        depot.replica().noteCopiesIn(new CopyNotes() {
            @Override
            public void note(List<Edit> edits, CausalContext held, Tag lastCopy) {
                noted.add(lastCopy);
                throw new DiskFullException("no room for the second file");
            }

            @Override
            public boolean withdraw(long clock) {
                return noted.getLast().clock() == clock;
            }
        });
        var original = new Salvaged(new Tag(7, 1), 5, List.of(), List.of(), false);
        var copy = new Edit(Op.PATCH, Merge.KEEP, new Key("notes", "1"), List.of(Field.of("a", "1")), original);
        List<WriteOutcome> outcomes = new ArrayList<>();
        depot.process().loop().run(() -> depot.replica().write(List.of(copy), outcomes::add));
        fleet.runUntil(() -> !outcomes.isEmpty());
        assertEquals(List.of(new WriteOutcome.DiskFull()), outcomes);

        save(depot, 3);

        assertEquals(
                0, depot.process().store().applied().headTick(noted.getLast().clock()));
        finish();
    }
}
