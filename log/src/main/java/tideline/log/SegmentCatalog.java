package tideline.log;

import java.util.function.UnaryOperator;

/** Holds the current {@link SegmentIndex}. Changes take turns, and do no IO; readers never wait. */
final class SegmentCatalog {
    private volatile SegmentIndex index;

    SegmentCatalog(SegmentIndex index) {
        this.index = index;
    }

    SegmentIndex index() {
        return index;
    }

    synchronized void change(UnaryOperator<SegmentIndex> change) {
        index = change.apply(index);
    }
}
