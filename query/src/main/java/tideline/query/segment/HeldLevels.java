package tideline.query.segment;

import java.util.concurrent.atomic.AtomicBoolean;

/** Levels whose segments can be read until this is closed, whatever becomes of the index meanwhile. */
public final class HeldLevels implements AutoCloseable {
    private final SegmentLevels levels;
    private final Runnable release;
    private final AtomicBoolean closed = new AtomicBoolean();

    HeldLevels(SegmentLevels levels, Runnable release) {
        this.levels = levels;
        this.release = release;
    }

    public SegmentLevels levels() {
        return levels;
    }

    @Override
    public void close() {
        if (!closed.getAndSet(true)) {
            release.run();
        }
    }
}
