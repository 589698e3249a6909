package tideline.simulator.scripted.scope;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import tideline.log.outbox.Outbox;
import tideline.log.outbox.Parcel;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.range.Scope;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.DiskImage;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.sync.host.Lane;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.Wait;

/** Both depots lose settled writes, which a scoped train has seen and cannot give back. It has since made one of its own. */
class StrandedTrainTest extends Script {
    private List<Machine> depots;
    private Machine train;

    @BeforeEach
    void addFleet() {
        depots = addDepots(2);
        train = fleet.addScopedTrain("train", Scope.parse(List.of("defects/D1")), "depot-1");
    }

    @RepeatedTest(SEEDS)
    void theTrainSaysSoAndItsOwnWriteOutlivesItsFolder() {
        fleet.converge();
        rollBackBothDepots();

        fleet.runUntil(this::isStranded);
        assertEquals(ReplicaState.CATCHING_UP, train.state());
        assertEquals(0, train.status().unsentWrites());
        train.restore(DiskImage.blank());
        train.start();
        fleet.runFor(ofSeconds(10));
        depots.getFirst().acceptLoss();

        fleet.converge();
        assertNotNull(read(depots.getLast(), "own"));
    }

    @RepeatedTest(SEEDS)
    void itIsToldThoughLargeBatchesKeepCrossingASlowLink() {
        fleet.converge();
        rollBackBothDepots();
        fleet.network().setRoute(depots.getFirst(), depots.getLast(), new NetworkRoute(1, 1, 65_536));

        for (int batch = 0; batch < 8 && !isStranded(); batch++) {
            var noise = new StringBuilder("\"");
            fleet.random().ints(5_000, 'a', 'z' + 1).forEach(noise::appendCodePoint);
            save(depots.getLast(), Op.PUT, Merge.LATEST, "large", Field.of("n", noise + "\""));
            fleet.runFor(ofSeconds(9));
        }

        assertTrue(isStranded());
    }

    @RepeatedTest(SEEDS)
    void aDepotCanAcceptTheLossWhileTheTrainIsStillStranded() {
        fleet.converge();
        rollBackBothDepots();
        fleet.runUntil(this::isStranded);

        depots.getFirst().acceptLoss();

        fleet.runUntil(() -> read(depots.getLast(), "own") != null);
        assertTrue(isStranded());
    }

    @RepeatedTest(SEEDS)
    void aFullTrainThatBringsTheWritesBackEndsIt() {
        Machine full = fleet.addTrain("full", "depot-1");
        fleet.converge();
        rollBackBothDepots();
        Runnable exit = fleet.network().isolate(full);
        fleet.runUntil(this::isStranded);

        exit.run();

        finish();
    }

    @RepeatedTest(SEEDS)
    void itSaysSoWhileItsFolderHasTheOnlyCopyOfALaterWrite() {
        fleet.converge();
        rollBackBothDepots();
        fleet.runUntil(this::isStranded);
        Wait handingOver = Wait.forLastParcels("depot-1");
        assertFalse(train.status().waitingFor().contains(handingOver));

        Runnable unblock = fleet.network().block(train, depots.getFirst());
        save(train, Op.PUT, Merge.KEEP, "later", Field.of("n", "2"));
        fleet.runFor(ofSeconds(1));
        assertTrue(train.status().waitingFor().contains(handingOver));

        unblock.run();
        fleet.runUntil(() -> !train.status().waitingFor().contains(handingOver));
        assertEquals(2, depots.getFirst().status().outbox().parkedWrites());
    }

    @RepeatedTest(SEEDS)
    void itsOwnLostWriteOutsideItsScopeOutlivesItsFolder() {
        fleet.converge();
        List<DiskImage> images = depots.stream().map(Machine::backUp).toList();
        save(depots.getLast(), 1);
        fleet.converge();
        save(train, Op.PUT, Merge.KEEP, "settled", Field.of("n", "0"));
        runUntilOutboxIsEmpty(train);
        rollBackTo(images);
        fleet.runUntil(() -> isStranded() && !train.status().waitingFor().contains(Wait.forLastParcels("depot-1")));

        train.restore(DiskImage.blank());
        train.start();
        fleet.runFor(ofSeconds(10));
        depots.getFirst().acceptLoss();

        fleet.converge();
        assertNotNull(read(depots.getLast(), "settled"));
    }

    @RepeatedTest(SEEDS)
    void andNeedsNoOperatorIfItFollowsNoOtherLostWrite() {
        fleet.converge();
        List<DiskImage> images = depots.stream().map(Machine::backUp).toList();
        save(train, Op.PUT, Merge.KEEP, "settled", Field.of("n", "0"));
        runUntilOutboxIsEmpty(train);

        rollBackTo(images);

        fleet.runUntil(() -> depots.getLast().isUp() && read(depots.getLast(), "settled") != null);
    }

    /** While one depot is away, the train keeps the parcels of writes that have left its log. */
    @RepeatedTest(SEEDS)
    void itIsNotCalledStrandedIfOnlyAnotherCarriersParcelNeedsLostWrites() {
        letACarriersParcelNeedLostWrites(_ -> {});
    }

