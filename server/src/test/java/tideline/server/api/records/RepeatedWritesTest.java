package tideline.server.api.records;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import java.util.LinkedHashSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import tideline.record.Edit;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Precondition;

/** A receipt is read by a later process, so a request must have the same identity in each. */
class RepeatedWritesTest {
    @Test
    void theOrderInWhichAProcessKeepsETagsDoesNotCount() {
        assertEquals(hashIfMatching("a", "b", "c"), hashIfMatching("c", "a", "b"));
        assertNotEquals(hashIfMatching("a", "b", "c"), hashIfMatching("a", "b"));
    }

    @Test
    void anIdentityIsTheSameAsInEarlierReceipts() {
        assertEquals("6836e5c4cbb372c0c75d6f03", hashIfMatching("a"));
    }

    private static String hashIfMatching(String... entityTags) {
        var condition = new Precondition.Unchanged(new LinkedHashSet<>(List.of(entityTags)));
        return RepeatedWrites.hashOf(
                List.of(new Edit(Op.PUT, Merge.KEEP, new Key("c", "1"), List.of(), List.of(), condition)));
    }
}
