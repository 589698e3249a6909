package tideline.record.update;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.clock.Tag;
import tideline.record.Field;
import tideline.record.entry.RecordVersion;

/**
 * An array that was put, as the {@link PartName.Kind#PULLED} parts name it: by a hash of its stamp and its contents. A tag
 * would not do, since the copy of a write has another.
 */
final class PlainArray {
    /** That of an array which is put in the same commit, and has no stamp yet. It stands for the clock's earlier stamps. */
    static final long NO_STAMP = Long.MAX_VALUE;

    private static final long NAME_MASK = (1L << 48) - 1;

    private final FieldValue value;
    private final int contentHash;
    private @Nullable Set<SetElement> members;

    PlainArray(FieldValue value) {
        this.value = value;
        contentHash = Arrays.hashCode(value.json());
    }

    static List<PlainArray> allAmong(Stream<FieldValue> plain) {
        return plain.filter(value -> value.json()[0] == '[')
                .map(PlainArray::new)
                .toList();
    }

    Tag tag() {
        return value.head().tag();
    }

    /** The mark that takes an element out of those of the arrays that have it, if any does. */
    static Optional<Field> markPulled(PartName element, List<PlainArray> arrays) {
        String names = arrays.stream()
                .filter(array -> SetElement.isJson(element.id()) && array.has(SetElement.of(element.id())))
                .map(array -> array.nameAt(array.value.head().stamp()))
                .collect(Collectors.joining(","));
        return names.isEmpty()
                ? Optional.empty()
                : Optional.of(
                        new PartName(element.field(), PartName.Kind.PULLED, element.id()).holding("[" + names + "]"));
    }

    private boolean has(SetElement element) {
        members = members == null ? SetElement.allIn(value.json()).keySet() : members;
        return members.contains(element);
    }

    boolean isNamedBy(FieldValue pull) {
        List<String> names = List.of(new String(pull.json(), UTF_8).split("[\\[,\\]]", -1));
        RecordVersion put = value.head();
        boolean isEarlierOfItsClock =
                put.clock() == pull.head().clock() && put.stamp() < pull.head().stamp();
        return names.contains(nameAt(put.stamp())) || (isEarlierOfItsClock && names.contains(nameAt(NO_STAMP)));
    }

    private String nameAt(long stamp) {
        return Long.toString((new SplittableRandom(stamp).nextLong() + contentHash) & NAME_MASK);
    }
}
