package tideline.server.http;

import java.util.concurrent.Semaphore;
import tideline.base.budget.Limit;

/** A limit on how many requests of some kind are under way at once. Nobody queues for it: see {@link Request#join}. */
public record Quota(Limit limit, Semaphore places) {
    public Quota(Limit limit) {
        this(limit, new Semaphore(limit.max()));
    }
}
