package tideline.simulator.store;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;
import tideline.store.api.SnapshotChunk;
import tideline.store.api.SnapshotReader;

/** What a process has open in its store. A real crash closes it all, and a simulated one must, to free RocksDB. */
public final class OpenHandles {
    private final List<Runnable> closers = new ArrayList<>();

    /** Returns what closes it, and forgets it. */
    public Runnable add(Runnable close) {
        closers.add(close);
        return () -> {
            if (closers.remove(close)) {
                close.run();
            }
        };
    }

    public SnapshotReader track(SnapshotReader reader) {
        Runnable closer = add(reader::close);
        return new SnapshotReader() {
            @Override
            public ClockMap map() {
                return reader.map();
            }

            @Override
            public ClockMap base() {
                return reader.base();
            }

            @Override
            public @Nullable SnapshotChunk nextChunk() {
                return reader.nextChunk();
            }

            @Override
            public void close() {
                closer.run();
            }
        };
    }

    public int count() {
        return closers.size();
    }

    public void closeAll() {
        closers.forEach(Runnable::run);
        closers.clear();
    }
}
