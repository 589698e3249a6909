package tideline.clock;

import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/** An array of longs that grows a page at a time, so that it is never copied, and need not be on the heap. */
final class PagedLongs {
    private static final int PAGE_BITS = 13;
    private static final int PAGE_LONGS = 1 << PAGE_BITS;

    private final IntFunction<LongBuffer> newPage;
    private final List<LongBuffer> pages = new ArrayList<>();
    private int size;

    PagedLongs(IntFunction<LongBuffer> newPage) {
        this.newPage = newPage;
    }

    int size() {
        return size;
    }

    long get(int index) {
        return pages.get(index >>> PAGE_BITS).get(index & (PAGE_LONGS - 1));
    }

    void set(int index, long value) {
        pages.get(index >>> PAGE_BITS).put(index & (PAGE_LONGS - 1), value);
    }

    void add(long value) {
        if (size >>> PAGE_BITS == pages.size()) {
            pages.add(newPage.apply(PAGE_LONGS));
        }
        set(size++, value);
    }
}
