package tideline.simulator.scripted.link;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;
import tideline.sync.wire.Message.CompareWrites;

/** Two neighbours in a tunnel link again and again, and no depot has confirmed the writes that they share. */
class NeighbourComparisonTest extends Script {
    private final AtomicInteger hashes = new AtomicInteger();
    private Machine writer;
    private Machine neighbour;

    @BeforeEach
    void compareTwentyWrites() {
        fleet.addDepot("depot-1");
        fleet.neighbours(List.of("writer", "neighbour"));
        writer = fleet.addTrain("writer", "depot-1");
        neighbour = fleet.addTrain("neighbour", "depot-1");
        fleet.converge();
        fleet.cutOffFromDepots(List.of(writer, neighbour));
        fleet.runFor(ofSeconds(25));
        fleet.network().eavesdrop((_, _, message) -> {
            if (message instanceof CompareWrites question) {
                hashes.addAndGet(question.hashes().size());
            }
        });
        share(20);
        assertEquals(20, comparedAfter(this::breakLink));
    }

    @RepeatedTest(SEEDS)
    void theNextLinkComparesOnlyTheLaterWrites() {
        share(5);

        assertEquals(5, comparedAfter(this::breakLink));
        finish();
    }

    /** It may have another disk by now, with other writes under those tags. */
    @RepeatedTest(SEEDS)
    void aNeighbourThatHasRestartedIsAskedAgain() {
        assertEquals(20, comparedAfter(() -> neighbour.restartWith(neighbour.settings())));
        finish();
    }

    private void share(int writes) {
        save(writer, writes);
        fleet.runUntil(() -> neighbour.shown().containsAll(writer.held()));
    }

    private void breakLink() {
        keepInTunnel(ofSeconds(25), neighbour);
    }

    private int comparedAfter(Runnable fault) {
        hashes.set(0);
        fault.run();
        fleet.runFor(ofSeconds(20));
        return hashes.get();
    }
}
