package tideline.sync.commit;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteWriter;
import tideline.base.disk.ChecksummedFile;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.log.SalvagedLog;
import tideline.record.Key;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.record.block.Blocks;
import tideline.record.entry.EntrySlice;
import tideline.record.entry.RecordVersion;
import tideline.record.merge.RecordState;
import tideline.record.origin.WriteRemains;
import tideline.store.api.View;
import tideline.sync.host.DiskRoom;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;
import tideline.sync.metadata.LastContact;
import tideline.sync.metadata.Memo;
import tideline.sync.metadata.ReplicaMetadata;

/**
 * This replica's unconfirmed writes in one log that was set aside. A peer may give it their tags without them, if a thief
 * has forged those or this machine has used them twice, and they would then count as held and be deleted.
 *
 * <p>So each is checked against the store once that has its tag. Applying a write again changes nothing. If it would, the
 * store never had it, and what stands of it is written again as in any {@link TagDisputes dispute}.
 */
final class SalvagedOwnWrites {
    private static final String FILE = "checked";
    private static final int MOST_WRITES = 10_000;
    private static final long MOST_BYTES = 8 << 20;

    /** Hours of a train's writes. The replica is restoring while it reads the record of each. */
    private static final long MOST_WITHOUT_MEMO = 200_000;

    /** Once these copies of one clock's writes are logged, all is checked up to that write. */
    private record Round(Tag last, List<Block> copies) {}

    private record Shape(Tag tag, EntrySlice names, long values) {}

    private final Environment env;
    private final TagDisputes disputes;
    private final SalvagedLog log;

    /** As it was when the log was set aside. Without it, the newest writes are taken to be unconfirmed. */
    private final @Nullable ReplicaMetadata memo;

    private ClockMap own;
    private volatile ClockMap checked = ClockMap.EMPTY;

    /** What may have left from salvage since, which that account cannot know of. */
    private volatile ClockMap sent;

    /** The part of that which a peer has acknowledged, since this start. */
    private volatile ClockMap taken = ClockMap.EMPTY;

    private boolean isBusy;

    /** It is tried again, and keeps the log meanwhile, but a damaged store must not keep the replica restoring. */
    private boolean hasFailed;

    private @Nullable Round copying;

    /** Blocks on the disk. No peer may have been heard yet. */
    SalvagedOwnWrites(Environment env, TagDisputes disputes, SalvagedLog log) {
        this.env = env;
        this.disputes = disputes;
        this.log = log;
        memo = log.isSpent() ? null : Memo.load(log.disk());
        own = ownAmong(log.known());
        sent = log.sent();
        if (log.isSpent()) {
            return;
        }
        Optional<ClockMap> saved = ChecksummedFile.parse(log.disk().readIfAble(FILE), ClockMap::readFrom);
        // At the first start, the store has only what came from this disk.
        checked = saved.orElseGet(() -> confirmedBefore().union(ownInStore()));
        if (saved.isEmpty() && !hasChecked(own)) {
            DiskRoom.suffices(() -> save(checked));
        }
    }

    /** Whether the store has tags that have yet to be checked, so that it may lack more than its map says. */
    boolean isChecking() {
        return !hasFailed && isDue();
    }

    /** From any thread, as is the next. */
    boolean hasChecked(ClockMap writes) {
        return env.causalContext(checked).covers(ownAmong(writes));
    }

    /** Whether the log must keep some of these, even if it is in the way of a snapshot that has their tags. */
    boolean neverLeft(ClockMap writes) {
        return neverLeft(writes, taken);
    }

    private boolean neverLeft(ClockMap writes, ClockMap except) {
        return account() instanceof LastContact contact
                && !env.causalContext(checked.union(contact.handedOut()).union(except))
                        .covers(ownAmong(writes));
    }

    /**
     * The log's next blocks for a peer, if that lacks some of these writes. On the upkeep lane, as is the next.
     *
     * <p>A peer that has tags which never left gets none. To send what follows them would be to say that they had.
     */
    List<Block> nextFor(ClockMap writes, CausalContext heldByPeer) {
        CausalContext named = env.causalContext(log.known());
        return heldByPeer.covers(writes.meet(named)) || neverLeft(log.known().meet(heldByPeer), sent)
                ? List.of()
                : log.nextFor(heldByPeer);
    }

