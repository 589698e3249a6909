package tideline.record.entry;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Numbers one record's field names from 0, in the order met. A contended record has thousands of versions but few lists
 * of names, so a list that was met lately costs one comparison, and no name of it is looked up again.
 */
public final class FieldNumbers {
    /** Most records have a few fields, and hashing a name costs several comparisons. */
    private static final int MAX_SEARCHED = 12;

    private static final int RECENT_LISTS = 4;

    private final List<EntrySlice> names = new ArrayList<>();
    private @Nullable Map<EntrySlice, Integer> index;
    private final @Nullable EntrySlice[] recentLists = new EntrySlice[RECENT_LISTS];
    private final int[][] recentNumbers = new int[RECENT_LISTS][];
    private int nextRecent;

    public EntrySlice name(int number) {
        return names.get(number);
    }

    int numberOf(EntrySlice name) {
        int known = index == null ? names.indexOf(name) : index.getOrDefault(name, -1);
        if (known >= 0) {
            return known;
        }
        names.add(name);
        if (index == null && names.size() > MAX_SEARCHED) {
            index = new HashMap<>();
        }
        while (index != null && index.size() < names.size()) {
            index.put(names.get(index.size()), index.size());
        }
        return names.size() - 1;
    }

    /** Of a version's names, in order. Not a copy. */
    public int[] numbersOf(EntrySlice list) {
        for (int i = 0; i < RECENT_LISTS; i++) {
            if (list.equals(recentLists[i])) {
                return recentNumbers[i];
            }
        }
        int[] numbers = new int[Math.min(list.size(), MAX_SEARCHED)];
        int count = 0;
        for (int from = list.from(), to; from < list.to(); from = to) {
            to = EntrySlice.endOf(list.bytes(), from);
            if (count == numbers.length) {
                numbers = Arrays.copyOf(numbers, 2 * count);
            }
            numbers[count++] = numberOf(new EntrySlice(list.bytes(), from, to));
        }
        numbers = Arrays.copyOf(numbers, count);
        recentLists[nextRecent] = list;
        recentNumbers[nextRecent] = numbers;
        nextRecent = (nextRecent + 1) % RECENT_LISTS;
        return numbers;
    }
}
