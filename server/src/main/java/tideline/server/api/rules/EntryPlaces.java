package tideline.server.api.rules;

import java.util.ArrayList;
import java.util.Base64;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import tideline.clock.Tag;

/**
 * Which of a request's edits have a history entry, each just before it in the commit. A client knows only its own edits, so
 * this is the one way back from what a commit says to what a client is told. It is kept with the request's idempotency key,
 * since the rules may have changed by the time of a retry.
 *
 * @param text empty for none, a star for all, and otherwise a bit for each edit, in base 64
 */
public record EntryPlaces(String text) {
    public static final EntryPlaces NONE = new EntryPlaces("");
    public static final EntryPlaces ALL = new EntryPlaces("*");

    public static EntryPlaces of(int edits, IntPredicate hasEntry) {
        var bits = new BitSet();
        for (int i = 0; i < edits; i++) {
            bits.set(i, hasEntry.test(i));
        }
        return bits.cardinality() == edits
                ? ALL
                : new EntryPlaces(Base64.getUrlEncoder().withoutPadding().encodeToString(bits.toByteArray()));
    }

    /** The tag of each edit, given all of the commit's. */
    public List<Tag> ownTags(List<Tag> all) {
        if (equals(NONE)) {
            return all;
        }
        IntPredicate hasEntry = hasEntry();
        List<Tag> own = new ArrayList<>();
        for (int next = 0; next < all.size(); next++) {
            next += hasEntry.test(own.size()) ? 1 : 0;
            own.add(all.get(next));
        }
        return own;
    }

    /** The place of an edit in the request, given its place in the commit. */
    int ownPlace(int inCommit) {
        IntPredicate hasEntry = hasEntry();
        int place = 0;
        for (int next = hasEntry.test(0) ? 1 : 0; next < inCommit; ) {
            next += hasEntry.test(++place) ? 2 : 1;
        }
        return place;
    }

    private IntPredicate hasEntry() {
        return equals(ALL) ? _ -> true : BitSet.valueOf(Base64.getUrlDecoder().decode(text))::get;
    }
}
