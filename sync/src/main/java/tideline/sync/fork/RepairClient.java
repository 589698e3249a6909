package tideline.sync.fork;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.MalformedException;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.record.Key;
import tideline.record.Write;
import tideline.record.origin.RecordRepair;
import tideline.store.api.RangeView;
import tideline.store.api.View;
import tideline.sync.commit.Fork;
import tideline.sync.commit.ForkCopies;
import tideline.sync.fork.ForkWatch.Progress;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;
import tideline.sync.model.KeyInterval;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.wire.ForkMessage.ComparePart;
import tideline.sync.wire.ForkMessage.CompareRecords;
import tideline.sync.wire.ForkMessage.Records;
import tideline.sync.wire.ForkMessage.Row;
import tideline.sync.wire.Peer;

/**
 * Compares every record with a depot's, as fast as it can, and writes again what either of them lacks. Those are ordinary
 * writes, so they also reach every other replica that was like one of the two.
 *
 * <pre>
 * Idle     -> Ready      a pass starts
 * Ready    -> Asked      the next range has been read and hashed
 * Asked    -> Answered   the depot has sent its records where the hashes differ
 * Answered -> Ready      this replica shows the depot's map, and has noted or repaired the records that do differ
 * Answered -> Idle       likewise for the last range</pre>
 */
final class RepairClient {
    /** Each commit of repairs opens some clocks, so those of many ranges are made together. */
    private static final int MOST_GATHERED_RANGES = 16;

    private static final long LONGEST_GATHERING_MILLIS = 500;

    private sealed interface Phase {}

    private record Idle() implements Phase {}

    private record Ready(@Nullable Key after) implements Phase {}

    private record Working() implements Phase {}

    private record Asked(ComparedRange range) implements Phase {}

    /** The range up to {@code through} is done, but for its large records. */
    private record Splitting(@Nullable Key through) implements Phase {}

    private record AskedPart(
            Row own, RecordPart part, @Nullable Key through) implements Phase {}

    private record Piece(Key key, RecordPart part) {}

    private record Answered(PeerRecords records, @Nullable Key through) implements Phase {}

    private record Gathered(@Nullable Key through) implements Phase {}

    private record Closed() implements Phase {}

    private record Hashed(ComparedRange range, List<Long> sums) {}

    private final ForkWatch watch;
    /** Is told the tag of a value that one end lacks. Says whether the repair must look again. */
    private final Predicate<Tag> onDiffering;

    private final Environment env;
    private final Peer peer;
    private final List<PeerRecords> gathered = new ArrayList<>();
    private final Deque<Piece> pieces = new ArrayDeque<>();
    private Phase phase = new Idle();
    private Progress progress = new Progress(ClockMap.EMPTY, null);
    private Runnable whenDone = () -> {};
    /** What the depot must show before it answers. Once it has, it always will. */
    private ClockMap required = ClockMap.EMPTY;

    private Set<String> formerMembers = Set.of();
    private long gatheringSinceMillis;

    RepairClient(ForkWatch watch, Peer peer, Predicate<Tag> onDiffering) {
        this.onDiffering = onDiffering;
        this.watch = watch;
        this.peer = peer;
        env = watch.env;
    }

    boolean isInPass() {
        return !(phase instanceof Idle);
    }

    boolean mayStart() {
        return phase instanceof Idle && isFit() && watch.depotsTurn.take(peer);
    }

    /** @param forked for each clock that is known to be forked, the first tick that may be */
    void start(ClockMap forked, Runnable then) {
        progress = !env.isDepot()
                        && watch.progress instanceof Progress before
                        && before.forked().equals(forked)
                ? before
                : new Progress(forked, null);
        whenDone = then;
        formerMembers = watch.revoked.names();
        goBack();
    }

