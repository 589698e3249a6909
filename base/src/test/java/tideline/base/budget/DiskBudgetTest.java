package tideline.base.budget;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class DiskBudgetTest {
    private static final long DISK_BYTES = 100L << 30;

    private long freeBytes = DISK_BYTES;
    private final DiskBudget budget = new DiskBudget(DISK_BYTES, () -> freeBytes);
    private int piecesHeld;
    private int attempts;

    @ParameterizedTest
    @EnumSource
    void aShareGrowsToItsSizeAndNeverIntoWhatItMustKeepFree(DiskShare share) {
        long most = share.bytesOf(DISK_BYTES);
        assertTrue(budget.hasRoom(share, most - 1, 1));
        assertFalse(budget.hasRoom(share, most - 1, 2));

        freeBytes = share.keepFreeBytes() + 1;
        assertTrue(budget.hasRoom(share, 0, 1));
        assertFalse(budget.hasRoom(share, 0, 2));
    }

    @Test
    void aWriteIsTriedAgainWhileDerivedDataGivesWay() throws IOException {
        piecesHeld = 3;
        budget.register(() -> false);
        budget.register(() -> piecesHeld-- > 0);

        assertEquals("saved", budget.makingRoom(() -> piecesHeld > 0 ? "full" : "saved", "full"::equals));
    }

    @Test
    void aWriteIsRefusedOnceNothingIsLeftToGiveWay() throws IOException {
        budget.register(() -> false);

        assertEquals(2, budget.makingRoom(() -> ++attempts, _ -> true));
    }

    @Test
    void nothingGivesWayToAWriteThatFits() throws IOException {
        piecesHeld = 1;
        budget.register(() -> piecesHeld-- > 0);

        budget.makingRoom(() -> "saved", "full"::equals);

        assertEquals(1, piecesHeld);
    }
}
