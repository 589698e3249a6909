package tideline.simulator.scripted.recovery;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import tideline.clock.Stamps;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.Machine;

/** What a wall clock that is wrong, or that jumps, does to later writes. */
class WrongWallClockTest extends Script {
    private static final long TEN_YEARS_MILLIS = Duration.ofDays(3650).toMillis();

    private Machine depot;
    private Machine train;

    @BeforeEach
    void addFleet() {
        depot = fleet.addDepot("depot-1");
        train = fleet.addTrain("train-1", "depot-1");
        fleet.converge();
    }

    @RepeatedTest(SEEDS)
    void oneWriteFromYearsAheadLeavesTheNewestWinningInEveryOtherRecord() {
        writeFromYearsAhead("spoilt");
        fleet.network().isolate(train);
        for (int n = 0; n < 5; n++) {
            save(train, Op.PUT, Merge.LATEST, "wear", Field.of("um", "100"));
        }
        fleet.runFor(ofSeconds(5));
        save(depot, Op.PUT, Merge.LATEST, "wear", Field.of("um", "900"));

        finish();

        assertEquals(List.of(Field.of("um", "900")), read(train, "wear").body());
    }

    @RepeatedTest(SEEDS)
    void laterWritesToThatRecordStillWin() {
        writeFromYearsAhead("spoilt");
        save(depot, Op.DELETE, Merge.KEEP, "spoilt");
        save(depot, Op.PUT, Merge.LATEST, "spoilt", Field.of("um", "2"));
        finish();
        save(train, Op.PUT, Merge.LATEST, "spoilt", Field.of("um", "3"));

        finish();

        assertEquals(List.of(Field.of("um", "3")), read(depot, "spoilt").body());
    }

    /** That is all that a machine sees of having been reverted together with its memory, while it is cut off. */
    @RepeatedTest(SEEDS)
    void aReplicaWhoseWallClockJumpsUsesNoMoreTagsOfItsClock() {
        save(train, Op.PUT, Merge.KEEP, "before");
        train.jumpWallClock(10_000);
        save(train, Op.PUT, Merge.KEEP, "after");

        finish();

        assertNotEquals(
                read(depot, "before").tag().clock(), read(depot, "after").tag().clock());
        assertEquals(1, depot.status().clockMapEntries());
    }

    private void writeFromYearsAhead(String id) {
        train.jumpWallClock(TEN_YEARS_MILLIS);
        save(train, Op.PUT, Merge.LATEST, id, Field.of("um", "1"));
        train.jumpWallClock(-TEN_YEARS_MILLIS);
        finish();
    }

    @RepeatedTest(SEEDS)
    void aTrainWhoseWallClockIsMinutesSlowStillOutranksAnOlderReading() {
        Machine slow = fleet.addTrain("slow", "depot-1");
        slow.jumpWallClock(-120_000);
        save(depot, Op.PUT, Merge.LATEST, "wear", Field.of("um", "1"));
        finish();
        fleet.network().isolate(train);
        save(train, Op.PUT, Merge.LATEST, "wear", Field.of("um", "100"));
        fleet.runFor(ofSeconds(5));
        save(depot, 1);
        fleet.runFor(ofSeconds(1));
        save(slow, Op.PUT, Merge.LATEST, "wear", Field.of("um", "900"));

        finish();

        assertEquals(List.of(Field.of("um", "900")), read(depot, "wear").body());
    }

    @RepeatedTest(SEEDS)
    void aDepotThatIsYearsAheadAndWritesNothingMovesNoStamp() {
        depot.jumpWallClock(TEN_YEARS_MILLIS);
        fleet.runFor(ofSeconds(3));

        save(train, Op.PUT, Merge.LATEST, "wear", Field.of("um", "1"));

        assertTrue(Stamps.millis(read(train, "wear").stamp()) <= train.wallMillis());
    }

    @RepeatedTest(SEEDS)
    void aDepotThatIsYearsAheadAndWritesMovesNoStampOfItsOnlyTrain() {
        letDepotWriteFromAhead(TEN_YEARS_MILLIS);
        save(train, Op.PUT, Merge.LATEST, "wear", Field.of("um", "1"));
        assertTrue(Stamps.millis(read(train, "wear").stamp()) <= train.wallMillis());
    }

