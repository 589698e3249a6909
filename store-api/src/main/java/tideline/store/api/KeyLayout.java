package tideline.store.api;

import java.util.List;
import tideline.record.Key;

/**
 * Roughly where a view's records lie, for a reader that divides its work. The keys need not be those of records, and no
 * answer may depend on them.
 */
public interface KeyLayout {
    KeyLayout UNKNOWN = new KeyLayout() {};

    /** At most {@code count} ascending keys above {@code after}, with about so many stored bytes between each and the next. */
    default List<Key> cutsAfter(Key after, long everyBytes, int count) {
        return List.of();
    }

    default long bytesBetween(Key after, Key last) {
        return 0;
    }

    /** An id below the key's, with about so many records between them. It is empty if the collection has fewer. */
    default String idBefore(Key key, int records) {
        return "";
    }
}
