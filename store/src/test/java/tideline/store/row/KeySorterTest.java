package tideline.store.row;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import tideline.base.bytes.ByteWriter;

class KeySorterTest {
    /** Keys are cut from a few stems and changed in places, so they are prefixes of each other, and end in zeros. */
    @Property(tries = 150, shrinking = ShrinkingMode.OFF)
    void ordersAsAStableSortByGroupAndKeyWould(@ForAll Random random) {
        int size = random.nextInt(4) == 0 ? random.nextInt(5_000) : random.nextInt(40);
        int[] groups = random.ints(size, 0, 1 + random.nextInt(3)).toArray();
        byte[][] keys = keys(size, random);
        ByteWriter bytes = new ByteWriter();
        int[] starts = new int[size + 1];
        Arrays.setAll(starts, row -> row == 0 ? 0 : bytes.raw(keys[row - 1]).size());

        var order = new KeySorter(bytes.toBytes(), starts, size, groups, 3);

        Comparator<Integer> byKey = Comparator.<Integer>comparingInt(row -> groups[row])
                .thenComparing(row -> keys[row], Arrays::compareUnsigned);
        List<Integer> wanted = IntStream.range(0, size).boxed().sorted(byKey).toList();
        assertEquals(wanted, IntStream.range(0, size).map(order::rowAt).boxed().toList());
        for (int place = 0; place < size; place++) {
            assertEquals(
                    place + 1 < size && byKey.compare(wanted.get(place), wanted.get(place + 1)) == 0,
                    order.hasKeyOfNext(place));
        }
    }

    private static byte[][] keys(int count, Random random) {
        int longest = 1 + random.nextInt(50);
        int shortest = random.nextBoolean() ? longest : random.nextInt(longest);
        int values = List.of(1, 2, 10, 256).get(random.nextInt(4));
        byte[][] stems = new byte[1 + random.nextInt(3)][longest];
        Arrays.stream(stems).skip(random.nextInt(2)).forEach(random::nextBytes);
        byte[][] keys = new byte[count][];
        for (int row = 0; row < count; row++) {
            keys[row] = Arrays.copyOf(stems[random.nextInt(stems.length)], random.nextInt(shortest, longest + 1));
            for (int changes = random.nextInt(3); changes > 0 && keys[row].length > 0; changes--) {
                keys[row][random.nextInt(keys[row].length)] = (byte) random.nextInt(values);
            }
        }
        return keys;
    }
}
