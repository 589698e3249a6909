package tideline.sync.scrub;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;
import tideline.record.Key;
import tideline.store.api.FileCheck;
import tideline.store.api.RecordCursor;
import tideline.store.api.View;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;
import tideline.sync.wire.Message.StoreChecked;
import tideline.sync.wire.Peer;

/**
 * Reads the whole store for peers that want to delete their own copy of its writes, since a map says only what was saved.
 * One pass serves all who had asked before it began. It outlasts their links, which may never stay up for that long.
 */
final class StoreCheck {
    /** How long an answer is kept for a peer whose link has dropped. */
    private static final long KEEP_MILLIS = 10 * 60_000;

    private sealed interface Progress {}

    /** @param logged what the store must show first, or some old writes would lie unread in the log */
    private record Due(ClockMap logged) implements Progress {}

    private record Reading() implements Progress {}

    private record Done(long millis) implements Progress {}

    /** @param last null at the end of the store */
    private record Step(@Nullable Key last) {}

    private final Environment env;
    private final StoreReader store;
    private final Map<String, Progress> byName = new LinkedHashMap<>();
    private final Set<Peer> linked = new LinkedHashSet<>();
    private boolean isReading;

    StoreCheck(Environment env, StoreReader store) {
        this.env = env;
        this.store = store;
    }

    void onAsked(Peer peer) {
        byName.values().removeIf(this::isStale);
        byName.putIfAbsent(peer.name(), new Due(env.newest()));
        linked.add(peer);
    }

    void forget(Peer gone) {
        linked.remove(gone);
    }

    void onTimer() {
        if (byName.isEmpty()) {
            return;
        }
        if (env.storeHealth().damage() != null) {
            // Each has been told, and will ask again on a new link if the damage passes.
            byName.clear();
            linked.clear();
            return;
        }
        byName.values().removeIf(this::isStale);
        byName.entrySet().removeIf(asker -> asker.getValue() instanceof Done && answer(asker.getKey()));
        if (!isReading) {
            var shown = env.causalContext(env.store().applied());
            byName.replaceAll((_, was) -> was instanceof Due(var logged) && shown.covers(logged) ? new Reading() : was);
            if (byName.containsValue(new Reading())) {
                readOn(null);
            }
        }
    }

    private boolean isStale(Progress progress) {
        return progress instanceof Done(long millis) && env.nowMillis() - millis > KEEP_MILLIS;
    }

    private boolean answer(String name) {
        List<Peer> askers =
                linked.stream().filter(peer -> peer.name().equals(name)).toList();
        askers.forEach(linked::remove);
        askers.forEach(peer -> peer.send(new StoreChecked()));
        return !askers.isEmpty();
    }

    /** After a step that fails, the next tick begins again. */
    private void readOn(@Nullable Key after) {
        isReading = true;
        int maxBytes = env.tuning().readBytes();
        env.offloadOptional(Lane.BULK, "scrubbing", () -> store.read(view -> readStep(view, after, maxBytes)), read -> {
            Optional<Step> step = read.flatMap(attempt -> attempt);
            isReading = false;
            if (step.isPresent() && step.get().last() instanceof Key last) {
                readOn(last);
            } else if (step.isPresent()) {
                checkFiles();
            }
        });
    }

    private static Step readStep(View view, @Nullable Key after, int maxBytes) {
        long sizeBytes = 0;
        try (RecordCursor cursor = view.all(after)) {
            while (cursor.next()) {
                sizeBytes += Math.max(HashedRange.LEAST_BYTES, cursor.stored().readThrough());
                if (sizeBytes >= maxBytes) {
                    return new Step(cursor.key());
                }
            }
        }
        return new Step(null);
    }

    /** Some of the records may have come from the store's cache, which a restart would empty. */
    private void checkFiles() {
        isReading = true;
        env.offloadOptional(Lane.BULK, "scrubbing", env.store()::fileChecks, checks -> {
            isReading = false;
            checks.ifPresent(all -> runNext(all.iterator()));
        });
    }

    private void runNext(Iterator<FileCheck> checks) {
        isReading = checks.hasNext();
        if (isReading) {
            env.runRetryable(Lane.BULK, "scrubbing", checks.next().read(), passed -> {
                isReading = false;
                if (passed) {
                    runNext(checks);
                }
            });
        } else {
            byName.replaceAll((_, was) -> was instanceof Reading ? new Done(env.nowMillis()) : was);
        }
    }
}
