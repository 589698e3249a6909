package tideline.server.api.call;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import tideline.server.http.ClientCapacity;
import tideline.store.memtable.StoreChanges;

/** What change feeds and live queries share: their places, and the store's word that it has changed. */
public record Subscribers(StoreChanges changes, Semaphore places, Sleepers feeds, Sleepers liveQueries) {
    public static Subscribers to(StoreChanges changes) {
        var all = new Subscribers(
                changes,
                new Semaphore(ClientCapacity.SUBSCRIBERS),
                new Sleepers(Duration.ofNanos(40_000)),
                new Sleepers(Duration.ofNanos(500_000)));
        changes.listen(all::review);
        return all;
    }

    /** Wakes those that have something to do. */
    public void review() {
        feeds.review();
        liveQueries.review();
    }
}
