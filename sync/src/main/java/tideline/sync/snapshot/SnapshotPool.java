package tideline.sync.snapshot;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tideline.base.budget.HeapShare;
import tideline.base.disk.Disk;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.record.range.RangeSet;
import tideline.store.api.PreparedSnapshot;
import tideline.store.api.SnapshotReader;
import tideline.store.api.SnapshotRequest;
import tideline.sync.custody.Confirmations;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.roster.PeerDepots;
import tideline.sync.wire.Message.ResumeHints;

/**
 * Finds each waiting peer a snapshot: the one that it had begun, or else a prepared one, or else one made on demand. Of
 * those it makes as few as it can, and one at a time. A new one is trimmed by what all its takers hold, and a peer
 * shares one unless that would more than double what it is sent. So all that need a whole one share it.
 */
public final class SnapshotPool {
    static final String MAKING = "making a snapshot";

    /** Each try scans the store as far as the damage, and may not get past it. */
    private static final long AFTER_DAMAGE_MILLIS = 5_000;

    /** Trains return in groups, and the first waits this long for the others. */
    private static final long GATHER_MILLIS = 300;

    /** How long an unused snapshot that was made on demand waits for a cut receiver to resume it. */
    private static final long KEEP_MILLIS = 30 * 60_000;

    /** The same for one that goes on costing something: old files that it pins, or the work of making it. */
    private static final long KEEP_COSTLY_MILLIS = 30_000;

    private static final long BETWEEN_PASSES_MILLIS = 2_000;
    private static final int MOST_KEPT_IDLE = 2;

    /** A scan reads the whole store, so a peer gets one of its own only once bad luck is an unlikely cause. */
    private static final int MOST_RESTARTS = 3;

    private static final int MOST_PEERS_REMEMBERED = 4_096;

    /** A spool leaves writes half of the room that it finds, or this much. */
    private static final long MOST_KEPT_FREE_BYTES = 256 << 20;

    /** With less room than for such a spool, so many at a time are kept on the heap, each of so many reads' worth. */
    private static final int MOST_ON_HEAP = 2;

    private static final int READS_ON_HEAP = 16;

    /** While others wait for such a place, its takers keep it for this long. They go on from their last key at their next turn. */
    private static final long TURN_MILLIS = 5_000;

    /** A stream that needs a snapshot. */
    interface Taker extends SharedBase.Receiver {
        /** Empty unless it goes on with a transfer that was interrupted. */
        byte[] fromKey();

        ResumeHints hints();

        /** Whether the peer has some of this very snapshot. */
        boolean hasBegun(ServedSnapshot snapshot);

        /** Whether the peer has part of some snapshot. */
        boolean wasInterrupted();

        void begin(ServedSnapshot snapshot);
    }

    private record Opened(SnapshotReader reader, Spool spool) {}
    /** How often in a row a peer has had to begin again at one key. */
    private record Restarts(byte[] key, int count) {}

    private final Environment env;
    private final SharedWithPeerDepots shared;
    private final SnapshotChooser chooser;
    private final List<ServedSnapshot> snapshots = new ArrayList<>();
    private final List<Taker> choosing = new ArrayList<>();
    private final List<Taker> waiting = new ArrayList<>();
    private final Queue<Runnable> estimates = new ArrayDeque<>();
    private int deleting;
    private final SequencedMap<String, Restarts> restarts = new LinkedHashMap<>();
    private boolean starting;
    private boolean diskIsFull;

    /** Whether the first of those waiting has found no room for a spool, on the disk or on the heap. */
    private boolean awaitsPlace;

    public SnapshotPool(Environment env, PeerDepots depots, Confirmations confirmations) {
        shared = new SharedWithPeerDepots(env, depots, confirmations);
        this.env = env;
        this.chooser = new SnapshotChooser(env);
        Disk disk = env.storage().disk();
        disk.list().stream()
                .filter(name -> name.startsWith(SpooledChunks.FILE_PREFIX))
                .forEach(disk::delete);
    }

