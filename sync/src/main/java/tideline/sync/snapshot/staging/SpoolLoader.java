package tideline.sync.snapshot.staging;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.MalformedException;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.record.block.Block;
import tideline.record.block.Blocks;
import tideline.store.api.SnapshotInstaller;
import tideline.sync.host.Environment;

/**
 * Reads the spool into the store's installer, checks that each entry follows from those before it, and works out the
 * floor. Chunks that have just arrived and chunks found after a restart take this same path. Blocks; for one thread at a
 * time.
 */
final class SpoolLoader {
    /** So that one call does not keep a lane's thread for long. */
    private static final long BATCH_BYTES = 4 << 20;

    /** So that saving the clocks of one call does not hold up a commit for long. */
    static final int BATCH_CLOCKS = 5_000;

    /** @param floor what every key has been brought up to, once those entries are joined with the replica's own writes */
    record Loaded(long entries, ClockMap floor, boolean isJoined) {
        static final Loaded NOTHING = new Loaded(0, ClockMap.EMPTY, false);
    }

    private final Environment env;
    private final TransferSpool spool;
    private @Nullable SnapshotInstaller installer;
    private @Nullable Confinement confinement;
    private long offset;
    private long entries;
    private ClockMap floor = ClockMap.EMPTY;
    private ClockMap appliedAtStart = ClockMap.EMPTY;

    /** The reclaimed maps of the sources whose snapshots had to be joined. */
    private ClockMap joinedBelow = ClockMap.EMPTY;

    /** Of the snapshots of the pass that is under way. */
    private final List<ClockMap> passMaps = new ArrayList<>();

    SpoolLoader(Environment env, TransferSpool spool) {
        this.env = env;
        this.spool = spool;
    }

    /** Loads some more of the spool's first {@code written} entries. */
    Loaded loadUpTo(long written) {
        long offsetLimit = offset + BATCH_BYTES;
        int clocksLimit = env.lineage().size() + BATCH_CLOCKS;
        for (; entries < written && offset < offsetLimit && env.lineage().size() < clocksLimit; entries++) {
            TransferSpool.Found found = spool.read(offset);
            load(found.entry());
            offset = found.next();
        }
        // Also at the install. This only spares the rest of a transfer that is doomed.
        requireNothingGained();
        return new Loaded(entries, floor, !joinedBelow.isEmpty());
    }

    void install() {
        requireNothingGained();
        installer().install(floor);
    }

    /** Leaves the store's staged files, which save the next loader most of its work. */
    void close() {
        if (installer != null) {
            installer.close();
        }
    }

    void discard() {
        (installer == null ? env.store().stageSnapshot() : installer).discard();
    }

    private void load(SpoolEntry entry) {
        if (confinement != null && !(entry instanceof SpoolEntry.Chunk)) {
            confinement.checkHeads();
        }
        switch (entry) {
            case SpoolEntry.Start start -> begin(start);
            case SpoolEntry.Confined(var writer) ->
                confinement = new Confinement(env, installer(), writer, passMaps.getLast(), appliedAtStart);
            case SpoolEntry.Chunk(var bytes) -> loadChunk(bytes);
            case SpoolEntry.KeyReached(var key) -> installer().reach(key);
            case SpoolEntry.End() -> endPass();
            case SpoolEntry.Writes(var blocks) ->
                loadTail(blocks.stream()
                        .map(bytes -> Block.parseFromPeer(bytes, env.isScoped()))
                        .toList());
        }
    }

    private void begin(SpoolEntry.Start start) {
        MalformedException.unless(held().covers(start.base()), "a snapshot trimmed too far");
        if (installer == null) {
            MalformedException.unless(
                    env.causalContext(env.store().applied()).covers(start.applied()),
                    "the store has lost writes since");
            // A crash may bring back a spool that had been thrown away, after which reclaiming went on.
            if (!env.causalContext(start.applied()).covers(env.store().reclaimed())) {
                throw new StaleSnapshotException("it may have values whose tombstones the store has reclaimed since");
            }
            appliedAtStart = start.applied();
            installer = env.store().stageSnapshot(appliedAtStart);
        }
        confinement = null;
        passMaps.add(start.map());
        installer.begin(start.map(), floor);
    }

    private void loadChunk(byte[] chunk) {
        boolean wasJoined = !installer().joinedBelow().isEmpty();
        installer().add(chunk);
        if (confinement != null) {
            confinement.checkChunk();
        }
        if (!passMaps.isEmpty()) {
            passMaps.set(
                    passMaps.size() - 1, passMaps.getLast().union(installer().impliedAtSource()));
        }
        if (!wasJoined && !installer().joinedBelow().isEmpty()) {
            if (!floor.isEmpty()) {
                throw new StaleSnapshotException("a join would not see the values that the first pass staged");
            }
            requireNoPassBelow(installer().joinedBelow());
            joinedBelow = joinedBelow.join(installer().joinedBelow(), env.lineage());
        }
    }

    /**
     * The floor is what all the snapshots of a pass share. Were it below this source's reclaimed map, the second pass would
     * be whole as well, and refused, so the transfer is given up now rather than at the end of the first.
     */
    private void requireNoPassBelow(ClockMap reclaimed) {
        for (ClockMap earlier : passMaps) {
            if (env.lineage().knows(earlier)
                    && !env.causalContext(earlier.join(env.newest(), env.lineage()))
                            .covers(reclaimed)) {
                throw new StaleSnapshotException("it began before its source's tombstones were reclaimed");
            }
        }
    }

    /** A snapshot's clocks come before its rows, so one whose map cannot be placed has brought none. */
    private void endPass() {
        Lineage lineage = env.lineage();
        MalformedException.unless(lineage.knows(passMaps.getLast()), "a clock is unknown");
        ClockMap shared = passMaps.getLast();
        for (ClockMap map : passMaps) {
            shared = lineage.knows(map) ? shared.meet(env.causalContext(map)) : shared;
        }
        floor = floor.join(shared, lineage);
        passMaps.clear();
    }

    private void loadTail(List<Block> blocks) {
        for (Block block : blocks) {
            CausalContext held = held();
            MalformedException.unless(held.admits(block.ranges()), "it would leave a hole");
            block.requireParentsFirst();
            block.ranges().openings().forEach(env.lineage()::add);
            // A value that came again could outlive a tombstone that has been reclaimed.
            List<Block> fresh =
                    held.overlap(block.ranges()) == 0 ? List.of(block) : Blocks.without(List.of(block), held);
            for (Block part : fresh) {
                part.requireReachableStamps(() -> env.countWrites(floor.join(env.newest(), env.lineage())));
                installer().addWrites(List.of(part));
                floor = floor.join(ClockMap.of(part.ranges().lastTags()), env.lineage());
            }

            floor = floor.join(ClockMap.of(block.ranges().lastTags()), env.lineage());
        }
    }

    private void requireNothingGained() {
        if (!joinedBelow.isEmpty()) {
            ClockMap gained = joinedBelow.meet(env.causalContext(env.store().applied()));
            if (!env.causalContext(appliedAtStart).covers(gained)) {
                throw new StaleSnapshotException("another peer has brought values whose tombstones will never come");
            }
        }
    }

    private CausalContext held() {
        CausalContext held = env.causalContext(env.newest());
        held.add(floor);
        return held;
    }

    private SnapshotInstaller installer() {
        if (installer == null) {
            throw new MalformedException("no snapshot has begun");
        }
        return installer;
    }
}
