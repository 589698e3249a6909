package tideline.simulator.scripted.custody;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.scripted.ExpectedToFail;
import tideline.simulator.world.NetworkRoute;
import tideline.sync.wire.ParcelMessage;

/** What a depot verifies when a train brings the writes that its neighbour made one by one in a tunnel. */
class SingleWritesTest extends BadLinkScript {
    private static final int WRITES = 50;

    @RepeatedTest(SEEDS)
    void aParcelThatIsAlreadyHeldIsNotVerified() {
        Runnable writerIsBack = letTheCarrierOutFirst();
        fleet.network().setRoute(carrier, depot, new NetworkRoute(1_500, 6_000, 1 << 20));
        runUntilReceived(
                carrier,
                1,
                message ->
                        message instanceof ParcelMessage.ParcelAck idempotencyRecord && idempotencyRecord.wantsAll());
        writerIsBack.run();
        runUntilCaughtUp(depot);
        assertEquals(0, depot.verifications());

        runUntilReceived(
                depot,
                1,
                message -> message instanceof ParcelMessage.Offer offer
                        && !offer.parcels().isEmpty());
        fleet.runFor(ofSeconds(1));

        assertEquals(0, depot.verifications());
    }

    @RepeatedTest(SEEDS)
    @ExpectedToFail(bug = "N246", saying = "a signature for each write")
    void aLongTunnelCostsFewerSignaturesThanWrites() {
        letTheCarrierOutFirst();
        runUntilCaughtUp(depot);

        assertTrue(depot.verifications() < WRITES, "the depot verified a signature for each write");
    }

    private Runnable letTheCarrierOutFirst() {
        fleet.issueCertificates();
        Runnable exit = putTwoNeighboursInATunnel();
        for (int i = 0; i < WRITES; i++) {
            save(writer, 1);
            runUntilCaughtUp(carrier);
        }
        writer.kill();
        fleet.network().separate(writer, carrier);
        fleet.runFor(ofSeconds(11));
        exit.run();
        return writer::start;
    }
}
