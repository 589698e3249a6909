package tideline.server.api.call;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tideline.base.budget.HeapShare;
import tideline.clock.ClockMap;
import tideline.query.scan.ScanHelpers;
import tideline.record.Key;
import tideline.record.entry.EntrySource;
import tideline.record.entry.StoredRecord;
import tideline.record.range.RangeSet;
import tideline.record.range.Scope;
import tideline.store.api.KeyLayout;
import tideline.store.api.RecordCursor;
import tideline.store.api.View;

/** A view that asks before each step whether its reader should pause, and frees its cursors' memory if so. */
final class PacedView implements View {
    interface Pace {
        /** Throws if the read should end here. */
        void requireWanted() throws IOException;

        /** The read expects to take this much longer. */
        default void foresee(long nanos) throws IOException {}

        default void pauseIfDue(Runnable beforePausing) throws IOException {}

        /** Returns whether the read may have the wide window until it next pauses, and waits for that if it may. */
        default boolean awaitWideWindow() throws IOException {
            return false;
        }
    }

    /** What each running read may take to merge a large record. */
    private static final long WINDOW_BYTES = Math.clamp(HeapShare.READERS.bytes() / 15, 2 << 20, 8 << 20);

    /** One read at a time may have this, for a record of so many fields that it takes many windows. */
    private static final long WIDE_WINDOW_BYTES =
            Math.max(HeapShare.READERS.bytes() * 2 / 3, Math.min(24 << 20, HeapShare.heapBytes() / 10));

    private final View view;
    private final Pace pace;
    private final List<RecordCursor> open = new ArrayList<>();
    private boolean mayPause = true;

    /** Takes over the view. */
    PacedView(View view, Pace pace) {
        this.view = view;
        this.pace = pace;
    }

    @Override
    public Scope scope() {
        return view.scope();
    }

    @Override
    public ClockMap applied() {
        return view.applied();
    }

    @Override
    public RangeSet shownRanges() {
        return view.shownRanges();
    }

    @Override
    public KeyLayout layout() {
        return view.layout();
    }

    @Override
    public long step() {
        return view.step();
    }

    @Override
    public long highestStamp() {
        return view.highestStamp();
    }

    @Override
    public StoredRecord find(Key key) {
        pauseIfDue();
        return interruptible(view.find(key));
    }

    @Override
    public RecordCursor scan(String collection, String idPrefix, String afterId) {
        return new PacedCursor(view.scan(collection, idPrefix, afterId));
    }

    @Override
    public RecordCursor all(@Nullable Key after) {
        return new PacedCursor(view.all(after));
    }

    @Override
    public void close() {
        view.close();
    }

    /** Merging a large record can take minutes. It cannot pause, since it holds memory, but it can be given up. */
    private StoredRecord interruptible(StoredRecord record) {
        return record.readWithin(InterruptibleSource::new, WINDOW_BYTES, this::wideWindowBytes);
    }

    private long wideWindowBytes() {
        try {
            return mayPause && pace.awaitWideWindow() ? WIDE_WINDOW_BYTES : WINDOW_BYTES;
        } catch (IOException e) {
            throw new Interruption(e);
        }
    }

    <T> T withoutPausing(Supplier<T> work) {
        mayPause = false;
        try {
            return work.get();
        } finally {
            mayPause = true;
        }
    }

    @Nullable
    ScanHelpers helpersFrom(HelperThreads threads) {
        return threads.lendTo(view, this::pauseIfDue, nanos -> {
            try {
                pace.foresee(nanos);
            } catch (IOException e) {
                throw new Interruption(e);
            }
        });
    }

    void requireWanted() {
        try {
            pace.requireWanted();
        } catch (IOException e) {
            throw new Interruption(e);
        }
    }

    void pauseIfDue() {
        try {
            pace.requireWanted();
            if (mayPause) {
                pace.pauseIfDue(() -> open.forEach(RecordCursor::suspend));
            }
        } catch (IOException e) {
            throw new Interruption(e);
        }
    }

    private final class InterruptibleSource implements EntrySource {
        private final EntrySource source;

        InterruptibleSource(EntrySource source) {
            this.source = source;
        }

        @Override
        public long sizeBytes() {
            return source.sizeBytes();
        }

        @Override
        public ByteBuffer from(long position) {
            requireWanted();
            return source.from(position);
        }
    }

    private final class PacedCursor implements RecordCursor {
        private final RecordCursor cursor;

        PacedCursor(RecordCursor cursor) {
            this.cursor = cursor;
            open.add(cursor);
        }

        @Override
        public boolean next() {
            pauseIfDue();
            return cursor.next();
        }

        @Override
        public Key key() {
            return cursor.key();
        }

        @Override
        public StoredRecord stored() {
            return interruptible(cursor.stored());
        }

        @Override
        public void suspend() {
            cursor.suspend();
        }

        @Override
        public void close() {
            open.remove(cursor);
            cursor.close();
        }
    }
}
