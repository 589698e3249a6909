package tideline.simulator.scripted.link;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.log.Log;
import tideline.log.LogRead;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.block.Block;
import tideline.record.block.Blocks;
import tideline.record.block.Needs;
import tideline.record.block.Seal;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Forgery;
import tideline.simulator.world.Machine;
import tideline.simulator.world.StolenTrain;
import tideline.sync.model.ProtocolVersions;
import tideline.sync.model.ReplicaEvent;

/** A thief has the real sealed blocks on a train's disk, and offers a depot that is cut off an effect without its cause. */
class RelayedOrderTest extends Script {
    private static final List<Forgery> IN_A_STREAM_AND_IN_A_PARCEL = List.of(Forgery.NEXT_TICK, Forgery.PARCEL);

    /** So many that a seal cannot list them, and names a base map. */
    private static final int MANY_WRITERS = Needs.MOST_MORE_HEADS + 2;

    private Machine near;
    private Machine other;
    private Machine far;
    private Machine train;
    private Machine neighbour;
    private List<Machine> crowd;

    @RepeatedTest(SEEDS)
    void aDepotsBlockWaitsForTheBlockBeforeIt() {
        for (int writers : List.of(0, MANY_WRITERS)) {
            for (Forgery way : IN_A_STREAM_AND_IN_A_PARCEL) {
                build(writers);
                write(other, "cause");
                write(near, "effect");

                assertEquals(
                        writers > 0, loot().getLast().seals().getFirst().needs().baseId() != null);
                requireEffectToWait(loot().getLast(), way);
            }
        }
    }

    @RepeatedTest(SEEDS)
    void aNeighboursWriteWaitsForWhatThatNeighbourHadSeen() {
        for (int writers : List.of(0, MANY_WRITERS)) {
            for (Forgery way : IN_A_STREAM_AND_IN_A_PARCEL) {
                build(writers);
                write(near, "cause");
                fleet.cutOffFromDepots(List.of(train, neighbour));
                write(neighbour, "effect");

                requireEffectToWait(loot().getLast(), way);
            }
        }
    }

    @RepeatedTest(SEEDS)
    void aWriteThatIsCutOutOfABlockWaitsForTheRowsBeforeIt() {
        for (Forgery way : IN_A_STREAM_AND_IN_A_PARCEL) {
            build(0);
            Runnable back = fleet.cutOffFromDepots(List.of(train, neighbour));
            fleet.runFor(ofSeconds(15));
            save(other, Op.PUT, Merge.KEEP, "cause");
            fleet.runUntil(() -> read(near, "cause") != null);
            save(near, Op.PUT, Merge.KEEP, "effect");
            back.run();
            fleet.runUntil(() -> read(train, "effect") != null);
            Block both = loot().getFirst();
            assertEquals(2, both.writeCount());
            var cause = CausalContext.ofTicks(
                    ClockMap.of(List.of(read(train, "cause").tag())));

            requireEffectToWait(Blocks.without(List.of(both), cause).getFirst(), way);
        }
    }

    @RepeatedTest(SEEDS)
    void aSealWhoseNeedsAreStruckOutProvesNothing() {
        for (Forgery way : IN_A_STREAM_AND_IN_A_PARCEL) {
            build(0);
            write(other, "cause");
            write(near, "effect");
            Seal real = loot().getLast().seals().getFirst();
            var needless = new Seal(real.key(), real.signature(), Needs.NONE, null);

            requireEffectToWait(loot().getLast().withSeals(List.of(needless)), way);
        }
    }

    @RepeatedTest(SEEDS)
    void anHonestTrainStillHasItsBaseMapsAfterAPowerCut() {
        build(MANY_WRITERS);
        for (int round = 0; round < 20; round++) {
            crowd.forEach(writer -> save(writer, 1));
            write(round % 2 == 0 ? near : neighbour, "round-" + round);
        }
        fleet.network().isolate(train);
        train.cutPower();

        fleet.network().heal();
        fleet.machines().stream().filter(each -> each != far && each != train).forEach(fleet.network()::isolate);
        train.start();
        fleet.runFor(ofSeconds(20));

        assertTrue(far.shown().containsAll(train.held()));
        assertNotNull(read(far, "round-19"));
        assertFalse(wasReported(ReplicaEvent.WritesUnsigned.class));
        finish();
    }

