package tideline.simulator.world;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.range.Scope;
import tideline.simulator.model.Violation;
import tideline.simulator.model.WriteSet;
import tideline.simulator.scripted.Script;

/**
 * Two scoped trains are stranded. One has given a lost write back to its depot, and has then been emptied. The depot has just
 * reissued it, so all that is left of a write that the other train has seen is a copy that the depot has yet to admit.
 */
class ReissuedStrandingTest extends Script {
    private Machine depot;
    private Machine train;

    @BeforeEach
    void stopBeforeTheCopyIsAdmitted() {
        depot = fleet.addDepot("depot-1");
        Machine full = fleet.addTrain("full", "depot-1");
        Machine writer = fleet.addScopedTrain("writer", Scope.parse(List.of("defects/D1")), "depot-1");
        fleet.converge();
        DiskImage image = depot.backUp();
        save(writer, Op.PUT, Merge.KEEP, "gone", Field.of("n", "0"));
        keepWriting(depot);
        fleet.runFor(BEYOND_RETENTION);
        keepWriting();
        save(writer, Op.PUT, Merge.KEEP, "given-back", Field.of("n", "1"));
        runUntilOutboxIsEmpty(writer);
        // It joins by a snapshot, and so has seen the write without logging it.
        train = fleet.addScopedTrain("train", Scope.parse(List.of("defects/D1")), "depot-1");
        fleet.converge();
        fleet.scrap(full);
        depot.restore(image);
        depot.start();
        retireAt(depot, "full");
        fleet.runUntil(() -> !KeptWrites.parkedOn(depot, fleet.ledger()).isEmpty());
        WriteSet original = KeptWrites.parkedOn(depot, fleet.ledger());
        writer.restore(DiskImage.blank());
        writer.start();
        fleet.runFor(ofSeconds(10));

        depot.acceptLoss();
        fleet.runUntil(() -> !KeptWrites.parkedOn(depot, fleet.ledger()).overlaps(original));
    }

    @RepeatedTest(SEEDS)
    void theCopyAccountsForTheWrite() {
        assertNull(read(depot, "given-back"));

        fleet.losses().requireStrandedByAFault(train);

        fleet.runUntil(() -> read(depot, "given-back") != null);
    }

    @RepeatedTest(SEEDS)
    void butNotIfTheDepotHasDroppedIt() {
        depot.process().outbox().discard(_ -> true);

        Violation found = assertThrows(Violation.class, () -> fleet.losses().requireStrandedByAFault(train));

        assertTrue(found.getMessage().contains("stranded by no fault"), found::getMessage);
    }
}
