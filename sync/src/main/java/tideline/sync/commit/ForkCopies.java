package tideline.sync.commit;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.MalformedException;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.clock.TickSet;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Replaced;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.record.block.Blocks;
import tideline.record.entry.RecordVersion;
import tideline.record.entry.StoredRecord;
import tideline.record.merge.RecordState;
import tideline.record.origin.ForkedSet;
import tideline.record.origin.RebuiltWrites;
import tideline.record.origin.WriteRemains;
import tideline.record.update.ForkedTotals;
import tideline.store.api.StoreDamagedException;
import tideline.store.api.View;
import tideline.sync.host.Environment;
import tideline.sync.host.FeatureLevel;
import tideline.sync.wire.Peer;

/**
 * Writes both branches of a {@linkplain Forks fork} again, under clocks that nobody has heard of: first this replica's,
 * which peers with the other branch would never take, and then the peer's, which holders of this one never would.
 *
 * <p>A copy has only the values of its original that still stand, so it undoes no later write, and copying twice is
 * harmless. It ranks just above the original and does away with it, so replicas show the same whichever branch they
 * were given. On the commit lane.
 */
public final class ForkCopies {
    private static final int MOST_WRITES = 10_000;
    private static final int MOST_BYTES = 1 << 20;
    /** Of one answer, decoded. */
    private static final long MOST_BYTES_FROM_PEER = 64 << 20;

    /** Originals that get one clock's next tags. */
    private record Batch(long clock, List<Write> originals) {}

    private final Environment env;
    /** Copies that are ready, and follow this replica's own. */
    private final Queue<Supplier<Batch>> ready = new ArrayDeque<>();

    private TickSpan set = new TickSpan(0, 0, 0);
    private long theirClock;
    private long ownClock;
    private TickSpan left = new TickSpan(0, 0, 0);
    private TickSet spared = new TickSet();
    private @Nullable Batch batch;
    private @Nullable ClockMap blindNeeds;

    /** Whether the empty write that blind copies follow is being logged, and whether it has been. */
    private boolean isAnchoring;

    private boolean isAnchored;

    private boolean isEnough = true;

    /** Whether two logs showed where the sets part. */
    private boolean isStartKnown;

    /** @param copiesOwn false if this replica's own set has been copied before */
    ForkCopies(Environment env, Fork fork, boolean copiesOwn, long chance) {
        this.env = env;
        try {
            switch (fork) {
                case Fork.Own own -> add(own, copiesOwn, chance);
                case Fork.Repair repair -> add(repair.plan().apply(chance));
            }
        } catch (StoreDamagedException damage) {
            env.storeHealth().note(damage);
            isEnough = false;
        }
    }

    /**
     * Gives all the writes of each new clock. Under one clock a copy would replace another in the same field, where their
     * originals are in conflict.
     *
     * @param copies under their originals' tags
     */
    public static List<List<Write>> underNewClocks(List<Write> copies, String writer, RandomGenerator ids) {
        List<List<Write>> clocks = new ArrayList<>();
        copies.stream()
                .collect(Collectors.groupingBy(copy -> copy.tag().clock(), LinkedHashMap::new, Collectors.toList()))
                .forEach((original, some) -> clocks.add(retagged(
                        some, new Tag(Clock.idFor(writer, ForkedSet.idForCopies(original, ids.nextLong())), 0))));
        return clocks;
    }

    /**
     * Copies of what stands of some writes, or would stand had they never met the other set. They keep their originals' tags.
     *
     * @param set begins after the last tick that names the same write everywhere
     * @param cutTick the log has lost the clock's writes up to here, so a snapshot may have removed them without a trace
     */
    public static List<Write> copiesOf(List<Write> originals, TickSpan set, long cutTick, View view) {
        if (originals.isEmpty()) {
            return originals;
        }
        var records = new RecordOutlines(view, originals);
        var forked = new ForkedSet(originals, set.lastTick());
        Function<Write, Optional<Write>> copyOf = write -> {
            RecordState record = recordOf(write, records);
            boolean isMixed = write.tag().tick() <= cutTick
                    || (record.isEmpty() && !isHeld(write, view))
                    || forked.isMixedIn(write.key(), record);
            List<RecordVersion> left = (isMixed ? forked.unmixed(write.key(), record) : record).survivors();
            return Optional.ofNullable(WriteRemains.of(write, left).copy(write.tag(), set.afterTick()));
        };
        Stream<Write> copies =
                RecordOutlines.byRecord(originals, copyOf).stream().flatMap(Optional::stream);
        return Stream.concat(copies, ForkedTotals.listsOf(originals).stream()).toList();
    }

    /** As {@link #copiesOf}, for {@linkplain #standingIn stand-ins}. */
    public static List<Write> copiesOfStandIns(List<Write> standIns, TickSpan set, long cutTick, View view) {
        List<Write> copies = copiesOf(standIns, set, cutTick, view);
        return Stream.concat(copies.stream(), ForkedTotals.untracedIn(copies).stream())
                .toList();
    }