    void pump() {
        switch (phase) {
            case Ready(Key after) when isFit() && watch.depotsTurn.take(peer) -> ask(after);
            case Answered(var records, Key through) when isFit() && shows(records.map()) -> examine(records, through);
            case Splitting(Key through)
            when isFit() && watch.depotsTurn.take(peer) -> askPart(pieces.remove(), through);
            case Gathered(Key through) when isFit() -> commit(through);
            default -> {}
        }
    }

    void on(Records answer) {
        switch (phase) {
            case Asked(ComparedRange range) -> take(answer, range.rows(), RecordPart.WHOLE, answer.through());
            case AskedPart(Row own, RecordPart part, Key through) -> take(answer, List.of(own), part, through);
            default -> throw new MalformedException("records that nobody asked for");
        }
    }

    void close() {
        phase = new Closed();
        watch.depotsTurn.release(peer);
    }

    private void take(Records answer, List<Row> own, RecordPart part, @Nullable Key through) {
        var read = new KeyInterval(null, answer.through());
        Stream.concat(own.stream(), answer.rows().stream())
                .filter(row -> row.state() == null && !read.endsBefore(row.key()))
                .map(Row::key)
                .distinct()
                .forEach(key -> split(new Piece(key, part)));
        if (answer.buckets().isEmpty()) {
            moveOn(through);
        } else {
            phase = new Answered(PeerRecords.of(peer.name(), own, part, answer), through);
        }
    }

    private void split(Piece piece) {
        piece.part().halves().forEach(half -> pieces.add(new Piece(piece.key(), half)));
    }

    private void askPart(Piece piece, @Nullable Key through) {
        Function<View, Hashed> hash = view -> {
            var row = new Row(piece.key(), piece.part().of(view.find(piece.key())));
            var range = new ComparedRange(new KeyInterval(null, row.key()), List.of(row));
            return new Hashed(range, range.sums());
        };
        read(hash, hashed -> {
            Row own = hashed.range().rows().getFirst();
            if (own.state() == null) {
                split(piece);
                moveOn(through);
            } else {
                phase = new AskedPart(own, piece.part(), through);
                peer.send(new ComparePart(
                        own.key(), piece.part().number(), hashed.sums().get(ComparedRange.bucketOf(own.key()))));
            }
        });
    }

    private boolean isFit() {
        // The ranges that a store is still fetching would look lacked.
        return env.store().scope().held().contains(peer.scope())
                && watch.lost.areAllBack()
                && !watch.confirmations.areInDoubt()
                && !watch.forks.needsOwnParcels()
                && env.storeHealth().damage() == null;
    }

    private boolean shows(ClockMap map) {
        return env.logged().covers(map)
                && env.causalContext(env.store().applied()).covers(map);
    }

    private void goBack() {
        required = env.store().applied();
        gathered.clear();
        pieces.clear();
        phase = new Ready(progress.after());
    }

    private void ask(@Nullable Key after) {
        Function<View, Hashed> hash = view -> {
            ComparedRange range = ComparedRange.read(view, new KeyInterval(after, null), ComparedRange.stepBytes(env));
            return new Hashed(range, range.sums());
        };
        read(hash, hashed -> {
            phase = new Asked(hashed.range());
            peer.send(new CompareRecords(hashed.range().keys(), required, hashed.sums()));
            required = ClockMap.EMPTY;
        });
    }

    /** Most differ only because they are being written, and the commit lane is spared those. */
    private void examine(PeerRecords records, @Nullable Key through) {
        ClockMap forked = progress.forked().union(watch.forks.known());
        read(
                view -> records.repairs(view, forked, formerMembers, env),
                found -> found.ifPresentOrElse(
                        repairs -> {
                            if (mustWaitFor(repairs.values())) {
                                goBack();
                                return;
                            }
                            if (!repairs.isEmpty()) {
                                gatheringSinceMillis = gathered.isEmpty() ? env.nowMillis() : gatheringSinceMillis;
                                gathered.add(records.only(repairs.keySet()));
                            }
                            moveOn(through);
                        },
                        this::goBack));
    }