    /** Deletes the snapshots that are no longer worth their space. */
    public void onTimer(boolean isFull) {
        shared.onTimer();
        diskIsFull = isFull;
        if (awaitsPlace && !waiting.isEmpty() && onHeap().count() >= MOST_ON_HEAP) {
            onHeap().filter(snapshot -> snapshot.isAbandoned() || snapshot.hasHadTurnOf(TURN_MILLIS))
                    .findFirst()
                    .ifPresent(snapshot -> snapshot.chunks().abandon());
        }
        awaitsPlace = false;
        int idle = 0;
        for (ServedSnapshot snapshot : List.copyOf(snapshots.reversed())) {
            // One that the log has left behind is finished for its takers, who can then share the next. Cut short, each
            // would need two scans of its own: one for the keys that it lacks, and one to bring the others level.
            boolean isOnHeap = snapshot.chunks().isOnHeap();
            if ((diskIsFull && !isOnHeap) || ((isOnHeap || !snapshot.isUseful()) && !snapshot.isBeingTaken())) {
                snapshot.chunks().abandon();
            }
            // One that is abandoned does not wait for its takers to leave, since a taker whose disk hangs never does.
            if ((!snapshot.isUnusedFor(0) && !snapshot.isAbandoned())
                    || snapshot.chunks().isBusy()) {
                continue;
            }
            boolean hasExpired = snapshot.isPrepared()
                    ? snapshot.isUnusedFor(KEEP_COSTLY_MILLIS)
                    : ++idle > MOST_KEPT_IDLE || snapshot.isUnusedFor(KEEP_MILLIS);
            if (hasExpired || !snapshot.isUseful()) {
                snapshots.remove(snapshot);
                deleting++;
                snapshot.chunks().delete(() -> deleting--);
            }
        }
        match();
    }

    /** Whether none takes room on the disk. */
    public boolean isEmpty() {
        return snapshots.stream().allMatch(snapshot -> snapshot.chunks().isOnHeap()) && deleting == 0;
    }

    /** Whether a peer is taking one, or is between two of one transfer. */
    public boolean isInUse() {
        return !snapshots.stream().allMatch(snapshot -> snapshot.isUnusedFor(BETWEEN_PASSES_MILLIS));
    }

    /** Whether a peer that the log can serve may be sent a snapshot instead. */
    public boolean mayCompact() {
        return !diskIsFull && shared.isAllShared();
    }

    /** What a snapshot would cost for a peer that holds this. One at a time, since each takes a thread from the senders. */
    public void estimate(CausalContext held, Consumer<SnapshotChooser.Choice> then) {
        estimates.add(() -> {
            ClockMap base = env.store().applied().meet(held);
            boolean mayCompact = mayCompact();
            Supplier<SnapshotChooser.Choice> choose = () -> mayCompact ? chooser.estimate(base) : SnapshotChooser.NEVER;
            env.offloadRetryable(Lane.BULK, MAKING, choose, choice -> {
                estimates.remove();
                if (!estimates.isEmpty()) {
                    estimates.element().run();
                }
                then.accept(choice.orElse(SnapshotChooser.NEVER));
            });
        });
        if (estimates.size() == 1) {
            estimates.element().run();
        }
    }

    /** Scans go one at a time, so this is true only if the peer can share one, or if no other is wanted. */
    public boolean delaysNobody(CausalContext held) {
        return snapshots.stream()
                        .anyMatch(snapshot -> snapshot.suits(held, RangeSet.ALL) && snapshot.isWorthSharing(held))
                || (waiting.isEmpty()
                        && snapshots.stream()
                                .noneMatch(snapshot -> snapshot.isBeingMade() && !snapshot.isUnusedFor(0)));
    }

