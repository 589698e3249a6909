package tideline.simulator.scripted.state;

import static java.time.Duration.ofSeconds;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import tideline.simulator.world.Machine;
import tideline.sync.model.ReplicaSettings;

/** Trains carry signed calls and answers to and from those that list no depot. Here every train asks every other. */
class CarriedAnswersTest extends RollCallScript {
    private Machine distant;

    /** An engine and its coaches, each of which is linked only to the next. */
    private List<Machine> row;

    @BeforeEach
    void coupleUp() {
        fleet.issueCertificates();
        addDepots(2);
        fleet.neighbours(List.of(ReplicaSettings.AUTO));
        distant = fleet.addTrain("distant", "depot-2");
        row = IntStream.range(0, 5)
                .mapToObj(i -> {
                    fleet.neighbours(List.of(ReplicaSettings.AUTO, "car-" + Math.max(0, i - 1)));
                    return i == 0 ? fleet.addTrain("car-0", "depot-1") : fleet.addTrain("car-" + i);
                })
                .toList();
        fleet.runFor(ofSeconds(20));
        save(row.getLast(), 5);
        runUntilCaughtUp(distant);
    }

    @RepeatedTest(SEEDS)
    void theLastCoachAnswersATrainAtAnotherDepot() {
        wipe(distant);

        isRestoredWhole(distant);
    }

    @RepeatedTest(SEEDS)
    void aTrainAtAnotherDepotAnswersTheLastCoach() {
        wipe(row.getLast());

        isRestoredWhole(row.getLast());
    }

    @RepeatedTest(SEEDS)
    void everyCoachIsRestoredThoughAllAreWipedAtOnce() {
        row.subList(1, 5).forEach(this::wipe);

        row.forEach(this::isRestoredWhole);
    }
}
