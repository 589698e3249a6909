package tideline.sync.scrub;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import tideline.base.bytes.MalformedException;
import tideline.clock.CachedCausalContext;
import tideline.clock.CausalContext;
import tideline.record.range.RangeSet;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;
import tideline.sync.model.KeyInterval;
import tideline.sync.wire.Message.CompareRange;
import tideline.sync.wire.Message.RangeDeclined;
import tideline.sync.wire.Message.RangeDigest;
import tideline.sync.wire.Peer;

/**
 * Answers the {@link ComparisonClient}s of its peers, oldest first and one at each tick. So a depot spends no more on
 * this however many trains it has: they are only compared less often.
 */
final class ComparisonServer {
    private final Environment env;
    private final StoreReader store;
    private final Divergences divergences;
    private final Map<Peer, CompareRange> waiting = new LinkedHashMap<>();
    private final Map<Peer, KeyInterval> answered = new LinkedHashMap<>();
    private boolean reading;

    ComparisonServer(Environment env, StoreReader store, Divergences divergences) {
        this.env = env;
        this.store = store;
        this.divergences = divergences;
    }

    void on(Peer peer, CompareRange request) {
        MalformedException.unless(waiting.putIfAbsent(peer, request) == null, "two comparisons at once");
    }

    void onDiffers(Peer peer) {
        if (!(answered.remove(peer) instanceof KeyInterval keys)) {
            throw new MalformedException("a difference in no range");
        }
        divergences.report(peer, keys);
    }

    void forget(Peer gone) {
        waiting.remove(gone);
        answered.remove(gone);
    }

    void onTimer() {
        if (reading || waiting.isEmpty()) {
            return;
        }
        CausalContext shown = env.causalContext(env.store().applied());
        waiting.entrySet().stream()
                .filter(entry -> shown.covers(entry.getValue().map()))
                .findFirst()
                .ifPresent(entry -> answer(entry.getKey(), entry.getValue()));
    }

    private void answer(Peer peer, CompareRange request) {
        reading = true;
        RangeSet scope = peer.scope();
        env.offloadOptional(Lane.BULK, "comparing", () -> digest(request, scope), attempt -> {
            Optional<RangeDigest> read = attempt.flatMap(digest -> digest);
            reading = false;
            if (waiting.remove(peer) == null) {
                return;
            }
            if (read.isEmpty()) {
                peer.send(new RangeDeclined());
            } else if (!env.causalContext(request.map()).covers(env.store().reclaimed())) {
                // A record whose later tombstone is gone would pass for untouched, and differ.
                peer.send(new RangeDeclined());
            } else {
                answered.put(
                        peer, new KeyInterval(request.keys().after(), read.get().through()));
                peer.send(read.get());
            }
        });
    }

    private Optional<RangeDigest> digest(CompareRange request, RangeSet scope) {
        CachedCausalContext common = new CachedCausalContext(env.causalContext(request.map()));
        // Enough that the same range, which has grown a little here, still fits.
        long maxBytes = 2L * env.tuning().readBytes();
        return store.read(
                view -> HashedRange.read(view, scope, request.keys(), maxBytes, stored -> !stored.isWithin(common))
                        .digest());
    }
}
