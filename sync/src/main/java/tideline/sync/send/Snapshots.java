package tideline.sync.send;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;
import tideline.clock.Coverage;
import tideline.clock.Tag;
import tideline.log.Disk;
import tideline.record.DiskFullException;
import tideline.store.SnapshotReader;
import tideline.sync.host.Lane;
import tideline.sync.local.Context;

/**
 * Finds each waiting peer a snapshot, making as few as it can and one at a time. A new one is trimmed by what all its
 * takers hold, and a peer shares one unless that would more than double what it is sent.
 */
public final class Snapshots {
    /** Trains return in groups, and the first waits this long for the others. */
    private static final long GATHER_MILLIS = 300;

    /** How long an unused snapshot waits for a cut receiver to resume it. */
    private static final long KEEP_MILLIS = 30 * 60_000;

    private static final int MOST_KEPT_IDLE = 2;

    private record Opened(SnapshotReader reader, Disk.File file) {}

    private record Attempt(@Nullable Opened opened) {}

    private final Context context;
    private final List<Snapshot> snapshots = new ArrayList<>();
    private final List<SnapshotSender> waiting = new ArrayList<>();
    private boolean starting;

    Snapshots(Context context) {
        this.context = context;
        Disk disk = context.storage().disk();
        disk.list().stream()
                .filter(name -> name.startsWith(Snapshot.FILE_PREFIX))
                .forEach(disk::delete);
    }

    /** Deletes the snapshots that are no longer worth their space. */
    public void tick(boolean diskIsFull) {
        int idle = 0;
        for (Snapshot snapshot : List.copyOf(snapshots.reversed())) {
            if (diskIsFull || !snapshot.isUseful()) {
                snapshot.abandon();
            }
            if (snapshot.isIdleFor(0)
                    && (++idle > MOST_KEPT_IDLE || !snapshot.isUseful() || snapshot.isIdleFor(KEEP_MILLIS))) {
                snapshots.remove(snapshot);
                snapshot.delete();
            }
        }
        match();
    }

    void await(SnapshotSender sender) {
        waiting.add(sender);
        match();
    }

    void leave(SnapshotSender sender) {
        waiting.remove(sender);
    }

    private void match() {
        for (SnapshotSender sender : List.copyOf(waiting)) {
            snapshots.stream()
                    .filter(snapshot -> snapshot.suits(sender.held()))
                    .filter(snapshot -> sender.hasBegun(snapshot) || snapshot.isWorthSharing(sender.held()))
                    .reduce((chosen, newer) -> sender.hasBegun(chosen) ? chosen : newer)
                    .ifPresent(snapshot -> give(snapshot, sender));
        }
        if (!waiting.isEmpty() && !starting && snapshots.stream().noneMatch(Snapshot::isBeingMade)) {
            starting = true;
            context.loop().schedule(GATHER_MILLIS, this::start);
        }
    }

    private void give(Snapshot snapshot, SnapshotSender sender) {
        if (waiting.remove(sender)) {
            sender.begin(snapshot);
        }
    }

    private void start() {
        if (waiting.isEmpty()) {
            starting = false;
            return;
        }
        List<SnapshotSender> takers = thoseLikeTheFirst();
        ClockMap base = sharedBase(takers);
        long id = context.host().random().nextLong();
        context.loop().offload(Lane.BULK, () -> open(id, base), attempt -> {
            starting = false;
            if (attempt.opened() instanceof Opened(var reader, var file)) {
                Snapshot made = new Snapshot(context, id, base, reader, file);
                snapshots.add(made);
                // However large it has turned out, or they could wait for ever while one after another is made.
                takers.stream().filter(taker -> made.suits(taker.held())).forEach(taker -> give(made, taker));
                match();
            }
        });
    }

    private Attempt open(long id, ClockMap base) {
        try {
            Disk.File file = context.storage().disk().open(Snapshot.fileName(id));
            return new Attempt(new Opened(context.store().readSnapshot(base), file));
        } catch (DiskFullException _) {
            return new Attempt(null);
        }
    }

    private List<SnapshotSender> thoseLikeTheFirst() {
        long first = waiting.getFirst().missingWrites();
        return waiting.stream()
                .filter(sender -> sender.missingWrites() * 4 <= first * 5 && first * 4 <= sender.missingWrites() * 5)
                .toList();
    }

    private ClockMap sharedBase(List<SnapshotSender> takers) {
        ClockMap applied = context.store().applied();
        ClockMap base = applied;
        for (SnapshotSender taker : takers) {
            base = base.meet(taker.held());
        }
        return withSlack(base, context.coverage(applied));
    }

    /** Trims a fiftieth less than it could, so that it also suits a latecomer that lost its signal a little sooner. */
    private static ClockMap withSlack(ClockMap base, Coverage applied) {
        return ClockMap.of(base.heads().stream()
                .map(head -> {
                    long slack = (applied.tickOf(head.clock()) - head.tick()) / 50;
                    return new Tag(head.clock(), Math.max(1, head.tick() - slack));
                })
                .toList());
    }
}