    /** Before these leave from any set-aside log, or honest peers would seem to hold forgeries of them. */
    void noteLeaving(ClockMap writes) {
        if (!log.isSpent() && !writes.notPlainlyIn(sent).isEmpty()) {
            log.markSent(sent.union(writes));
            sent = sent.union(writes);
        }
    }

    void noteTaken(ClockMap writes) {
        taken = taken.union(writes);
    }

    /** @param known has all the writes that the log names. The lineage may have learnt of more of their clocks. */
    void tick(ClockMap known) {
        own = ownAmong(known);
        if (isBusy || !disputes.isEmpty()) {
            return;
        }
        if (copying instanceof Round copied) {
            copying = null;
            finish(copied);
        } else if (isDue()) {
            TickSpan span = TickSpan.between(env.causalContext(checked), ownInStore(), env)
                    .getFirst();
            isBusy = true;
            env.offloadRetryable(Lane.UPKEEP, "checking salvaged writes", () -> check(span), round -> {
                isBusy = false;
                hasFailed = round.isEmpty();
                round.ifPresent(this::begin);
            });
        }
    }

    private ClockMap confirmedBefore() {
        if (memo != null) {
            return memo.confirmed();
        }
        List<Tag> older = new ArrayList<>();
        long left = MOST_WITHOUT_MEMO;
        for (TickSpan span :
                TickSpan.between(env.causalContext(ClockMap.EMPTY), own, env).reversed()) {
            if (span.lastTick() > left) {
                older.add(new Tag(span.clock(), span.lastTick() - left));
            }
            left = Math.max(0, left - span.lastTick());
        }
        return ClockMap.of(older);
    }

    private boolean isDue() {
        return !own.isEmpty() && !hasChecked(ownInStore());
    }

    private void begin(Round round) {
        if (round.copies().isEmpty()) {
            finish(round);
        } else if (disputes.onSalvaged(round.last().clock(), round.copies())) {
            copying = round;
        }
    }

    /** If that cannot be saved, the next start only checks them again. */
    private void finish(Round round) {
        ClockMap through = checked.union(ClockMap.of(List.of(round.last())));
        isBusy = true;
        env.runRetryable(Lane.UPKEEP, "checking salvaged writes", () -> save(through), _ -> {
            isBusy = false;
            checked = through;
            env.changed();
            tick(own);
        });
    }

    private Round check(TickSpan span) {
        try (View view = env.store().view()) {
            // After the view, so that it covers every tombstone that is missing there.
            CausalContext reclaimed = env.causalContext(env.store().reclaimed());
            CausalContext mayHaveLeft = mayHaveLeft(span.clock(), reclaimed);
            var store = new RecordOutlines(view, List.of());
            List<Write> lacked = new ArrayList<>();
            long[] bytes = {0};
            Predicate<Write> fillsRound = write -> {
                lacked.add(write);
                bytes[0] += write.heapBytes();
                return lacked.size() >= MOST_WRITES || bytes[0] >= MOST_BYTES;
            };
            boolean isFull = writesFrom(span)
                    .filter(write -> write.tag().clock() == span.clock())
                    .takeWhile(write -> write.tag().tick() <= span.lastTick())
                    .filter(write -> !(reclaimed.covers(write.tag()) && mayHaveLeft.covers(write.tag())))
                    .filter(write -> wouldChange(write, store))
                    .anyMatch(fillsRound);
            Tag last = isFull ? lacked.getLast().tag() : new Tag(span.clock(), span.lastTick());
            return new Round(last, copiesOf(lacked, span, store));
        }
    }

