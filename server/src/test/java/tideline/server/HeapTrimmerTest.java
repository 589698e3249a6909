package tideline.server;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class HeapTrimmerTest {
    private long heapBytes;
    private long neededBytes;
    private int cycles;

    private final HeapTrimmer trimmer = new HeapTrimmer(400, () -> heapBytes, () -> {
        cycles++;
        heapBytes = neededBytes;
    });

    @Test
    void aHeapIsTrimmedEachTimeThatItOutgrowsTheLimit() {
        neededBytes = 200;
        checkAt(400, 401, 200, 1_200);
        assertEquals(2, cycles);
    }

    @Test
    void aHeapThatIsNeededIsTrimmedOnlyNowAndThenUnlessItGrows() {
        neededBytes = 800;
        for (int check = 0; check < 40; check++) {
            checkAt(900);
        }
        assertEquals(2, cycles);
        checkAt(900, 1_100);
        assertEquals(4, cycles);
    }

    private void checkAt(long... sizes) {
        for (long size : sizes) {
            heapBytes = size;
            trimmer.check();
        }
    }
}