    @RepeatedTest(SEEDS)
    void twoTrainsOutvoteADepotThatIsAnHourAhead() {
        fleet.addTrain("train-2", "depot-1");
        fleet.converge();
        letDepotWriteFromAhead(3_600_000);
        save(train, Op.PUT, Merge.LATEST, "wear", Field.of("um", "1"));
        assertTrue(Stamps.millis(read(train, "wear").stamp()) <= train.wallMillis());
    }

    @RepeatedTest(SEEDS)
    void aTrainThatFollowedItsDepotComesBackOnceAnotherOutvotesIt() {
        letDepotWriteFromAhead(3_600_000);
        save(train, Op.PUT, Merge.LATEST, "misled", Field.of("um", "1"));
        fleet.addTrain("train-2", "depot-1");
        fleet.converge();
        fleet.runFor(ofSeconds(3));
        save(train, Op.PUT, Merge.LATEST, "wear", Field.of("um", "1"));
        assertTrue(Stamps.millis(read(train, "wear").stamp()) <= train.wallMillis());
    }

    @RepeatedTest(SEEDS)
    void aTrainThatHasAgreedWithAClockDoesNotFollowADepotThatRestartsAhead() {
        restartTheDepotAnHourAhead();
        save(train, Op.PUT, Merge.LATEST, "wear", Field.of("um", "1"));
        assertTrue(Stamps.millis(read(train, "wear").stamp()) <= train.wallMillis());
    }

    @RepeatedTest(SEEDS)
    void unlessItsOwnHasBeenSetBackSince() {
        restartTheDepotAnHourAhead();
        train.jumpWallClock(-600_000);
        fleet.runFor(ofSeconds(3));
        save(train, Op.PUT, Merge.LATEST, "wear", Field.of("um", "1"));
        assertTrue(Stamps.millis(read(train, "wear").stamp()) > train.wallMillis() + 600_000);
    }

    @RepeatedTest(SEEDS)
    void norOneThatRestartsRightAndThenStepsAhead() {
        fleet.runFor(ofSeconds(3));
        depot.kill();
        depot.start();
        fleet.converge();
        fleet.runFor(ofSeconds(3));
        letDepotWriteFromAhead(3_600_000);
        save(train, Op.PUT, Merge.LATEST, "wear", Field.of("um", "1"));
        assertTrue(Stamps.millis(read(train, "wear").stamp()) <= train.wallMillis());
    }

    private void restartTheDepotAnHourAhead() {
        fleet.runFor(ofSeconds(3));
        depot.kill();
        depot.jumpWallClock(3_600_000);
        depot.start();
        fleet.converge();
        letDepotWriteFromAhead(0);
    }

    @RepeatedTest(SEEDS)
    void aTrainThatIsAYearSlowGoesByTheClocksThatAgree() {
        requireSlowTrainsToOutrankAnOlderReading(1, TEN_YEARS_MILLIS / 10);
    }

    @RepeatedTest(SEEDS)
    void trainsThatAllWokeLongAgoDoNotOutvoteTheirDepot() {
        requireSlowTrainsToOutrankAnOlderReading(3, 5 * TEN_YEARS_MILLIS);
    }

    @RepeatedTest(SEEDS)
    void theNewestWinsAgainInTheVeryRecordThatWasWrittenFromYearsAhead() {
        writeFromYearsAhead("spoilt");
        fleet.runFor(ofSeconds(3));
        fleet.network().isolate(train);
        for (int n = 0; n < 5; n++) {
            save(train, Op.PUT, Merge.LATEST, "spoilt", Field.of("um", "100"));
        }
        fleet.runFor(ofSeconds(5));
        save(depot, Op.PUT, Merge.LATEST, "spoilt", Field.of("um", "900"));
        finish();
        assertEquals(List.of(Field.of("um", "900")), read(train, "spoilt").body());
    }

