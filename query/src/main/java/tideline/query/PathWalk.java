package tideline.query;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;

/**
 * Follows one {@link FieldPath} through one value.
 *
 * <p>A number both picks an element and names a member, so two ways can reach one array with the same names left, and the
 * ways would double at each level. Only the first is followed, since the second would find the same values.
 */
final class PathWalk {
    private final List<String> names;
    private final List<JsonValue> found = new ArrayList<>();
    private final IdentityHashMap<List<JsonValue>, BitSet> depthsFollowed = new IdentityHashMap<>(1);

    /** Whether an array has been reached in a second way, which takes a number in the path. */
    private boolean hasMetItself;

    PathWalk(FieldPath path) {
        names = path.names();
    }

    /** @param depth how many of the path's names have led to the value */
    List<JsonValue> valuesFrom(JsonValue value, int depth) {
        follow(value, depth);
        return found;
    }

    private void follow(JsonValue value, int depth) {
        if (depth == names.size()) {
            add(value);
        } else if (value instanceof JsonValue.Members(var members)) {
            follow(members.getOrDefault(names.get(depth), JsonValue.MISSING), depth + 1);
        } else if (value instanceof JsonValue.Array(var elements)) {
            followInArray(elements, depth);
        } else {
            add(JsonValue.MISSING);
        }
    }

    /** Only an object can lack a member. Beyond an array's end, or within its scalars, there is not even that. */
    private void followInArray(List<JsonValue> elements, int depth) {
        BitSet depths = depthsFollowed.computeIfAbsent(elements, _ -> new BitSet());
        hasMetItself |= !depths.isEmpty();
        if (depths.get(depth)) {
            return;
        }
        depths.set(depth);
        for (JsonValue element : elements) {
            if (element instanceof JsonValue.Members) {
                follow(element, depth);
            }
        }
        JsonValue picked = FieldPath.elementAt(names.get(depth), elements);
        if (picked != null && depth + 1 == names.size()) {
            add(picked instanceof JsonValue.Array array ? new JsonValue.PickedArray(array) : picked);
        } else if (picked != null && !(picked instanceof JsonValue.Scalar)) {
            follow(picked, depth + 1);
        }
    }

    /** Each way would list every object that lacks a member. On a path with a number, no answer depends on how many do. */
    private void add(JsonValue value) {
        boolean isMissingAgain = value.equals(JsonValue.MISSING) && !found.isEmpty() && value.equals(found.getLast());
        if (!(hasMetItself && isMissingAgain)) {
            found.add(value);
        }
    }
}
