package tideline.server.api;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;
import tideline.record.Key;
import tideline.record.merge.StoredRecord;
import tideline.store.RecordCursor;
import tideline.store.View;

/** A view that asks before each step whether its reader should pause, and frees its cursors' memory if so. */
final class PacedView implements View {
    interface Pace {
        boolean isPauseDue() throws IOException;

        void pause() throws IOException;
    }

    /** Carries a pace's failure through the view's methods, apart from the store's own failures. */
    static final class Interruption extends RuntimeException {
        private static final long serialVersionUID = 1;

        private final IOException reason;

        Interruption(IOException reason) {
            super(reason);
            this.reason = reason;
        }

        IOException reason() {
            return reason;
        }
    }

    private final View view;
    private final Pace pace;
    private final List<RecordCursor> open = new ArrayList<>();

    /** Takes over the view. */
    PacedView(View view, Pace pace) {
        this.view = view;
        this.pace = pace;
    }

    @Override
    public ClockMap applied() {
        return view.applied();
    }

    @Override
    public StoredRecord find(Key key) {
        pauseIfDue();
        return view.find(key);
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

    private void pauseIfDue() {
        try {
            if (pace.isPauseDue()) {
                open.forEach(RecordCursor::suspend);
                pace.pause();
            }
        } catch (IOException e) {
            throw new Interruption(e);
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
            return cursor.stored();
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