    void await(Taker taker) {
        if (begunBy(taker).isEmpty() && !isStuckInShard(taker)) {
            choosing.add(taker);
            ClockMap base = env.store().applied().meet(taker.held());
            RangeSet ranges = taker.peer().scope();
            env.offloadRetryable(
                    Lane.BULK,
                    MAKING,
                    () -> Optional.ofNullable(chooser.openPrepared(base, taker.fromKey(), ranges)),
                    prepared -> onChosen(taker, base, prepared.flatMap(found -> found)));
        } else {
            waiting.add(taker);
            match();
        }
    }

    void leave(Taker taker) {
        choosing.remove(taker);
        waiting.remove(taker);
    }

    /**
     * A prepared snapshot is soon forgotten, and the next starts at the last whole shard. A peer whose stays are too short
     * for one needs a snapshot that is kept for it, and that it can resume at any chunk.
     */
    private boolean isStuckInShard(Taker taker) {
        Restarts last = restarts.remove(taker.peer().name());
        int count = last != null && taker.wasInterrupted() && Arrays.equals(last.key(), taker.fromKey())
                ? last.count() + 1
                : 0;
        restarts.put(taker.peer().name(), new Restarts(taker.fromKey(), count));
        if (restarts.size() > MOST_PEERS_REMEMBERED) {
            restarts.pollFirstEntry();
        }
        return count > MOST_RESTARTS || taker.hints().needsSmallSteps();
    }

    private void onChosen(Taker taker, ClockMap base, Optional<PreparedSnapshot> prepared) {
        if (choosing.remove(taker)) {
            waiting.add(taker);
        }
        prepared.ifPresent(found -> {
            var scope = new ServedSnapshot.Scope(
                    base, found.map(), taker.fromKey(), taker.peer().scope());
            add(env.host().random().nextLong(), scope, new PreparedChunks(env, found), List.of(taker));
        });
        match();
    }

    private void match() {
        for (Taker taker : List.copyOf(waiting)) {
            begunBy(taker).or(() -> sharedWith(taker)).ifPresent(snapshot -> give(snapshot, taker));
        }
        for (ServedSnapshot snapshot : snapshots) {
            if (snapshot.isBeingMade() && snapshot.isUnusedFor(waiting.isEmpty() ? KEEP_COSTLY_MILLIS : 0)) {
                snapshot.chunks().abandon();
            }
        }
        boolean isFreeingRoom =
                snapshots.stream().anyMatch(snapshot -> snapshot.isCutShort() && snapshot.isUnusedFor(0));
        if (!waiting.isEmpty()
                && !starting
                && !awaitsPlace
                && !isFreeingRoom
                && snapshots.stream().noneMatch(ServedSnapshot::isBeingMade)) {
            starting = true;
            env.loop().schedule(env.storeHealth().damage() == null ? GATHER_MILLIS : AFTER_DAMAGE_MILLIS, this::start);
        }
    }

    private Optional<ServedSnapshot> begunBy(Taker taker) {
        return snapshots.stream()
                .filter(snapshot -> taker.hasBegun(snapshot)
                        && snapshot.suits(taker.held(), taker.peer().scope()))
                .findFirst();
    }

    private Optional<ServedSnapshot> sharedWith(Taker taker) {
        return snapshots.reversed().stream()
                .filter(snapshot -> taker.fromKey().length == 0
                        && snapshot.suits(taker.held(), taker.peer().scope()))
                .filter(snapshot -> snapshot.isWorthSharing(taker.held()))
                .findFirst();
    }

    private void give(ServedSnapshot snapshot, Taker taker) {
        if (waiting.remove(taker)) {
            taker.begin(snapshot);
        }
    }

