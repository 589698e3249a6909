package tideline.server.api.records;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Semaphore;
import tideline.base.budget.Limit;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merged;
import tideline.record.Precondition;
import tideline.record.merge.RecordState;
import tideline.server.api.call.ReadScheduler;
import tideline.server.http.Quota;
import tideline.server.http.Request;
import tideline.store.api.Store;
import tideline.store.api.View;

/**
 * Keeps conditional writes from holding up the others. A precondition must be checked in the step that saves its write,
 * where every write waits for it, and it costs as much as reading the record. So heavy requests go one at a time, and
 * their records are first weighed on another thread. Too much is refused.
 *
 * <p>They never queue with readers. A request holds memory that other writes need, so it may wait only for writes.
 */
public final class PreconditionCost {
    /** Checking this much takes about as long as an fsync. */
    private static final int LIGHT_BYTES = 128 << 10;

    /** So many records may be looked up on the request's own thread. */
    private static final int FEW_RECORDS = 16;

    private final Store store;
    private final ReadScheduler scheduler;
    private final Quota underWay = new Quota(Limit.HEAVY_CONDITIONAL_WRITES);
    private final Semaphore heavy = new Semaphore(1, true);

    public PreconditionCost(Store store, ReadScheduler scheduler) {
        this.store = store;
        this.scheduler = scheduler;
    }

    /** Returns once the edits may go to be committed. Call {@link #release} when they have been. */
    void admit(List<Edit> edits, Request request) throws IOException {
        List<Key> keys = edits.stream()
                .filter(edit -> !(edit.precondition() instanceof Precondition.None))
                .map(Edit::key)
                .distinct()
                .toList();
        if (!keys.isEmpty() && !areLight(keys)) {
            request.join(underWay);
            request.acquire(heavy);
            scheduler.onPlatformThread(() -> weigh(keys, request));
        }
    }

    /** Whether the edit's precondition holds at this moment, which promises nothing about its commit. */
    boolean holdsNow(Edit edit, Request request) throws IOException {
        admit(List.of(edit), request);
        try (View view = store.view()) {
            return Precondition.holds(edit.precondition(), () -> view.get(edit.key()));
        } finally {
            release(request);
        }
    }

    void release(Request request) {
        request.release(heavy);
        request.release(underWay.places());
    }

    private boolean areLight(List<Key> keys) {
        if (keys.size() > FEW_RECORDS) {
            return false;
        }
        try (View view = store.view()) {
            long bytes = 0;
            for (Key key : keys) {
                bytes += view.find(key) instanceof RecordState entries ? entries.bytes().length : Integer.MAX_VALUE;
            }
            return bytes <= LIGHT_BYTES;
        }
    }

    /** By what a reader sees, since the size of the stored entries depends on when they were last compacted. */
    private long weigh(List<Key> keys, Request request) throws IOException {
        long bytes = 0;
        try (View view = store.view()) {
            for (Key key : keys) {
                request.requireClient();
                if (view.get(key) instanceof Merged record) {
                    for (Field field : record.body()) {
                        bytes += field.heapBytes();
                        Limit.CONDITIONAL_RECORD_BYTES.require(bytes);
                    }
                    for (Merged.Conflict conflict : record.conflicts()) {
                        bytes += conflict.field().heapBytes();
                        Limit.CONDITIONAL_RECORD_BYTES.require(bytes);
                    }
                }
            }
        }
        return bytes;
    }
}
