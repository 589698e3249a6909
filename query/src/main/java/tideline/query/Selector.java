package tideline.query;

import java.util.List;
import java.util.NavigableSet;
import java.util.function.Predicate;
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

    /** {@code $ne}, {@code $nin} and {@code "$exists":false}, which is why they match a missing field. */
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

    /** True if any value at the path passes the test, or any element of one that is an array. */
    sealed interface FieldTest extends Selector {
        FieldPath path();

        /** @param key a {@link JsonValue#key} */
        boolean accepts(byte[] key);

        @Override
        default boolean matches(Document document) {
            Predicate<JsonValue> passes = value -> accepts(value.key());
            for (JsonValue value : document.at(path())) {
                if (passes.test(value)
                        || (value instanceof JsonValue.Array(var elements)
                                && elements.stream().anyMatch(passes))) {
                    return true;
                }
            }
            return false;
        }

        @Override
        default Stream<FieldPath> paths() {
            return Stream.of(path());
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

    private static byte[] missingAsNull(byte[] key) {
        return key[0] == Collation.MISSING ? JsonValue.NULL.key() : key;
    }
}
