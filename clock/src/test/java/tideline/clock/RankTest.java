package tideline.clock;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofMinutes;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RankTest {
    private static final long START_MILLIS = 1_800_000_000_000L;
    private static final int TRIALS = 200_000;

    private final Random random = new Random(1);

    /** Neither has seen the other's write. Each may have seen an earlier one that followed the wrong stamp. */
    @Test
    void theLaterOfTwoWritesThatFollowAStampFromFarAheadAlwaysWins() {
        for (Duration ahead : List.of(ofMinutes(90), ofHours(10), ofDays(12), ofDays(31), ofDays(365), ofDays(3_650))) {
            for (int i = 0; i < TRIALS; i++) {
                long start = START_MILLIS + random.nextLong(1L << 36);
                Rank original = at(start + ahead.toMillis()).plus(random.nextInt(1_000));
                long apart = random.nextBoolean() ? ofHours(1).toMillis() : 1;
                long first = start + random.nextLong(1, ahead.minusMinutes(1).toMillis());
                Rank derived = after(original, random.nextLong(start, first));
                Rank earlier = after(random.nextBoolean() ? original : derived, first);

                assertTrue(after(random.nextBoolean() ? original : derived, first + apart)
                        .isAbove(earlier));
            }
        }
    }

    @Test
    void aBurstOfWritesLosesToOneThatIsTwoMillisecondsLater() {
        Rank rank = at(START_MILLIS + ofHours(10).toMillis());
        Rank later = after(rank, START_MILLIS + 2);
        for (int i = 0; i < 100_000; i++) {
            rank = after(rank, START_MILLIS);
        }

        assertTrue(later.isAbove(rank));
    }

    @Test
    void theLaterWriteWinsAndRanksStayLegalHoweverManyWrongClocksCameBefore() {
        Rank rank = Rank.LOWEST;
        for (int days = 30; days > 0; days--) {
            rank = after(rank, START_MILLIS + ofDays(days).toMillis());
            Rank busy = after(after(rank, START_MILLIS), START_MILLIS);

            assertTrue(after(rank, START_MILLIS + 1).isAbove(busy));
            assertEquals(Optional.of(busy), Rank.parse(busy.toString()));
        }
    }

    @Test
    void aSlowClockMovesAnHonestStampByUnderAQuarterOfASecondAndWithSubstampsNotAtAll() {
        for (int i = 0; i < TRIALS; i++) {
            Rank honest = at(START_MILLIS + random.nextLong(61_000, 1L << random.nextInt(17, 37)));
            Rank plain = honest.next(new WallTime(START_MILLIS).allowingSubstamps(false));

            assertTrue(plain.stamp() > honest.stamp() && Stamps.millis(plain.stamp() - honest.stamp()) < 250);
            assertEquals(List.of(), plain.substamps());
            assertEquals(honest.stamp(), after(honest, START_MILLIS).stamp());
        }
    }

    @Test
    void textThatIsNoLegalRankIsRefused() {
        for (String text :
                List.of("", "-1", "1+", "+1", "1++2", "1+x", "1+9999999999999999999", "1" + "+2".repeat(9))) {
            assertEquals(Optional.empty(), Rank.parse(text), text);
        }
    }

    private static Rank at(long millis) {
        return Rank.of(Stamps.next(0, millis));
    }

    /** By a writer that has heard no other clock. */
    private static Rank after(Rank seen, long millis) {
        Rank rank = seen.next(new WallTime(millis));
        assertTrue(rank.isAbove(seen));
        return rank;
    }
}
