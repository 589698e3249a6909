package tideline.sync.fork;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Write;
import tideline.record.entry.EntrySlice;
import tideline.record.entry.StoredRecord;
import tideline.record.merge.RecordState;
import tideline.record.projection.FieldOutline;
import tideline.store.api.View;

/**
 * Reads records for those who ask only how some writes stand in them. A large record's values are digests, and if need be
 * the fields that those writes do not name are left out, so that it can be merged on the heap like any other. Blocks.
 */
public final class RecordOutlines {
    /** @param state null if it was too large */
    private record Outline(
            Predicate<EntrySlice> has, @Nullable RecordState state) {}

    private final View view;
    private final List<Write> expected;

    /** A run of writes to one large record reads it once or twice. */
    private @Nullable Key lastKey;

    private Outline last = new Outline(_ -> false, null);

    /** @param expected the writes that will be asked about, as far as they are known */
    public RecordOutlines(View view, List<Write> expected) {
        this.view = view;
        this.expected = expected;
    }

    /** Asks about the writes a record at a time, and gives the answers in the writes' own order. */
    public static <T> List<T> byRecord(List<Write> writes, Function<Write, T> question) {
        Map<Key, List<Integer>> places = IntStream.range(0, writes.size())
                .boxed()
                .collect(Collectors.groupingBy(
                        place -> writes.get(place).key(), LinkedHashMap::new, Collectors.toList()));
        SortedMap<Integer, T> answers = new TreeMap<>();
        places.values().forEach(each -> each.forEach(place -> answers.put(place, question.apply(writes.get(place)))));
        return List.copyOf(answers.values());
    }

    /** The write's record. Null if it lies outside the scope, or the fields that the write names are too many by themselves. */
    public @Nullable RecordState of(Write write) {
        return of(write.key(), List.of(write));
    }

    /** Likewise for several writes to one record. */
    @Nullable
    RecordState of(Key key, List<Write> writes) {
        if (!view.scope().contains(key)) {
            return null;
        }
        if (!key.equals(lastKey)) {
            StoredRecord record = view.find(key);
            if (record instanceof RecordState state) {
                return state;
            }
            last = outline(record, _ -> true);
            lastKey = key;
            if (last.state() == null) {
                last = outline(
                        record,
                        namesIn(expected.stream().filter(write -> write.key().equals(key)))::contains);
            }
        }
        Set<EntrySlice> names = namesIn(writes.stream());
        if (last.state() == null || !names.stream().allMatch(last.has())) {
            last = outline(view.find(key), names::contains);
        }
        return last.state();
    }

    private static Outline outline(StoredRecord record, Predicate<EntrySlice> isWanted) {
        return new Outline(isWanted, FieldOutline.of(record.reduceQuickly(), isWanted));
    }

    private static Set<EntrySlice> namesIn(Stream<Write> writes) {
        return writes.flatMap(write -> Stream.concat(
                        write.fields().stream().map(Field::name),
                        write.replaces().stream().flatMap(replaced -> replaced.fields().stream())))
                .map(EntrySlice::of)
                .collect(Collectors.toCollection(HashSet::new));
    }
}
