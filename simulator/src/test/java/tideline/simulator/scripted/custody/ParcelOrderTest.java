package tideline.simulator.scripted.custody;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.scripted.Yard;
import tideline.simulator.world.Machine;
import tideline.sync.host.Lane;
import tideline.sync.wire.ParcelMessage.ParcelAck;

/** A write that overtakes an earlier one of its clock stays parked for good if the writer's disk is lost at that moment. */
class ParcelOrderTest extends Yard {
    private int acks;

    @RepeatedTest(SEEDS)
    void writesThatAreSavedWhileParcelsAreBeingPackedAreNotOvertaken() {
        fleet.issueCertificates();
        fleet.addDepot("depot-1");
        List<Machine> trains = addYard(2, "depot-1");
        fleet.cutOffFromDepots(trains);
        fleet.runFor(ofSeconds(15));
        Machine writer = trains.getFirst();
        writer.slowDown(Lane.LIVE, 20, 40);
        fleet.network().eavesdrop((_, to, message) -> {
            if (to == writer && message instanceof ParcelAck ack) {
                acks++;
                assertTrue(ack.kept().spans().size() <= 1, ack::toString);
            }
        });

        writeEvery(ofMillis(10));
        keepWriting(writer);
        fleet.runFor(ofSeconds(3));

        assertTrue(acks > 10);
        finish();
    }
}
