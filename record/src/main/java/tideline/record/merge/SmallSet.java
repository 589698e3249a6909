package tideline.record.merge;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;

/** A set that is a list while it is short. Most records have a few fields, and hashing a name costs several looks. */
final class SmallSet<T> {
    private static final int MAX_LISTED = 12;

    private Collection<T> members = new ArrayList<>();

    boolean isEmpty() {
        return members.isEmpty();
    }

    boolean contains(T member) {
        return members.contains(member);
    }

    /** Returns whether it is new. */
    boolean add(T member) {
        if (members.contains(member)) {
            return false;
        }
        if (members.size() == MAX_LISTED) {
            members = new HashSet<>(members);
        }
        return members.add(member);
    }
}
