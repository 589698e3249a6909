package tideline.simulator.scripted.recovery;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.FieldWriter;
import tideline.log.outbox.Parcel;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.DiskImage;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.sync.wire.GatherMessage.Gathered;
import tideline.sync.wire.GatherMessage.Heard;

/** A scrapped train's first write is gone, and its second is parked. Whom must {@code accept-loss} hear before it copies that? */
class PossibleHoldersTest extends Script {
    private Machine depot;
    private Machine first;
    private Machine second;
    private Parcel stranded;

    @BeforeEach
    void scrapATrain() {
        depot = addDepots(2).getFirst();
        first = fleet.addTrain("train-1", "depot-1");
        second = fleet.addTrain("train-2", "depot-2");
        Machine gone = fleet.addTrain("gone", "depot-1");
        fleet.converge();
        save(depot, 1);
        fleet.converge();
        fleet.network().isolate(gone);
        save(gone, 1);
        save(gone, Op.PUT, Merge.KEEP, "parked", Field.of("limit", "40"));
        stranded = gone.process()
                .outbox()
                .read(0, Integer.MAX_VALUE)
                .entries()
                .getLast()
                .parcel();
        fleet.scrap(gone);
        retireAt(depot, "gone");
    }

    @RepeatedTest(SEEDS)
    void aDepotHearsEveryTrainThoughNoTwoAreLinkedAtOnceAndTheCommandIsRepeated() {
        Runnable secondReturns = fleet.network().isolate(second);
        parkAndAcceptLossAt(depot);
        assertEquals(List.of("train-2"), depot.replica().unheardMembers());
        assertNull(read(depot, "parked"));

        fleet.network().isolate(first);
        fleet.runFor(ofSeconds(20));
        depot.acceptLoss();
        secondReturns.run();
        fleet.runFor(ofSeconds(60));

        assertNotNull(read(depot, "parked"));
    }

    @RepeatedTest(SEEDS)
    void aTrainNeedNotHearOtherTrains() {
        fleet.network().isolate(second);

        parkAndAcceptLossAt(first);

        assertNotNull(read(first, "parked"));
    }

    @RepeatedTest(SEEDS)
    void unlessADepotMayHaveLostWhatItGaveThem() {
        fleet.network().isolate(second);
        fleet.at("depot-2").restore(DiskImage.blank());
        fleet.at("depot-2").start();

        parkAndAcceptLossAt(first);

        assertEquals(List.of("train-2"), first.replica().unheardMembers());
        assertNull(read(first, "parked"));
    }

    @RepeatedTest(SEEDS)
    void aDepotOfThePreviousReleaseVouchesOnlyForItself() {
        rewriteAnswersOf(fleet.at("depot-2"), List.of());

        parkAndAcceptLossAt(depot);

        assertEquals(List.of("train-2"), depot.replica().unheardMembers());
    }

    @RepeatedTest(SEEDS)
    void aTrainCannotVouchForAnotherThatListsADepot() {
        fleet.network().isolate(second);
        rewriteAnswersOf(first, List.of(new Heard("train-1", false), new Heard("train-2", false)));

        parkAndAcceptLossAt(depot);

        assertEquals(List.of("train-2"), depot.replica().unheardMembers());
    }

    @RepeatedTest(SEEDS)
    void aDepotIsHeardThoughNeighbouringTrainsReachItSoonerThanItsOwnLink() {
        first.restartWith(first.settings().withNeighbours(List.of("train-2")));
        second.restartWith(second.settings().withNeighbours(List.of("train-1")));
        fleet.network().setRoute(depot, fleet.at("depot-2"), new NetworkRoute(200, 10_000, 64 * 1024));

        parkAndAcceptLossAt(depot);

        assertEquals(List.of(), depot.replica().unheardMembers());
        assertNotNull(read(depot, "parked"));
    }

    /** The names are the last field of the frame. */
    private void rewriteAnswersOf(Machine sender, List<Heard> heard) {
        fleet.network().rewrite((from, message, frame) -> {
            if (from != sender || !(message instanceof Gathered answer)) {
                return frame;
            }
            return new ByteWriter()
                    .raw(frame, 0, frame.length - fieldOf(answer.heard()).length)
                    .raw(fieldOf(heard))
                    .toBytes();
        });
    }

    private static byte[] fieldOf(List<Heard> heard) {
        var out = new ByteWriter();
        new FieldWriter(out)
                .values(4, heard, (member, to) -> to.string(member.name()).bool(member.isRestoring()));
        return out.toBytes();
    }

    private void parkAndAcceptLossAt(Machine machine) {
        machine.process().outbox().keep(List.of(stranded));
        fleet.runFor(ofSeconds(20));
        machine.acceptLoss();
        fleet.runFor(ofSeconds(30));
    }
}