    /** Stand-ins for the writes of a span that have values in a record. */
    public static Stream<Write> standingIn(Key key, StoredRecord record, TickSpan span) {
        return RebuiltWrites.of(key, record.reduceQuickly(), span.clock(), span::contains).stream()
                .filter(write -> write.op() != Op.DELETE);
    }

    /** Packs copies for a peer to log. A scoped peer may carry parcels from outside its scope. */
    public static List<byte[]> forPeer(Peer peer, List<Write> all, TickSpan set, Environment env) {
        List<Write> granted =
                all.stream().filter(write -> peer.grant().contains(write.key())).toList();
        // The peer gives them tags. These only must not be the first of a clock, which a block would have to define.
        List<Write> copies = retagged(granted, new Tag(~set.clock(), 1));
        return Blocks.encode(copies, env.lineage()).stream().map(Block::bytes).toList();
    }

    /** None, if any is bad. Blocks. */
    public static List<Block> fromPeer(List<byte[]> copies, long mostWrites, long writesHere) {
        try {
            List<Block> blocks = copies.stream().map(Block::parseFromPeer).toList();
            // Each may come with two lists of its running totals.
            MalformedException.unless(
                    Math.ceilDiv(Blocks.writeCount(blocks), 3) <= mostWrites
                            && blocks.stream().mapToLong(Block::rawBytes).sum() <= MOST_BYTES_FROM_PEER,
                    "too many copies");
            for (Block block : blocks) {
                block.verify();
                block.requireReachableStamps(() -> writesHere);
            }
            Stream<Write> writes = blocks.stream().flatMap(block -> block.writes().stream());
            return writes.filter(write -> !ForkedTotals.isList(write)).count() <= mostWrites ? blocks : List.of();
        } catch (MalformedException _) {
            return List.of();
        }
    }

    /** Reads the next few originals, unless the last have yet to be logged. False if there are no more that the log can give. */
    boolean readOn() {
        if (batch == null) {
            List<Write> own = left.isEmpty() ? List.of() : left.readFirst(env, MOST_WRITES, MOST_BYTES);
            left = left.after(
                    own.isEmpty() ? left.lastTick() : own.getLast().tag().tick());
            batch = !own.isEmpty()
                    ? new Batch(ownClock, own)
                    : ready.isEmpty() ? null : ready.remove().get();
        }
        return batch != null;
    }

    /** Of what {@link #readOn} has read. There may be none. */
    List<Write> copies(View view) {
        if (!(batch instanceof Batch(long clock, List<Write> originals))) {
            return List.of();
        }
        var after = new Tag(clock, env.causalContext(env.newest()).tickOf(clock));
        blindNeeds = null;
        List<Write> wanted = clock == ownClock
                ? unspared(originals, ownCopies(originals, view))
                : clock == theirClock ? uncopied(originals, view) : originals;
        isAnchoring = blindNeeds != null && !isAnchored;
        if (isAnchoring) {
            // A blind parcel needs only what its originals did, so an ordinary one must need all that is shown by now.
            blindNeeds = null;
            var anchor = new Tag(clock, after.tick() + 1);
            Key key = originals.stream()
                    .filter(write -> !isHeld(write, view))
                    .findFirst()
                    .orElseThrow()
                    .key();
            return List.of(new Write(
                    anchor,
                    originals.getFirst().stamp(),
                    Op.PATCH,
                    Merge.KEEP,
                    key,
                    List.of(),
                    List.of(new Replaced(anchor, List.of(), true))));
        }
        boolean areNamed = FeatureLevel.reached(env) >= FeatureLevel.ORIGINS;
        List<Write> copies = retagged(
                wanted.stream()
                        .filter(copy ->
                                env.isDepot() || !Key.isForDepotsOnly(copy.key().collection()))
                        .map(copy -> areNamed ? ForkedSet.named(copy) : copy)
                        .toList(),
                after);
        isEnough &= ownClock == 0 || copies.stream().noneMatch(ForkCopies::leavesClaimOfOriginal);
        return copies;
    }

    /**
     * False if the records could not be read, or must still be repaired. A patch that sets no value claims that its record exists, and a copy cannot remove that claim without the earlier values
     * of its clock. Holders of one branch would then keep an empty record after holders of the other had deleted it.
     */
    boolean isEnough() {
        return isEnough;
    }

    /** Null unless the last {@link #copies} need a blind parcel, as their originals did. They must replace no more than those. */
    @Nullable
    ClockMap blindNeeds() {
        return blindNeeds;
    }

    void noteLogged() {
        isAnchored |= isAnchoring;
        batch = isAnchoring ? batch : null;
    }

    private void add(Fork.Own own, boolean copiesOwn, long chance) {
        long clock = own.differing().clock();
        // The rest of the other set may have been admitted since the fork was found.
        long endTick = Math.min(own.endTick(), new SetEnds(env).endTick(own.differing()));
        set = new TickSpan(clock, own.differing().afterTick(), endTick);
        left = own.ours().through(copiesOwn ? env.causalContext(env.newest()).tickOf(clock) : 0);
        spared = own.spared();
        isStartKnown = own.holder() == null;
        ownClock = Clock.idFor(env.name(), ForkedSet.idForCopies(clock, chance) + ForkedSet.ID_STEP);
        theirClock = Clock.idFor(env.name(), ForkedSet.idForCopies(clock, chance));
        for (Block block : own.theirs()) {
            ready.add(() -> new Batch(ownClock, endangeredBy(block, own.differing())));
            ready.add(() -> new Batch(theirClock, block.writes()));
        }
    }