    private void start() {
        if (waiting.isEmpty()) {
            starting = false;
            return;
        }
        List<Taker> takers = thoseLikeTheFirst();
        ClockMap base = new SharedBase(env).of(takers);
        byte[] fromKey = takers.getFirst().fromKey();
        // One that starts in the middle is shared with nobody.
        ClockMap knownClocks =
                fromKey.length == 0 ? ClockMap.EMPTY : takers.getFirst().hints().knownClocks();
        var request = new SnapshotRequest(
                base, fromKey, knownClocks, takers.getFirst().peer().scope());
        long id = env.host().random().nextLong();
        String fileName = SpooledChunks.FILE_PREFIX + Long.toHexString(id);
        boolean mayUseHeap = onHeap().count() < MOST_ON_HEAP;
        boolean isFull = diskIsFull;
        Supplier<Spool> spools = () -> openSpool(fileName, mayUseHeap, isFull);
        Supplier<Optional<Opened>> attempt =
                () -> mayUseHeap || hasRoomOnDisk(isFull) ? Optional.of(open(spools, request)) : Optional.empty();
        env.offloadRetryable(Lane.BULK, MAKING, attempt, opened -> {
            starting = false;
            awaitsPlace = opened.filter(Optional::isEmpty).isPresent();
            if (opened.flatMap(found -> found).orElse(null) instanceof Opened(var reader, var spool)) {
                env.report(new ReplicaEvent.ScanBegun(takers.getFirst().peer().name()));
                var scope = new ServedSnapshot.Scope(reader.base(), reader.map(), fromKey, request.ranges());
                add(id, scope, new SpooledChunks(env, reader, spool), takers);
                match();
            }
        });
    }

    private void add(long id, ServedSnapshot.Scope scope, ChunkSource chunks, List<Taker> takers) {
        ServedSnapshot made = new ServedSnapshot(env, id, scope, chunks);
        snapshots.add(made);
        // However large it has turned out, or they could wait for ever while one after another is made.
        takers.stream()
                .filter(taker -> made.suits(taker.held(), taker.peer().scope()))
                .forEach(taker -> give(made, taker));
    }

    private Stream<ServedSnapshot> onHeap() {
        return snapshots.stream().filter(snapshot -> snapshot.chunks().isOnHeap());
    }

    /** For a spool of a few chunks. */
    private boolean hasRoomOnDisk(boolean isFull) {
        return !isFull
                && env.storage().disk().usableBytes() / 2 >= 4L * env.tuning().readBytes();
    }

    private Opened open(Supplier<Spool> spools, SnapshotRequest request) {
        SnapshotReader reader = env.store().readSnapshot(request);
        try {
            return new Opened(reader, spools.get());
        } catch (RuntimeException failure) {
            reader.close();
            throw failure;
        }
    }

    /** The heap is the share of prepared snapshots, of which none is made on such a disk. */
    private Spool openSpool(String fileName, boolean mayUseHeap, boolean isFull) {
        Disk disk = env.storage().disk();
        long roomBytes = disk.usableBytes() / 2;
        long heapBytes =
                Math.min((long) READS_ON_HEAP * env.tuning().readBytes(), HeapShare.PREPARING.bytes() / MOST_ON_HEAP);
        return mayUseHeap && (isFull || roomBytes < heapBytes)
                ? new Spool.OnHeap(heapBytes)
                : new Spool.OnDisk(disk, fileName, disk.open(fileName), Math.min(roomBytes, MOST_KEPT_FREE_BYTES));
    }

    /** One that goes on from the middle of the keys is like no other, and those that need it whole go by themselves. */
    private List<Taker> thoseLikeTheFirst() {
        Taker first = waiting.getFirst();
        long writes = first.missingWrites();
        ClockMap reclaimed = env.store().reclaimed();
        boolean isTrimmed = first.held().covers(reclaimed);
        return first.fromKey().length > 0
                ? List.of(first)
                : waiting.stream()
                        .filter(taker ->
                                taker.fromKey().length == 0 && taker.held().covers(reclaimed) == isTrimmed)
                        .filter(taker ->
                                taker.peer().scope().equals(first.peer().scope()))
                        .filter(taker -> taker.missingWrites() * 4 <= writes * 5)
                        .filter(taker -> writes * 4 <= taker.missingWrites() * 5)
                        .toList();
    }
}
