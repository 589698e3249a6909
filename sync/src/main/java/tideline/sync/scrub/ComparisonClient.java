package tideline.sync.scrub;

import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.MalformedException;
import tideline.record.Key;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;
import tideline.sync.model.KeyInterval;
import tideline.sync.wire.Message.CompareRange;
import tideline.sync.wire.Message.RangeDiffers;
import tideline.sync.wire.Message.RangeDigest;
import tideline.sync.wire.Peer;

/**
 * Goes through the store a range at a time, and compares each with a depot's. It hashes the range, and names the map
 * that it read at. The depot answers once it shows all of that map, and leaves out the records that its further writes
 * have touched. On the rest the two hold the same writes, so any difference is a fault.
 */
final class ComparisonClient {
    private sealed interface Phase {}

    private record Idle() implements Phase {}

    private record Reading(Peer peer) implements Phase {}

    private record Asked(Peer peer, HashedRange range) implements Phase {}

    private final Environment env;
    private final StoreReader store;
    private final ScrubThrottle throttle;
    private final Divergences divergences;
    private Phase phase = new Idle();
    private @Nullable Key after;
    private long comparedRecords;

    ComparisonClient(
            Environment env, StoreReader store, ScrubThrottle throttle, Divergences divergences, ScrubProgress saved) {
        this.env = env;
        this.store = store;
        this.throttle = throttle;
        this.divergences = divergences;
        after = saved.compared();
        throttle.restFor(0);
    }

    void advance(Supplier<List<Peer>> linkedDepots) {
        // A read that failed leaves it reading, with the throttle due again.
        if (phase instanceof Asked || !throttle.isDue()) {
            return;
        }
        List<Peer> depots = linkedDepots.get();
        if (depots.isEmpty()) {
            throttle.restFor(0);
            return;
        }
        phase = new Reading(depots.get(env.host().random().nextInt(depots.size())));
        KeyInterval rest = new KeyInterval(after, null);
        int maxBytes = env.tuning().readBytes();
        throttle.step(
                Lane.BULK,
                () -> store.read(view -> HashedRange.read(view, view.scope().stored(), rest, maxBytes, _ -> false)),
                read -> {
                    phase = phase instanceof Reading(Peer peer) && read.isPresent()
                            ? ask(peer, read.get())
                            : new Idle();
                    return read.map(HashedRange::sizeBytes).orElse(0L);
                });
    }

    void on(Peer from, RangeDigest digest) {
        if (!(phase instanceof Asked(Peer peer, HashedRange range)) || !peer.equals(from)) {
            throw new MalformedException("a digest that nobody asked for");
        }
        phase = new Idle();
        List<HashedRange.Entry> compared = range.entriesIn(digest);
        comparedRecords += compared.size();
        if (HashedRange.sum(compared) != digest.sum()) {
            divergences.report(peer, new KeyInterval(after, digest.through()));
            peer.send(new RangeDiffers());
        }
        after = digest.through();
    }

    /** The link has ended, or the peer has declined. The same range is tried again later. */
    void forget(Peer gone) {
        Peer awaited = switch (phase) {
            case Idle _ -> null;
            case Reading reading -> reading.peer();
            case Asked asked -> asked.peer();
        };
        if (gone.equals(awaited)) {
            phase = new Idle();
        }
    }

    @Nullable
    Key position() {
        return after;
    }

    long comparedRecords() {
        return comparedRecords;
    }

    private static Phase ask(Peer peer, HashedRange range) {
        peer.send(new CompareRange(range.keys(), range.map()));
        return new Asked(peer, range);
    }
}