    /**
     * Where tombstones have been reclaimed, a write that has been deleted looks like one that never came. It is then copied
     * on the same terms as in {@link TagDisputes#onUnseen}: it never left this disk, and somebody has been revoked since.
     * Those that were sent from salvage may never have arrived. As there, a claim that goes beyond them counts for nothing.
     */
    private CausalContext mayHaveLeft(long clock, CausalContext reclaimed) {
        boolean isSentPassed = reclaimed.tickOf(clock) > env.causalContext(sent).tickOf(clock);
        return env.causalContext(
                account() instanceof LastContact contact
                                && contact.revocations()
                                        != env.host().revocations().digest()
                        ? contact.handedOut().union(isSentPassed ? ClockMap.EMPTY : sent)
                        : env.store().applied());
    }

    /** The log's later writes are merged in first, so that no copy undoes one. */
    private List<Block> copiesOf(List<Write> lacked, TickSpan span, RecordOutlines store) {
        if (lacked.isEmpty()) {
            return List.of();
        }
        Map<Key, RecordState> records = new HashMap<>();
        lacked.stream()
                .collect(Collectors.groupingBy(Write::key, LinkedHashMap::new, Collectors.toList()))
                .forEach((key, writes) ->
                        records.put(key, Objects.requireNonNullElse(store.of(key, writes), RecordState.EMPTY)));
        // A thief's value under the same tag would pass for this one.
        lacked.stream()
                .filter(write -> versionOf(write.tag(), records.getOrDefault(write.key(), RecordState.EMPTY)) != null)
                .forEach(write -> records.put(write.key(), RecordState.EMPTY));
        writesFrom(span)
                .forEach(write ->
                        records.computeIfPresent(write.key(), (_, state) -> state.merge(RecordState.of(write))));
        List<Write> copies = new ArrayList<>();
        for (Write write : lacked) {
            // They get other tags. These only must not be the first of a clock, which a block would have to define.
            var tag = new Tag(~span.clock(), copies.size() + 2L);
            List<RecordVersion> left =
                    records.getOrDefault(write.key(), RecordState.EMPTY).survivors();
            if (WriteRemains.of(write, left).copy(tag, span.afterTick()) instanceof Write copy) {
                copies.add(copy);
            }
        }
        return Blocks.encode(copies, env.lineage());
    }

    /** All of this replica's, from the span's first to the log's last. One segment is in memory at a time. */
    private Stream<Write> writesFrom(TickSpan span) {
        CausalContext done = env.causalContext(checked);
        return log.lastSegments(1, before -> env.causalContext(before).covers(span.clock(), span.afterTick() + 1))
                .flatMap(segment -> segment.blocks().stream())
                .filter(block ->
                        !done.covers(ownAmong(ClockMap.of(block.ranges().lastTags()))))
                .flatMap(block -> block.writes().stream())
                .filter(write ->
                        env.name().equals(env.lineage().writerOf(write.tag().clock())) && !done.covers(write.tag()));
    }

    /** If it names too many fields to outline, its record is taken to have it. */
    private static boolean wouldChange(Write write, RecordOutlines store) {
        if (!(store.of(write) instanceof RecordState state)) {
            return false;
        }
        if (versionOf(write.tag(), state) instanceof RecordVersion version) {
            return version.stamp() != write.stamp();
        }
        return !shapeOf(state.merge(RecordState.of(write))).equals(shapeOf(state));
    }

    /** Which fields are left of which writes. */
    private static List<Shape> shapeOf(RecordState state) {
        return state.survivors().stream()
                .map(version -> new Shape(version.tag(), version.names(), version.countValues()))
                .toList();
    }

    private static @Nullable RecordVersion versionOf(Tag tag, RecordState state) {
        return state.survivors().stream()
                .filter(version -> version.tag().equals(tag))
                .findFirst()
                .orElse(null);
    }

    /** Of what had left this disk when the log was set aside, unless any write may have. */
    private @Nullable LastContact account() {
        return memo != null && memo.lastContact() instanceof LastContact contact && !contact.hadLinks()
                ? contact
                : null;
    }

    private ClockMap ownInStore() {
        return own.meet(env.causalContext(env.store().applied()));
    }

    private ClockMap ownAmong(ClockMap writes) {
        return writes.writtenBy(env.name(), env.lineage());
    }

    private void save(ClockMap map) {
        var out = new ByteWriter();
        map.writeTo(out);
        log.disk().replace(FILE, ChecksummedFile.toBytes(out));
    }
}
