package tideline.sync.scrub;

import java.util.List;
import java.util.function.Predicate;
import tideline.sync.host.DiskRoom;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.ReplicaStatus;
import tideline.sync.retention.LogMaintenance;
import tideline.sync.wire.Message.CheckStore;
import tideline.sync.wire.Message.CompareRange;
import tideline.sync.wire.Message.Comparison;
import tideline.sync.wire.Message.RangeDeclined;
import tideline.sync.wire.Message.RangeDiffers;
import tideline.sync.wire.Message.RangeDigest;
import tideline.sync.wire.Message.StoreChecked;
import tideline.sync.wire.Message.StoreUnsound;
import tideline.sync.wire.Peer;

/**
 * Looks for rot in the background. Reading the log and the store finds bytes that fail their checksums, and comparing
 * with a peer finds records that pass them and are wrong all the same. All of it gives way to a catch-up.
 */
public final class Scrubber {
    /** The links, as far as they matter here. */
    public interface Peers {
        List<Peer> depots();

        List<Peer> all();

        /**
         * Whether these hold, between them, every write which has left the log or cannot be read there. No one of them may
         * ever hold it all, since that could take a snapshot from the damaged store.
         */
        boolean holdCutoff(Predicate<Peer> counts);
    }

    /** Progress is saved whenever the scrub could have taken this many steps: about every two minutes. */
    private static final int STEPS_BETWEEN_SAVES = 256;

    private final Environment env;
    private final Divergences divergences;
    private final LogScrub logScrub;
    private final StoreScrub storeScrub;
    private final ComparisonClient client;
    private final ComparisonServer server;
    private final ScrubThrottle saving;
    private final StoreReplacement replacement;
    private final StoreCheck check;

    public Scrubber(Environment env, LogMaintenance logMaintenance) {
        this.env = env;
        var store = new StoreReader(env);
        replacement = new StoreReplacement(env);
        check = new StoreCheck(env, store);
        divergences = new Divergences(env);
        ScrubProgress saved = ScrubProgress.load(env.storage().disk());
        logScrub = new LogScrub(env, logMaintenance, new ScrubThrottle(env, 31 / 64.0));
        storeScrub = new StoreScrub(env, new ScrubThrottle(env, 32 / 64.0), saved);
        client = new ComparisonClient(env, store, new ScrubThrottle(env, 1 / 64.0), divergences, saved);
        server = new ComparisonServer(env, store, divergences);
        saving = new ScrubThrottle(env, 1.0 / STEPS_BETWEEN_SAVES);
        saving.restFor(0);
    }

    /** Takes the steps that are due. */
    public void advance(ReplicaState state, Peers peers) {
        replacement.tellOfDamage(peers::all);
        if (isCatchingUp(state)) {
            return;
        }
        logScrub.advance();
        if (!env.storeHealth().isLasting()) {
            storeScrub.advance();
            client.advance(peers::depots);
        }
        if (saving.isDue()) {
            ScrubProgress now =
                    new ScrubProgress(storeScrub.position(), client.position(), storeScrub.completedMillis());
            saving.step(
                    Lane.UPKEEP,
                    () -> DiskRoom.suffices(() -> now.save(env.storage().disk())),
                    _ -> 0);
        }
    }

    public void onTimer(ReplicaState state, Peers peers) {
        replacement.onTimer(peers::all, peers::holdCutoff);
        check.onTimer();
        if (!env.storeHealth().isLasting() && !isCatchingUp(state)) {
            server.onTimer();
        }
    }

    public void on(Peer peer, Comparison message) {
        switch (message) {
            case CompareRange request -> server.on(peer, request);
            case RangeDigest digest -> client.on(peer, digest);
            case RangeDeclined _ -> client.forget(peer);
            case RangeDiffers _ -> server.onDiffers(peer);
            case StoreUnsound _ -> replacement.onUnsound(peer);
            case CheckStore _ -> check.onAsked(peer);
            case StoreChecked _ -> {}
        }
    }

    public void onLinkClosed(Peer peer) {
        client.forget(peer);
        server.forget(peer);
        replacement.forget(peer);
        check.forget(peer);
    }

    public ReplicaStatus.Scrub describe() {
        long completedMillis = storeScrub.completedMillis();
        return new ReplicaStatus.Scrub(
                logScrub.checkedBytes() + storeScrub.checkedBytes(),
                completedMillis == 0 ? null : completedMillis,
                logScrub.faults(),
                env.storeHealth().damage() != null,
                client.comparedRecords(),
                divergences.count(),
                divergences.last());
    }

    private static boolean isCatchingUp(ReplicaState state) {
        return state == ReplicaState.CATCHING_UP || state == ReplicaState.RESTORING;
    }
}
