package tideline.sync.commit;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tideline.clock.CausalContext;
import tideline.clock.Tag;
import tideline.record.Key;
import tideline.record.Op;
import tideline.record.Write;
import tideline.record.merge.RecordState;
import tideline.record.origin.ForkedSet;
import tideline.record.origin.WriteRemains;
import tideline.store.api.View;
import tideline.sync.host.Environment;
import tideline.sync.wire.ForkMessage.Finding;

/**
 * A {@linkplain Forks fork} whose writes are parked, as a damaged replica's own are. A peer may bring it other
 * writes under their tags. They would then count as held. So each is held against the store: applying a write again changes
 * nothing, unless the tombstone that did away with it has been reclaimed.
 * Then the evidence decides, and without any the write is kept as {@linkplain DoubtfulWrites doubtful}.
 */
record ShadowedWrites(Environment env, Map<Long, ForkEvidence.Case> evidence, Predicate<Tag> isSought) {
    /**
     * Copies of what stands of those that the store has never had, and of the other set's values in the same records. Each list is
     * all of a new clock. Reads the whole outbox, and a record for each sought write.
     */
    List<List<Write>> copies(long chance) {
        try (View view = env.store().view()) {
            List<List<Write>> sets = new ArrayList<>();
            lackedIn(view).stream()
                    .collect(Collectors.groupingBy(write -> write.tag().clock(), TreeMap::new, Collectors.toList()))
                    .values()
                    .forEach(lacked -> sets.addAll(bothSets(lacked, view)));
            var ids = new SplittableRandom(chance);
            return sets.stream()
                    .flatMap(set -> ForkCopies.underNewClocks(set, env.name(), ids).stream())
                    .toList();
        }
    }

    private List<List<Write>> bothSets(List<Write> lacked, View view) {
        Tag first = lacked.getFirst().tag();
        Set<Key> keys = lacked.stream().map(Write::key).collect(Collectors.toCollection(LinkedHashSet::new));
        // Later writes too, so that no copy undoes one.
        SortedMap<Long, Write> ours = new TreeMap<>();
        forEachSought(some -> some.stream()
                .filter(write -> write.tag().clock() == first.clock()
                        && write.tag().tick() >= first.tick()
                        && keys.contains(write.key()))
                .forEach(write -> ours.putIfAbsent(write.tag().tick(), write)));
        var set = new TickSpan(first.clock(), first.tick() - 1, ours.lastKey());
        List<Write> copies =
                ForkCopies.copiesOf(List.copyOf(ours.values()), set.through(set.afterTick()), Long.MAX_VALUE, view);
        List<Write> rivals = keys.stream()
                .flatMap(key -> ForkCopies.standingIn(key, view.find(key), set))
                .filter(write -> !isPartOf(write, ours.get(write.tag().tick())))
                .toList();
        return List.of(
                copies,
                copies.isEmpty()
                        ? copies
                        : ForkCopies.copiesOfStandIns(
                                rivals, new TickSpan(set.clock(), set.afterTick(), Long.MAX_VALUE), 0, view));
    }

    private static boolean isPartOf(Write rebuilt, @Nullable Write own) {
        return own != null
                && RecordState.of(rebuilt).survivors().stream()
                        .allMatch(version -> ForkedSet.isLeftOf(own, version, Arrays::equals));
    }

    private List<Write> lackedIn(View view) {
        // After the view, so that it covers every tombstone that is missing there.
        CausalContext reclaimed = env.causalContext(env.store().reclaimed());
        CausalContext applied = env.causalContext(view.applied());
        SortedMap<Tag, Write> lacked = new TreeMap<>();
        SortedMap<Tag, Write> traceless = new TreeMap<>();
        forEachSought(some -> {
            List<Write> writes =
                    some.stream().filter(write -> applied.covers(write.tag())).toList();
            Iterator<Finding> findings = RecordProbe.findAll(
                            writes.stream().map(RecordProbe::withoutValues).toList(), view, reclaimed)
                    .iterator();
            for (Write write : writes) {
                Tag tag = write.tag();
                switch (findings.next()) {
                    case LACKED -> lacked.put(tag, write);
                    case UNKNOWN, OVERWRITTEN -> traceless.put(tag, write);
                    case PRESENT -> {
                        if (tag.tick() < caseOf(tag).differsFromTick() && reclaimed.covers(tag)) {
                            traceless.subMap(new Tag(tag.clock(), 0), tag).clear();
                        }
                    }
                    case SUPERSEDED, COPIED -> {}
                }
            }
        });
        List<Write> doubtful = new ArrayList<>();
        for (Write write : standingAmong(traceless.values())) {
            if (caseOf(write.tag()).doubts(write.tag().tick())) {
                lacked.put(write.tag(), write);
            } else if (write.tag().tick() > caseOf(write.tag()).sameThroughTick()
                    && view.scope().held().contains(write.key())) {
                doubtful.add(write);
            }
        }
        new DoubtfulWrites(env.outbox().folder()).keep(doubtful);
        return List.copyOf(lacked.values());
    }

    /** Those that this replica has not replaced itself. */
    private List<Write> standingAmong(Collection<Write> writes) {
        Map<Key, RecordState> records = new HashMap<>();
        writes.forEach(write -> records.put(write.key(), RecordState.EMPTY));
        if (!writes.isEmpty()) {
            forEachSought(some -> some.forEach(
                    write -> records.computeIfPresent(write.key(), (_, state) -> state.merge(RecordState.of(write)))));
        }
        return writes.stream()
                .filter(write -> write.op() == Op.DELETE
                        || WriteRemains.of(
                                                write,
                                                records.getOrDefault(write.key(), RecordState.EMPTY)
                                                        .survivors())
                                        .left()
                                != null)
                .toList();
    }

    private ForkEvidence.Case caseOf(Tag tag) {
        return evidence.getOrDefault(tag.clock(), ForkEvidence.Case.NONE);
    }

    /** A block's at a time. */
    private void forEachSought(Consumer<List<Write>> action) {
        env.outbox()
                .forEach(entry -> entry.parcel().blocks().stream()
                        .filter(block -> block.ranges().lastTags().stream().anyMatch(isSought))
                        .forEach(block -> action.accept(block.writes().stream()
                                .filter(write -> isSought.test(write.tag()))
                                .toList())));
    }
}
