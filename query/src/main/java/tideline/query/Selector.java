package tideline.query;

import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/** A condition on a record's body, with MongoDB's meaning. */
public sealed interface Selector {
    boolean matches(Document document);

    Stream<FieldPath> paths();

    /** Conditions that are all true just when this one is. */
    default Stream<Selector> conjuncts() {
        return this instanceof And(var parts) ? parts.stream().flatMap(Selector::conjuncts) : Stream.of(this);
    }

    record And(List<Selector> parts) implements Selector {
        @Override
        public boolean matches(Document document) {
            for (Selector part : parts) {
                if (!part.matches(document)) {
                    return false;
                }
            }
            return true;
        }

        @Override
        public Stream<FieldPath> paths() {
            return parts.stream().flatMap(Selector::paths);
        }
    }

    record Or(List<Selector> parts) implements Selector {
        @Override
        public boolean matches(Document document) {
            return parts.stream().anyMatch(part -> part.matches(document));
        }

        @Override
        public Stream<FieldPath> paths() {
            return parts.stream().flatMap(Selector::paths);
        }
    }

    /** {@code $not} and {@code $nor}, and also {@code $ne} and {@code $nin}, which is why they match a missing field. */
    record Not(Selector negated) implements Selector {
        @Override
        public boolean matches(Document document) {
            return !negated.matches(document);
        }

        @Override
        public Stream<FieldPath> paths() {
            return negated.paths();
        }
    }

    /** One field's conditions, which the value that is shown may meet, or any one of those that conflict with it. */
    record AnyValue(FieldPath path, Selector conditions) implements Selector {
        @Override
        public boolean matches(Document document) {
            return conditions.matches(document) || document.anyConflictAt(path, conditions::matches);
        }

        @Override
        public Stream<FieldPath> paths() {
            return conditions.paths();
        }
    }

    /** A condition on the values at one path. */
    sealed interface OnPath extends Selector {
        FieldPath path();

        @Override
        default Stream<FieldPath> paths() {
            return Stream.of(path());
        }
    }

    /** True if any value at the path passes the test, or any element of one that is an array. */
    sealed interface FieldTest extends OnPath {
        /** @param key a {@link JsonValue#key} */
        boolean accepts(byte[] key);

        @Override
        default boolean matches(Document document) {
            return document.anyAt(path(), value -> accepts(value.key()));
        }
    }

    record Exists(FieldPath path) implements FieldTest {
        @Override
        public boolean accepts(byte[] key) {
            return key[0] != Collation.MISSING;
        }
    }

    /** {@code $eq} and {@code $in}. Null matches a missing field too. */
    record OneOf(FieldPath path, NavigableSet<byte[]> keys) implements FieldTest {
        @Override
        public boolean accepts(byte[] key) {
            return keys.contains(missingAsNull(key));
        }
    }

    /** {@code $gt}, {@code $gte}, {@code $lt} and {@code $lte}, which match only values of the bound's own type. */
    record Beyond(FieldPath path, byte[] bound, boolean above, boolean inclusive) implements FieldTest {
        @Override
        public boolean accepts(byte[] key) {
            byte[] value = missingAsNull(key);
            int order = Collation.compare(value, bound);
            return value[0] == bound[0] && (order == 0 ? inclusive : (order > 0) == above);
        }
    }

    /** {@code $regex}, which matches only strings. */
    record Matches(FieldPath path, Regex regex) implements OnPath {
        @Override
        public boolean matches(Document document) {
            return document.anyAt(
                    path,
                    value -> value instanceof JsonValue.Scalar(var key)
                            && key[0] == Collation.STRING
                            && regex.isFoundIn(Collation.readableTextOf(key), document::requireWanted));
        }
    }

    /** {@code $all}, with at least one key. It takes one pass over an array, however many keys there are. */
    record AllOf(FieldPath path, NavigableSet<byte[]> keys) implements OnPath {
        @Override
        public boolean matches(Document document) {
            var found = new TreeSet<byte[]>(Collation::compare);
            return document.anyAt(path, value -> {
                byte[] key = missingAsNull(value.key());
                return keys.contains(key) && found.add(key) && found.size() == keys.size();
            });
        }

        /** The first adds nothing, but an index can look it up. */
        @Override
        public Stream<Selector> conjuncts() {
            return Stream.of(new OneOf(path, keys.headSet(keys.getFirst(), true)), this);
        }
    }

    record Size(FieldPath path, int size) implements OnPath {
        @Override
        public boolean matches(Document document) {
            return document.arraysAt(path).anyMatch(elements -> elements.size() == size);
        }
    }

    /**
     * {@code $elemMatch}: one element meets all the conditions, which see it as an {@link ElementDocument}.
     *
     * @param number tells it from the selector's other conditions
     */
    record AnyElement(FieldPath path, int number, Selector conditions) implements OnPath {
        @Override
        public boolean matches(Document document) {
            ArrayVerdicts verdicts = document instanceof ElementDocument outer ? outer.verdicts() : new ArrayVerdicts();
            return document.arraysAt(path)
                    .anyMatch(elements -> verdicts.anyMatch(
                            number,
                            elements,
                            element -> conditions.matches(new ElementDocument(element, document, verdicts))));
        }
    }

    /** The value is an object or an array. */
    record HasParts(FieldPath path) implements OnPath {
        @Override
        public boolean matches(Document document) {
            return document.at(path).stream().anyMatch(value -> !(value instanceof JsonValue.Scalar));
        }
    }

    private static byte[] missingAsNull(byte[] key) {
        return key[0] == Collation.MISSING ? JsonValue.NULL.key() : key;
    }
}
