package tideline.sync.fork;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.clock.TickSet;
import tideline.record.Key;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.record.block.Blocks;
import tideline.record.entry.RecordVersion;
import tideline.record.merge.RecordState;
import tideline.record.origin.WriteRemains;
import tideline.record.update.BranchLists;
import tideline.store.api.View;
import tideline.sync.host.Environment;

/**
 * The {@linkplain Forks fork} of a damaged replica. Its own writes are only in its outbox, and a refill may bring it other
 * writes under their tags. They would then count as held. So each is held against the store: applying a write again changes
 * nothing, unless the tombstone that did away with it has been reclaimed.
 *
 * @param clock that of the first, if there are any
 * @param copies of what stands of those that the store has never had, under tags that mean nothing
 */
public record ShadowedWrites(long clock, List<Block> copies) {
    /**
     * The shadowed writes that their own records do not show to be so. It may read the whole store.
     *
     * @param confirmed own writes that a peer had confirmed before the damage
     */
    static TickSet findUntraced(Environment env, ClockMap confirmed) {
        try (View view = env.store().view()) {
            CausalContext reclaimed = env.causalContext(env.store().reclaimed());
            CausalContext applied = env.causalContext(view.applied());
            CausalContext delivered = env.causalContext(confirmed);
            return UntracedWrites.forkedAmong(
                    action -> forEachOwn(env, write -> {
                        if (applied.covers(write.tag()) && !delivered.covers(write.tag())) {
                            action.accept(write);
                        }
                    }),
                    view,
                    reclaimed);
        }
    }

    /** Reads the whole outbox, and a record for each own write. */
    public static ShadowedWrites find(Environment env, TickSet untraced) {
        try (View view = env.store().view()) {
            // After the view, so that it covers every tombstone that is missing there.
            CausalContext reclaimed = env.causalContext(env.store().reclaimed());
            CausalContext applied = env.causalContext(view.applied());
            CausalContext nothing = env.causalContext(ClockMap.EMPTY);
            var store = new RecordOutlines(view, List.of());
            Map<Key, List<Write>> byKey = new HashMap<>();
            List<Write> lacked = new ArrayList<>();
            forEachOwn(env, write -> {
                // Nothing counts as reclaimed for an untraced write, so only a tombstone keeps it from being copied.
                CausalContext forgotten = untraced.contains(write.tag()) ? nothing : reclaimed;
                if (applied.covers(write.tag())
                        && RecordProbe.find(RecordProbe.withDigests(write), store, forgotten)
                                == RecordProbe.Finding.LACKED) {
                    lacked.add(write);
                    byKey.computeIfAbsent(write.key(), _ -> new ArrayList<>()).add(write);
                }
            });
            if (lacked.isEmpty()) {
                return new ShadowedWrites(0, List.of());
            }
            Map<Key, RecordState> records = new HashMap<>();
            byKey.forEach((key, writes) -> records.put(key, recordWithout(writes, store)));
            // Later writes too, so that no copy undoes one.
            forEachOwn(
                    env,
                    write -> records.computeIfPresent(write.key(), (_, state) -> state.merge(RecordState.of(write))));
            return new ShadowedWrites(
                    lacked.getFirst().tag().clock(), Blocks.encode(copiesOf(lacked, records), env.lineage()));
        }
    }

    private static void forEachOwn(Environment env, Consumer<Write> action) {
        env.outbox().forEach(entry -> {
            if (!entry.parcel().lastTags().writtenBy(env.name(), env.lineage()).isEmpty()) {
                entry.parcel().blocks().stream()
                        .flatMap(block -> block.writes().stream())
                        .filter(write -> env.name()
                                .equals(env.lineage().writerOf(write.tag().clock())))
                        .forEach(action);
            }
        });
    }

    /** A record that has another write under one of these tags counts as empty, or that would pass for this one. */
    private static RecordState recordWithout(List<Write> writes, RecordOutlines store) {
        List<Tag> tags = writes.stream().map(Write::tag).toList();
        return store.of(writes.getFirst().key(), writes) instanceof RecordState state
                        && state.survivors().stream().map(RecordVersion::tag).noneMatch(tags::contains)
                ? state
                : RecordState.EMPTY;
    }

    private static List<Write> copiesOf(List<Write> lacked, Map<Key, RecordState> records) {
        Map<Long, Long> agreedTicks = new HashMap<>();
        List<Write> copies = new ArrayList<>();
        for (Write write : lacked) {
            long agreedTick = agreedTicks.computeIfAbsent(
                    write.tag().clock(), _ -> write.tag().tick() - 1);
            // The first tick of a clock would need a definition in its block.
            var tag = new Tag(~lacked.getFirst().tag().clock(), copies.size() + 2L);
            List<RecordVersion> left =
                    records.getOrDefault(write.key(), RecordState.EMPTY).survivors();
            if (WriteRemains.of(write, left).copy(tag, agreedTick) instanceof Write copy) {
                copies.add(copy);
            }
        }
        for (Write list : BranchLists.of(lacked, false)) {
            copies.add(list.withTag(new Tag(~lacked.getFirst().tag().clock(), copies.size() + 2L)));
        }
        return copies;
    }
}