    @RepeatedTest(SEEDS)
    void evenIfItsOwnParcelsComeOutOfOrder() {
        letACarriersParcelNeedLostWrites(outbox -> {
            Outbox.Entry first = outbox.read(0, Integer.MAX_VALUE).entries().getFirst();
            outbox.keep(List.of(first.parcel()));
            outbox.discard(entry -> entry.position() == first.position());
        });
    }

    private void letACarriersParcelNeedLostWrites(Consumer<Outbox> changeTrainsOutbox) {
        Machine depot = depots.getFirst();
        Machine carrier = fleet.addTrain("carrier", "depot-1");
        fleet.converge();
        depots.getLast().kill();
        fleet.network().isolate(carrier);
        save(carrier, 1);
        Runnable exit = fleet.network().isolate(train);
        for (String id : List.of("earlier", "own")) {
            save(train, Op.PUT, Merge.KEEP, id, Field.of("n", "1"));
            Parcel own = train.process()
                    .outbox()
                    .read(0, Integer.MAX_VALUE)
                    .entries()
                    .getLast()
                    .parcel();
            depot.process()
                    .outbox()
                    .keep(List.of(Parcel.of(carrier.process().log().extent().newest(), own.blocks())));
        }
        changeTrainsOutbox.accept(train.process().outbox());
        DiskImage image = depot.backUp();
        fleet.scrap(carrier);
        exit.run();
        keepWriting(train);
        fleet.runFor(BEYOND_RETENTION);
        keepWriting();

        depot.restore(image);
        depots.forEach(Machine::start);

        fleet.runUntil(() -> isStranded() || read(depots.getLast(), "own") != null);
        assertFalse(isStranded());
    }

    @RepeatedTest(SEEDS)
    void theCommandThatItNamesFreesAWriteThatFollowsALostOneOfItsOwn() {
        strandBehindItsOwnLostWrite();
        boolean isForced = train.status().waitingFor().stream()
                .anyMatch(wait -> wait.message().contains("accept-loss --force"));

        train.restore(DiskImage.blank());
        train.start();
        fleet.runFor(ofSeconds(10));
        depots.getFirst().acceptLoss(isForced);

        fleet.converge();
        assertNotNull(read(depots.getLast(), "own"));
    }

    @RepeatedTest(SEEDS)
    void itGoesOnSayingSoOnceItsWritesHaveNewTags() {
        strandBehindItsOwnLostWrite();

        depots.getFirst().acceptLoss();

        stayStranded();
        assertNotNull(read(depots.getLast(), "own"));
        assertEquals(0, depots.getFirst().status().outbox().parkedWrites());
    }

    @RepeatedTest(SEEDS)
    void itSaysSoAgainToADepotThatHasRestartedSinceTheNewTags() {
        strandBehindItsOwnLostWrite();
        depots.getFirst().acceptLoss();
        fleet.runUntil(() -> read(depots.getLast(), "own") != null);

        depots.getFirst().kill();
        fleet.runUntil(() -> !isStranded());
        depots.getFirst().start();

        fleet.runUntil(this::isStranded);
        stayStranded();
    }

    @RepeatedTest(SEEDS)
    void itGoesOnSayingSoWhileItsDepotTakesAnotherBacklog() {
        fleet.converge();
        rollBackBothDepots();
        fleet.runUntil(this::isStranded);
        depots.getLast().kill();
        Runnable relink = fleet.network().separate(depots.getFirst(), depots.getLast());
        depots.getLast().start();
        save(depots.getLast(), 50);

        depots.getFirst().slowDown(Lane.COMMIT, 4_000, 4_001);
        relink.run();

        stayStranded();
    }

    /** Its own lost write has left its log, and leaves a hole in its clock, so the depot must give the later one a new tag. */
    private void strandBehindItsOwnLostWrite() {
        fleet.converge();
        List<DiskImage> images = depots.stream().map(Machine::backUp).toList();
        save(train, Op.PUT, Merge.KEEP, "settled", Field.of("n", "0"));
        keepWriting(depots.getLast());
        fleet.runFor(BEYOND_RETENTION);
        keepWriting();
        runUntilOutboxIsEmpty(train);
        rollBackTo(images);
        fleet.runUntil(this::isStranded);
    }

    private void stayStranded() {
        for (int i = 0; i < 600; i++) {
            fleet.runFor(ofMillis(100));
            assertTrue(isStranded(), fleet::toString);
        }
    }

    private void rollBackBothDepots() {
        rollBackTo(depots.stream().map(Machine::backUp).toList());
    }

    private void rollBackTo(List<DiskImage> images) {
        save(depots.getLast(), 20);
        fleet.converge();
        depots.getFirst().restore(images.getFirst());
        depots.getLast().restore(images.getLast());
        save(train, Op.PUT, Merge.KEEP, "own", Field.of("n", "1"));
        depots.forEach(Machine::start);
    }

    private boolean isStranded() {
        return train.status().waitingFor().stream().anyMatch(wait -> wait.reason() == Wait.Reason.STRANDED);
    }
}
