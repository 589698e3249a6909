package tideline.sync.commit;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import tideline.clock.CausalContext;
import tideline.sync.commit.RemoteBatch.Origin;
import tideline.sync.custody.OutboxRoom;
import tideline.sync.host.Environment;

/**
 * Sets aside the streams whose unsettled writes {@link OutboxRoom} keeps out, so that other streams pass them. Each stream's
 * deliveries stay in order. On the loop.
 */
final class ShareWait {
    private static final long RETRY_MILLIS = 500;

    private final Environment env;
    private final OutboxRoom room;
    private final Deque<RemoteBatch> ready;
    private final Runnable onReady;
    private final Deque<RemoteBatch> waiting = new ArrayDeque<>();
    private final Set<Origin> origins = new HashSet<>();

    /** @param ready the committer's queue, which this takes deliveries from and returns them to */
    ShareWait(Environment env, OutboxRoom room, Deque<RemoteBatch> ready, Runnable onReady) {
        this.env = env;
        this.room = room;
        this.ready = ready;
        this.onReady = onReady;
    }

    /** On the commit lane. */
    List<Origin> mustWaitAmong(List<RemoteBatch> slice) {
        List<RemoteBatch> unsettled = slice.stream()
                .filter(batch ->
                        batch.origin().isFromPeer() && !batch.unsettled().isNone())
                .toList();
        if (unsettled.isEmpty()
                || room.mayLog(
                        unsettled.stream().mapToLong(RemoteBatch::sizeBytes).sum())) {
            return List.of();
        }
        CausalContext logged = env.causalContext(env.newest());
        return unsettled.stream()
                .filter(batch -> !batch.blocks().stream().allMatch(block -> logged.covers(block.ranges())))
                .map(RemoteBatch::origin)
                .toList();
    }

    Deque<RemoteBatch> queueFor(RemoteBatch batch) {
        return origins.contains(batch.origin()) ? waiting : ready;
    }

    void setAside(List<Origin> more) {
        if (origins.isEmpty()) {
            env.loop().schedule(RETRY_MILLIS, this::retry);
        }
        room.noteHeldBack();
        origins.addAll(more);
        List<RemoteBatch> all = List.copyOf(ready);
        ready.clear();
        all.forEach(batch -> queueFor(batch).add(batch));
    }

    private void retry() {
        waiting.stream().filter(batch -> !batch.origin().isClosed()).forEach(ready::add);
        waiting.clear();
        origins.clear();
        onReady.run();
    }
}