    @RepeatedTest(SEEDS)
    void aBlindDeleteIsNotTakenOutOfTheParcelThatSaysWhatItReplaces() {
        for (Forgery way : IN_A_STREAM_AND_IN_A_PARCEL) {
            writeBlindInATunnel(Op.DELETE);
            List<Block> blind = new ArrayList<>();
            train.process()
                    .outbox()
                    .forEach(entry -> blind.addAll(
                            entry.parcel().isBlind() ? entry.parcel().blocks() : List.of()));
            assertEquals(1, blind.size());

            relay(blind, way);

            assertFalse(
                    CausalContext.ofTicks(far.process().log().extent().newest()).covers(Blocks.lastTags(blind)));
        }
    }

    @RepeatedTest(SEEDS)
    void anHonestTrainDeliversABlindDeleteThatItHasAdmittedAndItsOwnLaterWrites() {
        writeBlindInATunnel(Op.DELETE);
        save(train, Op.PUT, Merge.KEEP, "later");

        fleet.network().heal();
        fleet.runFor(ofSeconds(30));

        assertNull(read(far, "old"));
        assertNotNull(read(far, "later"));
        assertEquals(0, train.status().unsentWrites());
        assertFalse(wasReported(ReplicaEvent.WritesUnsigned.class));
    }

    @RepeatedTest(SEEDS)
    void aRecordThatWasReplacedBlindNeverVanishesAtTheDepotThatATrainCarriesItTo() {
        writeBlindInATunnel(Op.PUT, Field.of("limit", "80"));
        fleet.network().heal();

        fleet.runUntil(() -> {
            List.of(near, other, far).forEach(depot -> assertNotNull(read(depot, "old")));
            return far.shown().containsAll(train.held());
        });
    }

    private void writeBlindInATunnel(Op op, Field... fields) {
        build(0);
        fleet.network().heal();
        save(near, Op.PUT, Merge.KEEP, "old", Field.of("limit", "20"));
        keepWriting(near);
        fleet.runFor(BEYOND_RETENTION);
        finish();
        fleet.network().isolate(far);
        fleet.cutOffFromDepots(List.of(train, neighbour));
        neighbour.loseStore();
        neighbour.start();
        save(neighbour, op, Merge.KEEP, "old", fields);
        fleet.runUntil(() -> !read(near, "old").equals(read(train, "old")));
        neighbour.kill();
    }

    private void build(int writers) {
        startAfresh();
        fleet.issueCertificates();
        List<Machine> depots = addDepots(3);
        near = depots.getFirst();
        other = depots.get(1);
        far = depots.getLast();
        fleet.neighbours(List.of("train-1", "train-2"));
        train = fleet.addTrain("train-1", "depot-1", "depot-3");
        neighbour = fleet.addTrain("train-2", "depot-1");
        crowd = IntStream.range(0, writers)
                .mapToObj(n -> fleet.addTrain("crowd-" + n, "depot-1"))
                .toList();
        fleet.converge();
        fleet.machines().forEach(machine -> save(machine, 1));
        fleet.converge();
        assertTrue(StolenTrain.isGuarded(fleet, far));
        fleet.network().isolate(far);
    }

    private void write(Machine writer, String id) {
        save(writer, Op.PUT, Merge.KEEP, id);
        fleet.runUntil(() -> read(train, id) != null && read(neighbour, id) != null);
    }

    /** The second half is the control: the same thief, with all the blocks in a parcel, is believed. */
    private void requireEffectToWait(Block effect, Forgery way) {
        List<Block> all = loot();
        relay(List.of(effect), way);
        assertNull(read(far, "effect"));

        relay(all, Forgery.PARCEL);
        assertNotNull(read(far, "cause"));
        assertNotNull(read(far, "effect"));
    }

    private void relay(List<Block> blocks, Forgery way) {
        var thief = new StolenTrain(fleet, far, "stolen-" + fleet.nowMillis(), way, ProtocolVersions.NEWEST);
        thief.relay(blocks, train);
        fleet.runUntil(thief::hasForged);
        fleet.runFor(ofSeconds(30));
        thief.hangUp();
        fleet.runFor(ofSeconds(1));
    }

    /** The blocks in the train's log that the far depot lacks. */
    private List<Block> loot() {
        Log log = train.process().log();
        var held = CausalContext.ofTicks(far.process().log().extent().newest());
        return ((LogRead.Found) log.read(log.extent().start(), log.extent().end(), held, 1 << 20)).blocks();
    }
}
