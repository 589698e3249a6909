package tideline.server;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;
import tideline.server.HeapTrimmer.Heap;

class HeapTrimmerTest {
    private static final Heap TRIMMED = new Heap(250, 100);

    private Heap heap = TRIMMED;
    private int cycles;

    private final HeapTrimmer trimmer = new HeapTrimmer(450, () -> heap, () -> {
        cycles++;
        heap = TRIMMED;
    });

    @Test
    void aHeapWithinTheLimitIsLeftAlone() {
        assertEquals(0, cyclesIn(30, new Heap(450, 440)));
    }

    @Test
    void aHeapThatKeepsGrowingBackButStaysEmptyIsTrimmedOnlyNowAndThen() {
        assertEquals(3, cyclesIn(30, new Heap(1_200, 200)));
    }

    @Test
    void aLargeHeapThatIsFillingIsTrimmedAtOnce() {
        assertEquals(30, cyclesIn(30, new Heap(1_200, 300)));
    }

    private int cyclesIn(int checks, Heap atEach) {
        for (int check = 0; check < checks; check++) {
            heap = atEach;
            trimmer.check();
        }
        return cycles;
    }
}