    /** None, unless the log has lost some of this replica's set since it was compared. */
    private List<Write> endangeredBy(Block theirs, TickSpan differing) {
        try (View view = env.store().view()) {
            return theirs.writes().stream()
                    .map(Write::key)
                    .distinct()
                    .flatMap(key -> standingIn(key, view.find(key), differing))
                    .filter(write -> !write.fields().isEmpty() && !spared.contains(write.tag()))
                    .sorted(Comparator.comparing(Write::tag))
                    .toList();
        } catch (StoreDamagedException _) {
            return List.of();
        }
    }

    /** A blind delete names no value, and a later total hides an earlier one's increment, so both always look superseded. */
    private List<Write> unspared(List<Write> originals, List<Write> copies) {
        Set<Tag> needless = originals.stream()
                .filter(write -> write.op() != Op.DELETE)
                .map(Write::tag)
                .filter(spared::contains)
                .collect(Collectors.toSet());
        List<Write> wanted = copies.stream()
                .filter(copy -> ForkedTotals.isList(copy) || !needless.contains(copy.tag()))
                .toList();
        return isStartKnown
                ? wanted
                : Stream.concat(wanted.stream(), ForkedTotals.untracedIn(wanted).stream())
                        .toList();
    }

    /** A scoped replica cannot tell what its write outside the scope replaces, so that is copied as it was made. */
    private List<Write> ownCopies(List<Write> originals, View view) {
        List<Write> unheld =
                originals.stream().filter(write -> !isHeld(write, view)).toList();
        if (!unheld.isEmpty() && env.name().equals(env.lineage().writerOf(set.clock()))) {
            Tag last = originals.getLast().tag();
            env.outbox().forEach(entry -> {
                if (blindNeeds == null && entry.parcel().lastTags().headTick(last.clock()) >= last.tick()) {
                    blindNeeds = entry.parcel().needs().union(ClockMap.of(List.of(last)));
                }
            });
        }
        List<Write> copies = copiesOf(originals, set, set.cutTick(env), view);
        return blindNeeds == null
                ? copies
                : Stream.concat(
                                copies.stream().filter(copy -> isHeld(copy, view) || ForkedTotals.isList(copy)),
                                unheld.stream().map(ForkCopies::replacingItself))
                        .sorted(Comparator.comparing(Write::tag))
                        .toList();
    }

    /** The depot that admits a blind copy removes only what it has, which may not include the original. */
    private static Write replacingItself(Write original) {
        List<String> set = original.fields().stream()
                .filter(field -> field.json() != null)
                .map(Field::name)
                .toList();
        return original.merge() != Merge.KEEP || set.isEmpty()
                ? original
                : original.withReplaces(
                        Stream.concat(original.replaces().stream(), Stream.of(new Replaced(original.tag(), set, false)))
                                .toList());
    }

    private static boolean isHeld(Write write, View view) {
        return view.scope().held().contains(write.key());
    }

    /** Another replica may have come first, and the peer not know it yet. */
    private List<Write> uncopied(List<Write> theirs, View view) {
        var records = new RecordOutlines(view, theirs);
        return RecordOutlines.byRecord(theirs, copy -> Optional.of(copy).filter(_ -> !hasCopy(copy, records))).stream()
                .flatMap(Optional::stream)
                .toList();
    }

    private boolean hasCopy(Write copy, RecordOutlines records) {
        List<RecordVersion> others = recordOf(copy, records).survivors().stream()
                .filter(version -> !version.tag().equals(copy.tag()))
                .toList();
        return ForkedSet.hasCopy(copy, set.clock(), others);
    }

    private void add(List<List<Write>> clocks) {
        for (List<Write> writes : clocks) {
            long clock = writes.getFirst().tag().clock();
            writes.stream()
                    .gather(Gatherers.windowFixed(MOST_WRITES))
                    .forEach(some -> ready.add(() -> new Batch(clock, some)));
        }
    }

    private static boolean leavesClaimOfOriginal(Write copy) {
        return copy.op() == Op.PATCH && copy.fields().stream().allMatch(field -> field.json() == null);
    }

    static List<Write> retagged(List<Write> writes, Tag after) {
        List<Write> copies = new ArrayList<>();
        writes.forEach(write -> copies.add(write.withTag(new Tag(after.clock(), after.tick() + copies.size() + 1))));
        return copies;
    }

    /** A write whose record cannot be read is copied whole. */
    private static RecordState recordOf(Write write, RecordOutlines records) {
        try {
            return Optional.ofNullable(records.of(write)).orElseGet(() -> RecordState.of(write));
        } catch (StoreDamagedException _) {
            return RecordState.of(write);
        }
    }
}
