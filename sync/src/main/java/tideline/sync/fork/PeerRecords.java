package tideline.sync.fork;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import tideline.clock.CachedCausalContext;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.record.Key;
import tideline.record.merge.RecordState;
import tideline.record.origin.RecordRepair;
import tideline.record.origin.RecordRepair.Side;
import tideline.store.api.View;
import tideline.sync.host.Environment;
import tideline.sync.model.KeyInterval;
import tideline.sync.wire.ForkMessage.Records;
import tideline.sync.wire.ForkMessage.Row;

/**
 * A peer's records that may differ from this replica's. One that the peer lacks is empty.
 *
 * @param map the writes that the peer showed
 * @param states this part of each
 */
record PeerRecords(
        String peer,
        ClockMap map,
        ClockMap reclaimed,
        ClockMap forkedThere,
        RecordPart part,
        Map<Key, RecordState> states) {
    static PeerRecords of(String peer, List<Row> own, RecordPart part, Records answer) {
        var read = new KeyInterval(null, answer.through());
        Map<Key, RecordState> states = new LinkedHashMap<>();
        own.stream()
                .map(Row::key)
                .filter(key -> !read.endsBefore(key) && answer.buckets().get(ComparedRange.bucketOf(key)))
                .forEach(key -> states.put(key, RecordState.EMPTY));
        answer.rows().forEach(row -> states.compute(row.key(), (_, _) -> row.state()));
        own.stream().filter(row -> row.state() == null).forEach(row -> states.remove(row.key()));
        return new PeerRecords(peer, answer.map(), answer.reclaimed(), answer.forked(), part, states);
    }

    /**
     * The repairs that they need. There is no answer if this replica has reclaimed tombstones that the peer did not have,
     * since the values that those removed would pass for lacked. Nor is there if a record has grown too large meanwhile. Blocks.
     *
     * @param view it must show all of the peer's map
     * @param forkedHere for each clock that is known to be forked, the first tick that may be
     */
    Optional<Map<Key, RecordRepair>> repairs(
            View view, ClockMap forkedHere, Set<String> formerMembers, Environment env) {
        ClockMap forked = forkedHere.union(forkedThere);
        ClockMap reclaimedHere = env.store().reclaimed();
        CausalContext held = env.causalContext(map);
        if (!held.covers(reclaimedHere)) {
            return Optional.empty();
        }
        var common = new CachedCausalContext(held);
        CausalContext here = env.causalContext(reclaimedHere);
        CausalContext there = env.causalContext(reclaimed);
        // A value that a depot alone has may belong to a fork that nobody has found yet. So only a reverted writer, or
        // a train, gives up any for being absent, as at a whole snapshot. The other set may have deleted them.
        Predicate<Tag> isUnforked =
                tag -> forked.headTick(tag.clock()) == 0 || tag.tick() < forked.headTick(tag.clock());
        Function<String, Predicate<Tag>> ifForkedBy =
                writer -> forked.writtenBy(writer, env.lineage()).isEmpty() ? _ -> false : isUnforked;
        Predicate<Tag> wasHere = ifForkedBy.apply(peer);
        Predicate<Tag> wasThere = !env.isDepot() && !forked.isEmpty() ? isUnforked : ifForkedBy.apply(env.name());
        Map<Key, RecordRepair> repairs = new LinkedHashMap<>();
        for (var record : states.entrySet()) {
            Key key = record.getKey();
            if (!(part.of(view.find(key)) instanceof RecordState own)) {
                return Optional.empty();
            }
            if (env.isDepot() || !Key.isForDepotsOnly(key.collection())) {
                var repair = new RecordRepair(
                        key,
                        part.equals(RecordPart.WHOLE),
                        new Side(own, here, wasHere),
                        new Side(record.getValue(), there, wasThere),
                        common,
                        clock -> forked.headTick(clock) > 0
                                || formerMembers.contains(env.lineage().writerOf(clock)),
                        tag -> tag.tick() < forked.headTick(tag.clock()));
                if (repair.isNeeded()) {
                    repairs.put(key, repair);
                }
            }
        }
        return Optional.of(repairs);
    }

    PeerRecords only(Set<Key> keys) {
        Map<Key, RecordState> kept = new LinkedHashMap<>(states);
        kept.keySet().retainAll(keys);
        return new PeerRecords(peer, map, reclaimed, forkedThere, part, kept);
    }
}
