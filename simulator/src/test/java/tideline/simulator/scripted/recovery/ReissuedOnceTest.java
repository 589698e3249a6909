package tideline.simulator.scripted.recovery;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import tideline.log.outbox.Parcel;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.block.Blocks;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.sync.host.Lane;
import tideline.sync.wire.Message;

/** A train's first write is destroyed, and depots are left with the parcels of its later ones. */
class ReissuedOnceTest extends Script {
    private static final Field OPEN = Field.of("status", "1");

    private List<Machine> depots;
    private Machine depot;
    private Machine train;
    private Parcel destroyed;
    private Parcel first;
    private Parcel second;

    @BeforeEach
    void writeInATunnel() {
        depots = addDepots(3);
        depot = depots.getFirst();
        train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        fleet.network().isolate(train);
        destroyed = parcelOf(train, "destroyed");
        first = parcelOf(train, "first");
        second = parcelOf(train, "second");
        retireAt(depot, "train-1");
    }

    @RepeatedTest(SEEDS)
    void depotsDoNotHandTheOriginalsBackToEachOther() {
        strandEverywhere();
        reissueAt(depot);
        fleet.runFor(ofSeconds(15));

        for (int seconds = 0; seconds < 10; seconds++) {
            assertEquals(0, parkedWrites());
            fleet.runFor(ofSeconds(1));
        }
    }

    @RepeatedTest(SEEDS)
    void theCommandOnEveryOtherDepotLeavesADeletedCopyDeleted() {
        strandEverywhere();
        reissueAt(depot);
        save(depot, Op.DELETE, Merge.KEEP, "second");

        depots.forEach(Machine::acceptLoss);
        fleet.runFor(ofSeconds(15));

        depots.forEach(each -> assertNull(read(each, "second")));
        assertEquals(6, depot.held().size(), "three marks, two copies and the delete");
    }

    @RepeatedTest(SEEDS)
    void commandsOnAllDepotsAtOnceMakeOneCopyOfEachWrite() {
        strandEverywhere();

        depots.forEach(Machine::acceptLoss);
        fleet.runFor(ofSeconds(15));

        assertEquals(5, depot.held().size(), "three marks and two copies");
        assertEquals(List.of(), read(depot, "first").conflicts());
    }

    @RepeatedTest(SEEDS)
    void andDoThoughAnotherTrainEntersATunnelInTheMiddleOfItsUpload() {
        Machine busy = fleet.addTrain("train-2", "depot-2");
        strandEverywhere();
        Runnable leaveTunnel = fleet.network().isolate(busy);
        fleet.runFor(ofSeconds(15));
        save(busy, 2_000);
        fleet.network().setRoute(depots.get(1), busy, NetworkRoute.slow(1));
        leaveTunnel.run();
        runUntilReceived(
                depots.get(1),
                1,
                message -> message instanceof Message.VerdictReply reply
                        && reply.verdict().missingWrites() > 1_000);

        depots.forEach(Machine::acceptLoss);
        fleet.runFor(ofSeconds(2));
        fleet.network().isolate(busy);
        fleet.runFor(ofSeconds(30));
        assertNull(read(depot, "first"));
        retireAt(depots.get(1), "train-2");
        fleet.runFor(ofSeconds(40));

        assertEquals(List.of(OPEN), read(depot, "first").body());
        assertEquals(List.of(), read(depot, "first").conflicts());
    }

    @RepeatedTest(SEEDS)
    void aDeleteReachesTheCopyThatAnotherDepotMadeMeanwhile() {
        strandEverywhere();
        Runnable rejoin = fleet.network().isolate(depot);
        retireAt(depot, "depot-2", "depot-3");
        retireAt(depots.getLast(), "depot-1");
        reissueAt(depot);
        reissueAt(depots.getLast());
        save(depot, Op.DELETE, Merge.KEEP, "second");

        rejoin.run();
        fleet.runFor(ofSeconds(40));

        for (Machine each : depots) {
            assertNull(read(each, "second"));
            assertEquals(List.of(OPEN), read(each, "first").body());
        }
    }

    @RepeatedTest(SEEDS)
    void aRestartedDepotKnowsAnOriginalFromTheMiddleOfARun() {
        strandEverywhere();
        reissueAt(depot);
        save(depot, Op.DELETE, Merge.KEEP, "second");
        Runnable rejoin = fleet.network().isolate(depot);
        fleet.runFor(ofSeconds(15));
        depot.cutPower();
        depot.start();
        park(depot, second);
        rejoin.run();

        depot.acceptLoss();
        fleet.runFor(ofSeconds(15));

        assertNull(read(depot, "second"));
        assertEquals(6, depot.held().size(), "three marks, two copies and the delete");
    }

