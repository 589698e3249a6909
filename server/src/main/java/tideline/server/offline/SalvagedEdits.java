package tideline.server.offline;

import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tideline.base.bytes.ByteWriter;
import tideline.clock.CachedCausalContext;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Merged;
import tideline.record.Op;
import tideline.record.Write;
import tideline.record.entry.EntryScanner;
import tideline.record.entry.EntrySlice;
import tideline.record.entry.StoredRecord;
import tideline.record.merge.RecordState;
import tideline.server.http.Problem;
import tideline.store.row.OperandList;

/**
 * Edits that do to a record, as the replica has it now, what merging some stranded writes into it would have done.
 *
 * <p>A store has no writes, only what they add up to, and cannot say whether a record was put or patched: a tombstone for
 * every field means only that nothing of some earlier write is left. A log has the writes, but one that is made again
 * outranks all that came after it.
 */
final class SalvagedEdits {
    private static final Logger LOG = LoggerFactory.getLogger(SalvagedEdits.class);

    private final CachedCausalContext seen;
    private final Key key;
    private final StoredRecord live;

    /**
     * @param seen what the replica held when it logged the stranded write, or for a store, before the damage
     * @param live the record in the replica's own store
     */
    SalvagedEdits(CachedCausalContext seen, Key key, StoredRecord live) {
        this.seen = seen;
        this.key = key;
        this.live = live;
    }

    /** @param old the record in a store that was set aside */
    List<Edit> ofStore(StoredRecord old, CachedCausalContext held) {
        Merged then = old.visible(key);
        return changes(lacking(old, held), live, Set.of(), then == null, valuesOf(then));
    }

    /**
     * The write just as it was, unless that would undo something that it had not seen.
     *
     * @param present the live record, with all that has been printed for it so far
     */
    List<Edit> ofWrite(Write write, StoredRecord present) {
        RecordState news = RecordState.of(write);
        RecordState others = unseenBy(write, present);
        boolean isPatch = write.op() == Op.PATCH;
        Set<String> touched = write.fields().stream().map(Field::name).collect(toCollection(HashSet::new));
        Merged after = merge(others, news).visible(key);
        Set<Field> left = valuesOf(after).stream()
                .filter(value -> !isPatch || touched.contains(value.name()))
                .collect(toSet());
        if (write.op() == Op.DELETE ? after == null : left.equals(new HashSet<>(valuesOf(news.visible(key))))) {
            return List.of(new Edit(write.op(), write.merge(), key, write.fields(), List.of()));
        }
        if (!isPatch) {
            touched.addAll(bodyOf(present.visible(key)).keySet());
        }
        return changes(news, others, touched, write.op() == Op.DELETE, List.of());
    }

    /** A write need not name the values that it had seen: one before it, which may be destroyed, can have replaced them. */
    private RecordState unseenBy(Write write, StoredRecord record) {
        var all = new ByteWriter();
        record.reduceQuickly().appendAll(all);
        var unseen = new ByteWriter();
        for (var entry = new EntryScanner(all.buffer(), 0, all.size()); entry.next(); ) {
            if (entry.isTombstone() || entry.stamp >= write.stamp() || !entry.isKnownTo(seen)) {
                unseen.raw(entry.bytes, entry.from, entry.end - entry.from);
            }
        }
        return new RecordState(unseen.toBytes());
    }

    static RecordState lacking(StoredRecord record, CachedCausalContext held) {
        var entries = new ByteWriter();
        record.reduceLacking(held).appendAll(entries);
        return new RecordState(entries.toBytes());
    }

    /**
     * A new write replaces the value that is shown, so an import cannot make a conflict. Of two concurrent values the
     * live one is therefore left, and the other comes in an edit before it, where a person can still find it.
     *
     * @param stoodBeside values that the news did not replace, though their author may have seen them
     */
    private List<Edit> changes(
            RecordState news, StoredRecord present, Set<String> touched, boolean wasDeleted, List<Field> stoodBeside) {
        Merged before = present.visible(key);
        if (!(merge(present, news).visible(key) instanceof Merged after)) {
            return before != null || wasDeleted ? List.of(edit(Op.DELETE, key, List.of())) : List.of();
        }
        Set<Field> standing = new HashSet<>(valuesOf(after));
        Map<String, Field> shown = bodyOf(after);
        Set<Field> concurrent = new HashSet<>(valuesOf(lacking(live, seen).visible(key)));
        concurrent.addAll(stoodBeside);
        bodyOf(live.visible(key)).forEach((name, field) -> {
            if (concurrent.contains(field) && standing.contains(field)) {
                shown.put(name, field);
            }
        });

        Map<String, Field> changed = new TreeMap<>();
        Stream.concat(namesIn(news).stream(), touched.stream())
                .filter(name -> !shown.containsKey(name))
                .forEach(name -> changed.put(name, Field.tombstone(name)));
        bodyOf(before).forEach((name, field) -> {
            if (!standing.contains(field)) {
                changed.put(name, shown.getOrDefault(name, Field.tombstone(name)));
            }
        });
        List<Edit> edits = new ArrayList<>();
        for (Field value : valuesOf(news.visible(key)).reversed()) {
            if (standing.contains(value) && shown.get(value.name()) instanceof Field left) {
                changed.put(value.name(), left);
                if (!left.equals(value)) {
                    LOG.warn(
                            "{} has two concurrent values of {}. Both are printed, and an import leaves the second",
                            Problem.quote(key.collection() + "/" + key.id()),
                            Problem.quote(value.name()));
                    edits.add(edit(Op.PATCH, key, List.of(value)));
                }
            }
        }
        if (!changed.isEmpty() || before == null) {
            edits.add(edit(Op.PATCH, key, List.copyOf(changed.values())));
        }
        return edits;
    }

    static StoredRecord merge(StoredRecord one, StoredRecord other) {
        var operands = new OperandList();
        one.sources().forEach(operands::add);
        other.sources().forEach(operands::add);
        return operands.toRecord();
    }

    /** Those that are gone are removed, though this replica may never have had them. */
    private static Set<String> namesIn(RecordState news) {
        Set<String> found = new HashSet<>();
        for (var entry = new EntryScanner(news.bytes(), 0, news.bytes().length); entry.next(); ) {
            EntrySlice names = entry.isTombstone()
                    ? entry.tombstone().field()
                    : entry.version().names();
            names.parts().stream().filter(name -> !name.isNone()).forEach(name -> found.add(name.text()));
        }
        return found;
    }

    private static Map<String, Field> bodyOf(@Nullable Merged record) {
        Map<String, Field> body = new HashMap<>();
        if (record != null) {
            record.body().forEach(field -> body.put(field.name(), field));
        }
        return body;
    }

    /** Those that are shown, and then those that conflict. */
    private static List<Field> valuesOf(@Nullable Merged record) {
        List<Field> values = new ArrayList<>();
        if (record != null) {
            record.body().forEach(values::add);
            record.conflicts().forEach(conflict -> values.add(conflict.field()));
        }
        return values;
    }

    private static Edit edit(Op op, Key key, List<Field> fields) {
        return new Edit(op, Merge.KEEP, key, fields, List.of());
    }
}
