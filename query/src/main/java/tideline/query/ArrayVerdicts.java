package tideline.query;

import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Predicate;

/**
 * What each {@code $elemMatch} has made of each of one record's arrays. Nested conditions whose paths have numbers can
 * reach one array in exponentially many ways, so each looks at an array only once.
 */
final class ArrayVerdicts {
    /** Two bits for each condition: whether it has looked, and whether it found a match. */
    private final IdentityHashMap<List<JsonValue>, BitSet> byArray = new IdentityHashMap<>(1);

    /** @param condition its number, which always comes with the same test */
    boolean anyMatch(int condition, List<JsonValue> elements, Predicate<JsonValue> test) {
        BitSet verdicts = byArray.computeIfAbsent(elements, _ -> new BitSet());
        if (!verdicts.get(2 * condition)) {
            verdicts.set(2 * condition + 1, elements.stream().anyMatch(test));
            verdicts.set(2 * condition);
        }
        return verdicts.get(2 * condition + 1);
    }
}
