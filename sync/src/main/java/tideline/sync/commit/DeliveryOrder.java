package tideline.sync.commit;

import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;

/**
 * Chooses the peers' writes for one commit. Streams take their turns in order of arrival, but returning trains can queue
 * many seconds of uploads, so a few live writes pass those. Each stream's own deliveries stay in order, and no stream relies on
 * another's until they are logged.
 */
final class DeliveryOrder {
    /** Live writes add at most one byte to so many of a slice. */
    private static final int PASSING_ONE_IN = 4;

    private DeliveryOrder() {}

    /** Removes them from the queue. */
    static List<RemoteBatch> takeSlice(Deque<RemoteBatch> queue, long sliceBytes) {
        List<RemoteBatch> slice = new ArrayList<>();
        for (long bytes = 0; bytes < sliceBytes && !queue.isEmpty(); ) {
            slice.add(queue.remove());
            bytes += slice.getLast().sizeBytes();
        }
        long roomBytes = sliceBytes / PASSING_ONE_IN;
        Set<RemoteBatch.Origin> passed = new HashSet<>();
        for (Iterator<RemoteBatch> rest = queue.iterator(); roomBytes > 0 && rest.hasNext(); ) {
            RemoteBatch next = rest.next();
            if (next.backlog() || passed.contains(next.origin()) || next.sizeBytes() > roomBytes) {
                passed.add(next.origin());
            } else {
                rest.remove();
                slice.add(next);
                roomBytes -= next.sizeBytes();
            }
        }
        return slice;
    }
}
