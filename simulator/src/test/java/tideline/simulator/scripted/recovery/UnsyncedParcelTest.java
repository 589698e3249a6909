package tideline.simulator.scripted.recovery;

import org.junit.jupiter.api.RepeatedTest;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.simulator.model.Milestone;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.sync.host.Lane;
import tideline.sync.wire.ParcelMessage;

class UnsyncedParcelTest extends Script {
    /** The next process can read such a parcel, although it is only in the kernel's cache. */
    @RepeatedTest(SEEDS)
    void aParcelWhoseFsyncFailedIsOnDiskBeforeTheNextProcessConfirmsIt() {
        cutPowerOnceConfirmed(false);
    }

    @RepeatedTest(SEEDS)
    void evenOnAFullDiskThatCannotOverwrite() {
        cutPowerOnceConfirmed(true);
    }

    private void cutPowerOnceConfirmed(boolean refusesWrites) {
        Machine depot = addDepotWithWitness();
        Machine train = fleet.addTrain("train-1", "depot-1");
        keepWriting(depot);
        fleet.runFor(BEYOND_RETENTION);
        finish();
        Runnable leaveTunnel = fleet.network().isolate(train);
        train.loseStore();
        train.start();
        save(train, Op.PUT, Merge.KEEP, "crack", Field.of("limit", "80"));
        depot.workWithoutDelay();
        fleet.network().setRoute(depot, train, NetworkRoute.slow(3));
        leaveTunnel.run();

        runUntilReceived(
                depot,
                1,
                sent -> sent instanceof ParcelMessage.Offer offer
                        && !offer.parcels().isEmpty());
        depot.failNextSync();
        fleet.runUntil(() -> fleet.milestones().of(Milestone.FAILED_SYNC) > 0);
        depot.slowDown(Lane.COMMIT, 20_000, 20_001);
        depot.disk().lackRoomFor(_ -> refusesWrites);
        depot.start();
        depot.disk().lackRoomFor(_ -> false);
        fleet.runUntil(() -> train.status().unsentWrites() == 0);

        depot.cutPower();
        fleet.scrap(train);
        finish();
    }
}
