package tideline.server.offline;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import tideline.base.bytes.ByteWriter;
import tideline.clock.CachedCausalContext;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Replaced;
import tideline.record.Salvaged;
import tideline.record.entry.EntryScanner;
import tideline.record.entry.EntrySlice;
import tideline.record.entry.RecordVersion;
import tideline.record.entry.Tombstone;
import tideline.record.merge.Entries;
import tideline.record.merge.RecordState;
import tideline.record.origin.OwedRemovals;

/**
 * The {@link Salvaged} edits of one record: for each stranded write, what is left of its values and of its tombstones.
 * Together they add to any replica's record just what the stranded writes would have, and they may be saved in any order.
 */
final class SalvagedEdits {
    /** Of the names that one edit lists as replaced, so that its line stays well within what a replica takes. */
    private static final int LISTED_CHARS = 100_000;

    private static final long CHARS_PER_TOMBSTONE = 50;

    private static final long CHARS_PER_NULL = 8;

    private final Key key;
    private final Map<Tag, List<Tombstone>> tombstones = new TreeMap<>();
    private final List<RecordVersion> left;
    private final List<RecordVersion> versions;
    private final List<Tag> after;

    /**
     * @param live the record in the replica's own store, or as much of it as is known. It only spares some edits
     * @param owed what the replica's writes since the damage would have replaced, had the stranded ones been there
     */
    SalvagedEdits(Key key, RecordState stranded, RecordState live, List<Replaced> owed, CachedCausalContext held) {
        this.key = key;
        RecordState whole = live.merge(stranded);
        for (var entry = new EntryScanner(whole.bytes(), 0, whole.bytes().length); entry.next(); ) {
            if (entry.isTombstone() && !entry.isKnownTo(held)) {
                tombstones
                        .computeIfAbsent(new Tag(entry.removerClock, entry.removerTick), _ -> new ArrayList<>())
                        .add(entry.tombstone());
            }
        }
        var removals = new ByteWriter();
        Entries.appendTombstones(0, 1, owed, removals);
        left = whole.merge(new RecordState(removals.toBytes())).survivors();
        versions = left.reversed().stream()
                .filter(version -> !held.covers(version.clock(), version.tick()))
                .toList();
        after = replacedIn(live, whole);
    }

    List<Edit> all() {
        List<Edit> edits = new ArrayList<>();
        Set<Tag> withValues =
                new HashSet<>(versions.stream().map(RecordVersion::tag).toList());
        tombstones.keySet().stream()
                .filter(tag -> !withValues.contains(tag))
                .forEach(tag -> sharesOf(tag).forEach(share -> edits.add(removal(tag, share))));
        for (RecordVersion version : versions) {
            List<List<Replaced>> shares = sharesOf(version.tag());
            edits.addAll(copiesOf(version, shares.getFirst()));
            shares.stream().skip(1).forEach(share -> edits.add(removal(version.tag(), share)));
        }
        return edits;
    }

    /** The live writes that lose a value by being named, which no copy can do before they have arrived. */
    private List<Tag> replacedIn(RecordState live, RecordState whole) {
        Set<Long> named = new HashSet<>();
        tombstones.values().forEach(some -> some.forEach(tombstone -> named.add(tombstone.clock())));
        versions.stream().filter(RecordVersion::isKeep).forEach(version -> named.add(version.clock()));
        Set<RecordVersion> unchanged = new HashSet<>(whole.survivors());
        Map<Long, Long> lastTicks = new TreeMap<>();
        live.survivors().stream()
                .filter(version -> named.contains(version.clock()) && !unchanged.contains(version))
                .forEach(version -> lastTicks.merge(version.clock(), version.tick(), Math::max));
        return lastTicks.entrySet().stream()
                .map(last -> new Tag(last.getKey(), last.getValue()))
                .toList();
    }

    /** A value that is gone, and only hides older ones, can take more room as a null. So many of those are shared out. */
    private List<Edit> copiesOf(RecordVersion version, List<Replaced> replaces) {
        List<List<Field>> shares = new ArrayList<>(List.of(new ArrayList<>()));
        long chars = (long) version.names().size() + version.values().size();
        var values = version.values().parts().iterator();
        for (EntrySlice name : version.names().parts()) {
            EntrySlice value = values.next();
            if (name.isNone()) {
                continue;
            }
            if (!value.isNone()) {
                shares.getFirst().add(new Field(name.text(), value.content()));
                continue;
            }
            if (chars > LISTED_CHARS) {
                shares.add(new ArrayList<>());
                chars = 0;
            }
            shares.getLast().add(Field.tombstone(name.text()));
            chars += CHARS_PER_NULL + name.size();
        }
        boolean onlyRemoves = OwedRemovals.namesWithValues(version).isEmpty();
        Op op = version.kind() != RecordVersion.LATEST_WHOLE ? Op.PATCH : onlyRemoves ? Op.DELETE : Op.PUT;
        Merge merge = version.isKeep() ? Merge.KEEP : Merge.LATEST;
        List<Edit> edits = new ArrayList<>();
        for (List<Field> fields : shares) {
            var original = edits.isEmpty()
                    ? new Salvaged(version.tag(), version.stamp(), replaces, after, onlyRemoves, version.isSparing())
                    : new Salvaged(version.tag(), version.stamp(), List.of(), after, true);
            edits.add(new Edit(op, merge, key, fields, original).withAuthor(version.authorName()));
        }
        return edits;
    }

    /** A delete and a patch do the same here. Which it is called matters to the person who reads it, and to a feed. */
    private Edit removal(Tag tag, List<Replaced> replaces) {
        boolean isGone = left.stream()
                .allMatch(version -> OwedRemovals.namesWithValues(version).isEmpty());
        return new Edit(
                isGone ? Op.DELETE : Op.PATCH, Merge.KEEP, key, List.of(), new Salvaged(tag, 0, replaces, after, true));
    }

    /** At least one, which may be empty. */
    private List<List<Replaced>> sharesOf(Tag remover) {
        List<List<Replaced>> shares = new ArrayList<>();
        List<Tombstone> all = tombstones.getOrDefault(remover, List.of());
        int from = 0;
        long chars = 0;
        for (int i = 0; i < all.size(); i++) {
            chars += CHARS_PER_TOMBSTONE + all.get(i).field().size();
            if (chars > LISTED_CHARS && i > from) {
                shares.add(Tombstone.asReplaced(all.subList(from, i)));
                from = i;
                chars = CHARS_PER_TOMBSTONE + all.get(i).field().size();
            }
        }
        shares.add(Tombstone.asReplaced(all.subList(from, all.size())));
        return shares;
    }
}
