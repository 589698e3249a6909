package tideline.base.budget;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SharesTest {
    @ParameterizedTest
    @ValueSource(longs = {256L << 20, 2L << 30, 64L << 30})
    void theSharesOfTheHeapAddUpToNoMoreThanTheHeap(long heapBytes) {
        long sum = Arrays.stream(HeapShare.values())
                .mapToLong(share -> share.bytesOf(heapBytes))
                .sum();
        assertTrue(sum <= heapBytes, "the shares take " + sum + " of " + heapBytes);
    }

    @Test
    void indexesHave200MegabytesOfTheDefaultHeap() {
        assertEquals(200, HeapShare.INDEXES.bytesOf(2L << 30) >> 20);
    }

    @ParameterizedTest
    @ValueSource(longs = {32L << 20, 20L << 30, 4L << 40})
    void derivedDataLeavesAThirdOfTheDiskToTheLogAndTheStore(long diskBytes) {
        long sum = Arrays.stream(DiskShare.values())
                .mapToLong(share -> share.bytesOf(diskBytes))
                .sum();
        assertTrue(sum <= diskBytes / 3 * 2, "the shares take " + sum + " of " + diskBytes);
    }
}
