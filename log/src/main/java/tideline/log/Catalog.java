package tideline.log;

import java.util.function.UnaryOperator;

/** Holds the current {@link Index}. Changes take turns, and do no IO; readers never wait. */
final class Catalog {
    private volatile Index index;

    Catalog(Index index) {
        this.index = index;
    }

    Index index() {
        return index;
    }

    synchronized void change(UnaryOperator<Index> change) {
        index = change.apply(index);
    }
}
