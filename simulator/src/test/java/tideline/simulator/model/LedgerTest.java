package tideline.simulator.model;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tideline.clock.Clock;
import tideline.clock.Tag;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Replaced;
import tideline.record.Write;

class LedgerTest {
    private static final Tag TAG = new Tag(7, 1);

    private final Ledger ledger = new Ledger();

    @BeforeEach
    void logAWrite() {
        ledger.opened(new Clock(TAG.clock(), "depot", List.of()));
        propose(write(1, "40"));
        ledger.logged(write(1, "40"), "depot");
    }

    @Test
    void theVerySameWriteMayBeMadeTwice() {
        propose(write(1, "40"));

        assertEquals(0, ledger.numberOf(write(1, "40")));
    }

    @Test
    void aTagMayNotNameAWriteWithAnotherValueOrStampOrOneThatReplacesOtherValues() {
        assertThrows(Violation.class, () -> propose(write(1, "20")));
        assertThrows(Violation.class, () -> propose(write(2, "40")));
        assertThrows(
                Violation.class, () -> propose(write(1, "40", new Replaced(new Tag(8, 1), List.of("limit"), false))));
    }

    private void propose(Write write) {
        ledger.propose(List.of(write), "depot", WriteSet.EMPTY);
    }

    private static Write write(long stamp, String limit, Replaced... replaces) {
        return new Write(
                TAG,
                stamp,
                Op.PUT,
                Merge.KEEP,
                new Key("notes", "a"),
                List.of(Field.of("limit", limit)),
                List.of(replaces));
    }
}