    private boolean mustWaitFor(Collection<RecordRepair> repairs) {
        boolean mustWait = false;
        for (RecordRepair repair : repairs) {
            for (Write copy : Stream.concat(repair.peersCopies().stream(), repair.ownCopies().stream())
                    .toList()) {
                mustWait |= onDiffering.test(copy.tag());
            }
        }
        return mustWait;
    }

    private void moveOn(@Nullable Key through) {
        if (!pieces.isEmpty()) {
            phase = gathered.isEmpty() ? new Splitting(through) : new Gathered(through);
            return;
        }
        if (!gathered.isEmpty()) {
            boolean isDue = through == null
                    || gathered.size() >= MOST_GATHERED_RANGES
                    || env.nowMillis() - gatheringSinceMillis >= LONGEST_GATHERING_MILLIS;
            phase = isDue ? new Gathered(through) : new Ready(through);
            return;
        }
        progress = new Progress(progress.forked(), through);
        watch.progress = progress;
        phase = through == null ? new Idle() : new Ready(through);
        if (through == null) {
            watch.depotsTurn.release(peer);
            whenDone.run();
        }
    }

    /** The records are looked at again on the commit lane, so that no copy undoes what a client has done meanwhile. */
    private void commit(@Nullable Key through) {
        List<PeerRecords> all = List.copyOf(gathered);
        ClockMap forked = progress.forked().union(watch.forks.known());
        List<PeerRecords> stale = new ArrayList<>();
        gathered.clear();
        phase = new Working();
        LongFunction<List<List<Write>>> plan = chance -> {
            List<RecordRepair> repairs = new ArrayList<>();
            try (View view = RangeView.unlessAll(env.store().view(), peer.scope())) {
                all.forEach(records -> records.repairs(view, forked, formerMembers, env)
                        .ifPresentOrElse(found -> repairs.addAll(found.values()), () -> stale.add(records)));
            }
            return writesOf(repairs, new SplittableRandom(chance));
        };
        watch.forks.found(new Fork.Repair(plan, isLogged -> {
            if (phase instanceof Closed) {
                return;
            }
            if (isLogged && stale.isEmpty()) {
                env.report(new ReplicaEvent.RecordsRepaired(
                        peer.name(),
                        all.stream()
                                .mapToInt(records -> records.states().size())
                                .sum()));
                moveOn(through);
            } else {
                goBack();
            }
        }));
    }

    /** All the writes of each new clock. */
    private List<List<Write>> writesOf(List<RecordRepair> repairs, RandomGenerator ids) {
        List<List<Write>> clocks = new ArrayList<>();
        for (var side :
                List.<Function<RecordRepair, List<Write>>>of(RecordRepair::ownCopies, RecordRepair::peersCopies)) {
            clocks.addAll(ForkCopies.underNewClocks(
                    repairs.stream().map(side).flatMap(List::stream).toList(), env.name(), ids));
        }
        // Of two like tombstones that of the higher clock is kept, and a snapshot would leave out one of the forked
        // clock.
        long clock = Clock.idFor(env.name(), Long.MAX_VALUE - ids.nextLong(1L << 50));
        List<Write> removals = new ArrayList<>();
        repairs.forEach(repair -> removals.addAll(repair.removals(new Tag(clock, removals.size()))));
        if (!removals.isEmpty()) {
            clocks.add(removals);
        }
        return clocks;
    }

    private <T> void read(Function<View, T> work, Consumer<T> then) {
        phase = new Working();
        Supplier<T> inView = () -> {
            try (View view = RangeView.unlessAll(env.store().view(), peer.scope())) {
                return work.apply(view);
            }
        };
        env.offloadOptional(Lane.BULK, "comparing records", inView, result -> {
            if (!(phase instanceof Closed)) {
                result.ifPresentOrElse(then, () -> peer.drop("its records could not be compared"));
                env.changed();
            }
        });
    }
}
