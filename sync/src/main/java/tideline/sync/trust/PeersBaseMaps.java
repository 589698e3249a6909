package tideline.sync.trust;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import tideline.base.budget.WeightedCache;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.MalformedException;
import tideline.clock.ClockMap;
import tideline.log.outbox.MapChanges;
import tideline.record.block.BaseMap;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;
import tideline.sync.wire.WireFields;

/**
 * The base maps that one peer sends ahead of its sealed blocks. A train saves them, and any replica checks a train's blocks
 * against them. A few bytes of changes stand for a whole map, so each is decoded only when its turn comes. On the loop.
 */
final class PeersBaseMaps {
    /** A waiting map counts for its bytes and so many more, and a decoded one for its heads and so many more. */
    private static final int ENTRY_WEIGHT = 128;

    private static final int MOST_UNCHECKED_BYTES = 4 << 20;
    private static final int MOST_UNSAVED_BYTES = 32 << 20;
    private static final int MOST_DECODED_HEADS = 1 << 18;

    /** Maps that have yet to be decoded, each as changes from the one before. Thread-safe. */
    private static final class Backlog {
        private final Queue<byte[]> coded = new ArrayDeque<>();
        private ClockMap last;
        private long bytes;

        Backlog(ClockMap first) {
            last = first;
        }

        /** Returns the bytes that are now waiting. */
        synchronized long add(byte[] changes) {
            coded.add(changes);
            return bytes += ENTRY_WEIGHT + changes.length;
        }

        synchronized @Nullable BaseMap next() {
            if (!(coded.poll() instanceof byte[] changes)) {
                return null;
            }
            bytes -= ENTRY_WEIGHT + changes.length;
            last = WireFields.bounded(MapChanges.read(last, new ByteReader(changes)));
            return BaseMap.of(last);
        }

        synchronized long bytes() {
            return bytes;
        }
    }

    private final Environment env;
    private final boolean isFromTrain;
    private final Backlog unchecked;
    private final Backlog unsaved;
    private final WeightedCache<UUID, ClockMap> unlogged =
            new WeightedCache<>(new LinkedHashMap<>(), MOST_DECODED_HEADS, map -> ENTRY_WEIGHT + map.size());

    /** @param first the map that the peer codes its first against */
    PeersBaseMaps(Environment env, ClockMap first, boolean isFromTrain) {
        this.env = env;
        this.isFromTrain = isFromTrain;
        unchecked = new Backlog(first);
        unsaved = new Backlog(first);
    }

    void add(byte[] changes) {
        if (!env.isDepot()) {
            MalformedException.unless(unsaved.add(changes) <= MOST_UNSAVED_BYTES, "too many base maps");
            // The commit lane works in order, so the map is on the disk before the writes that follow it.
            env.runRetryable(Lane.COMMIT, "saving base maps", this::saveSome, _ -> {});
        }
        if (isFromTrain) {
            unchecked.add(changes);
            while (unchecked.bytes() > MOST_UNCHECKED_BYTES && unchecked.next() instanceof BaseMap base) {
                note(base);
            }
        }
    }

    /** Those heads of a base map that the log may lack. Null if the peer has not sent it. */
    @Nullable
    ClockMap unloggedOf(UUID id) {
        while (unlogged.get(id) == null && unchecked.next() instanceof BaseMap base) {
            note(base);
        }
        return unlogged.get(id);
    }

    private void note(BaseMap base) {
        unlogged.put(base.id(), base.map().notPlainlyIn(env.newest()));
    }

    private void saveSome() {
        List<BaseMap> maps = new ArrayList<>();
        for (int heads = 0; heads < MOST_DECODED_HEADS && unsaved.next() instanceof BaseMap base; ) {
            maps.add(base);
            heads += ENTRY_WEIGHT + base.map().size();
        }
        if (!maps.isEmpty()) {
            env.keyring().baseMaps().keep(maps, env.log().extent());
        }
    }
}
