package tideline.simulator.scripted.link;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.log.outbox.Parcel;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.DiskImage;
import tideline.simulator.world.Machine;
import tideline.simulator.world.NetworkRoute;
import tideline.sync.host.Lane;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.wire.Message;

class LateWritesVerdictTest extends Script {
    /** The depot has restarted since that write, so its map names only a clock that the train does not know. */
    @RepeatedTest(SEEDS)
    void aTrainOnAnOldDiskDoesNotOfferItsDepotAWriteThatItAdmitsDuringItsInquiry() {
        Machine depot = fleet.addDepot("depot-1");
        Machine train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
        fleet.network().isolate(train);
        DiskImage older = train.backUp();
        save(train, 1);
        DiskImage old = train.backUp();
        train.restore(older);
        save(depot, 1);
        Parcel parcel = depot.process()
                .outbox()
                .read(0, Integer.MAX_VALUE)
                .entries()
                .getLast()
                .parcel();
        for (Machine each : List.of(depot, train)) {
            each.restartWith(each.settings());
            save(each, 1);
        }
        fleet.converge();
        List<Long> offered = new ArrayList<>();
        fleet.listen((machine, event) -> {
            if (machine.equals(train) && event instanceof ReplicaEvent.VerdictGiven given) {
                offered.add(given.verdict().missingWrites());
            }
        });
        fleet.network().setRoute(depot, train, new NetworkRoute(1_000, 10_000, 65_536));
        List.of(Lane.LIVE, Lane.BULK).forEach(lane -> depot.slowDown(lane, 5_000, 5_001));
        train.restore(old);
        train.start();

        runUntilReceived(train, 1, Message.Request.class::isInstance);
        train.process().outbox().keep(List.of(parcel));

        fleet.runUntil(() -> !offered.isEmpty());
        assertEquals(List.of(1L), offered);
        finish();
    }
}