    @RepeatedTest(SEEDS)
    void aWriteKeepsItsTagThoughAnotherClockInItsBlockHasAHole() {
        Machine other = depots.getLast();
        fleet.network().isolate(other);
        Parcel sound = parcelOf(other, "sound");
        save(other, Op.DELETE, Merge.KEEP, "sound");
        retireAt(depot, "depot-3");
        park(depot, inOneBlock(second, sound));

        reissueAt(depot);

        assertTrue(sound.lastTags().notPlainlyIn(depot.replica().readable()).isEmpty());
    }

    @RepeatedTest(SEEDS)
    void reissuingOwnWritesKeepsAnotherWritersInTheSameParcel() {
        Runnable rejoin = fleet.network().isolate(depot);
        parcelOf(depot, "old");
        var backup = depot.backUp();
        parcelOf(depot, "destroyed too");
        Parcel own = parcelOf(depot, "own");
        depot.restore(backup);
        depot.start();
        park(depot, inOneBlock(own, second));
        rejoin.run();

        depot.acceptLoss(false);
        fleet.runUntil(() -> read(depot, "own") != null);

        assertEquals(1, depot.status().outbox().parkedWrites());
        depot.acceptLoss();
        fleet.runFor(ofSeconds(5));
        assertNotNull(read(depot, "second"));
    }

    @RepeatedTest(SEEDS)
    void anotherWritersParcelThatArrivesAfterTheCommandKeepsItsNeeds() {
        fleet.network().isolate(depot);
        retireAt(depot, "depot-2", "depot-3");
        save(depots.get(1), Op.PUT, Merge.KEEP, "cause", OPEN);
        fleet.runUntil(() -> read(depots.getLast(), "cause") != null);
        Parcel effect = parcelOf(depots.getLast(), "effect");
        park(depot, first, second);
        depot.slowDown(Lane.UPKEEP, 2_000, 2_001);
        depot.acceptLoss();
        fleet.runFor(ofSeconds(1));

        park(depot, effect);
        fleet.runFor(ofSeconds(30));

        assertNotNull(read(depot, "second"));
        assertNull(read(depot, "effect"));
    }

    /** A copy replaces the earlier values that its reissuer holds, so the two disks make different copies. */
    @RepeatedTest(SEEDS)
    void twoDisksOfOneNameGiveTheirCopiesDifferentTags() {
        var backup = depot.backUp();
        park(depot, second);
        reissueAt(depot);
        var firstCopy = read(depot, "second").tag();

        fleet.network().isolate(depot);
        depot.restore(backup);
        depot.start();
        retireAt(depot, "depot-2", "depot-3");
        park(depot, destroyed, second);
        reissueAt(depot);

        assertNotEquals(firstCopy, read(depot, "second").tag());
    }

    /** One depot after another, so that they do not all review their parcels at the same instant. */
    private void strandEverywhere() {
        List<Runnable> exits = depots.stream().map(fleet.network()::isolate).toList();
        for (Machine each : depots) {
            park(each, first, second);
            fleet.runFor(ofSeconds(1));
        }
        exits.forEach(Runnable::run);
        fleet.runFor(ofSeconds(10));
    }

    private void reissueAt(Machine machine) {
        machine.acceptLoss();
        fleet.runUntil(() -> read(machine, "second") != null);
        fleet.runFor(ofSeconds(1));
    }

    private void park(Machine machine, Parcel... parcels) {
        machine.process().outbox().keep(List.of(parcels));
        fleet.runUntil(() -> machine.status().outbox().parkedWrites() > 0);
    }

    private long parkedWrites() {
        return depots.stream()
                .mapToLong(each -> each.status().outbox().parkedWrites())
                .sum();
    }

    private Parcel parcelOf(Machine writer, String id) {
        save(writer, Op.PUT, Merge.KEEP, id, OPEN);
        List<Parcel> parcels = new ArrayList<>();
        writer.process().outbox().forEach(entry -> parcels.add(entry.parcel()));
        return parcels.getLast();
    }

    /** A stream packs the writes of several writers together like this. */
    private static Parcel inOneBlock(Parcel one, Parcel other) {
        return Parcel.of(
                one.needs().union(other.needs()),
                Blocks.join(Stream.concat(one.blocks().stream(), other.blocks().stream())
                        .toList()));
    }
}
