package tideline.query;

import java.util.List;
import java.util.function.Predicate;

/** One element of an array, as the conditions of an {@code $elemMatch} see it. Paths start within the element. */
record ElementDocument(JsonValue element, Document whole, ArrayVerdicts verdicts) implements Document {
    /** The path of the element itself. No condition within an element can mean the record's id. */
    static final FieldPath ITSELF = new FieldPath(List.of());

    @Override
    public List<JsonValue> at(FieldPath path) {
        requireWanted();
        return path.equals(ITSELF) ? List.of(element) : path.valuesWithin(element);
    }

    /** An element that is itself an array is compared whole. */
    @Override
    public boolean anyAt(FieldPath path, Predicate<JsonValue> test) {
        return path.equals(ITSELF) ? at(path).stream().anyMatch(test) : Document.super.anyAt(path, test);
    }

    @Override
    public void requireWanted() {
        whole.requireWanted();
    }
}