    @RepeatedTest(SEEDS)
    void soItDoesIfThatWasAnHourAhead() {
        train.jumpWallClock(3_600_000);
        save(train, Op.PUT, Merge.LATEST, "spoilt", Field.of("um", "1"));
        train.jumpWallClock(-3_600_000);
        finish();
        fleet.runFor(ofSeconds(3));
        fleet.network().isolate(train);
        requireTrainsNewerReadingToWin();
    }

    @RepeatedTest(SEEDS)
    void soItDoesIfTheNewerWriterHasRestartedInATunnel() {
        writeFromYearsAhead("spoilt");
        fleet.runFor(ofSeconds(3));
        fleet.network().isolate(train);
        train.kill();
        train.start();
        requireTrainsNewerReadingToWin();
    }

    private void requireTrainsNewerReadingToWin() {
        for (int n = 0; n < 5; n++) {
            save(depot, Op.PUT, Merge.LATEST, "spoilt", Field.of("um", "100"));
        }
        fleet.runFor(ofSeconds(3));
        save(train, Op.PUT, Merge.LATEST, "spoilt", Field.of("um", "900"));
        finish();
        assertEquals(List.of(Field.of("um", "900")), read(depot, "spoilt").body());
    }

    @RepeatedTest(SEEDS)
    void aSlowTrainGoesByTheAgreedTimeThoughNoStampBearsItOut() {
        Machine slow = fleet.addTrain("slow", "depot-1");
        slow.jumpWallClock(-120_000);
        finish();
        fleet.runFor(ofSeconds(3));
        save(slow, Op.PUT, Merge.LATEST, "wear", Field.of("um", "1"));
        assertTrue(Math.abs(Stamps.millis(read(slow, "wear").stamp()) - depot.wallMillis()) < 2_000);
    }

    /** Every honest stamp seems far ahead to it, and one that it pushed a little into the future would be taken up by all. */
    @RepeatedTest(SEEDS)
    void aClockThatIsSetBackPushesNoStampAhead() {
        for (int n = 0; n < 5; n++) {
            save(depot, Op.PUT, Merge.LATEST, "wear-" + n, Field.of("um", "1"));
            fleet.runFor(ofSeconds(1));
        }
        fleet.network().isolate(train);
        train.jumpWallClock(-86_400_000);
        for (int n = 0; n < 5; n++) {
            save(train, Op.PUT, Merge.LATEST, "wear-" + n, Field.of("um", "2"));
            assertTrue(Stamps.millis(read(train, "wear-" + n).stamp()) <= depot.wallMillis());
        }
    }

    @RepeatedTest(SEEDS)
    void aTrainThatWillBreakTheTieDoesNotFollowItsDepotMeanwhile() {
        letDepotWriteFromAhead(3_600_000);
        Machine newcomer = fleet.addTrain("train-2", "depot-1");
        newcomer.start();
        fleet.runUntil(newcomer::isUp);
        for (int n = 0; n < 60; n++) {
            save(newcomer, Op.PUT, Merge.LATEST, "wear-" + n, Field.of("um", "1"));
            assertTrue(Stamps.millis(read(newcomer, "wear-" + n).stamp()) <= newcomer.wallMillis());
            fleet.runFor(Duration.ofMillis(50));
        }
    }

    private void letDepotWriteFromAhead(long millis) {
        depot.jumpWallClock(millis);
        save(depot, Op.PUT, Merge.LATEST, "spoilt", Field.of("um", "1"));
        finish();
        fleet.runFor(ofSeconds(3));
    }

    private void requireSlowTrainsToOutrankAnOlderReading(int count, long slowMillis) {
        List<Machine> slow = IntStream.range(0, count)
                .mapToObj(n -> fleet.addTrain("slow-" + n, "depot-1"))
                .toList();
        slow.forEach(each -> each.jumpWallClock(-slowMillis));
        finish();
        fleet.network().isolate(train);
        save(train, Op.PUT, Merge.LATEST, "wear", Field.of("um", "100"));
        fleet.runFor(ofSeconds(15));
        save(depot, 1);
        fleet.runFor(ofSeconds(1));
        save(slow.getFirst(), Op.PUT, Merge.LATEST, "wear", Field.of("um", "900"));
        finish();
        assertEquals(List.of(Field.of("um", "900")), read(depot, "wear").body());
    }
}
