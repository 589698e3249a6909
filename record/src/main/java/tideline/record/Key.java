package tideline.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Comparator;

/** Where a record is found. */
public record Key(String collection, String id) {
    public static final int MAX_COLLECTION_BYTES = 64;
    public static final int MAX_ID_BYTES = 256;

    /** Holds what only depots may write: the users, the roles and the collections' rules. */
    public static final String USERS = "_users";

    /** Holds the entries of all records' histories, under {@link HistoryKeys}. */
    public static final String HISTORY = "_history";

    /** Holds the definitions of indexes. */
    public static final String INDEXES = "tideline-indexes";

    /** The order of scans and exports: by collection, and then by the bytes of the id. */
    public static final Comparator<Key> ORDER = Comparator.comparing(Key::collection)
            .thenComparing(key -> key.id().getBytes(UTF_8), Arrays::compareUnsigned);

    /** Whether a name matches {@code [a-z][a-z0-9_-]{0,63}}. */
    public static boolean isCollection(String name) {
        for (int i = 1; i < name.length(); i++) {
            char c = name.charAt(i);
            if (!isLetter(c) && (c < '0' || c > '9') && c != '_' && c != '-') {
                return false;
            }
        }
        return !name.isEmpty() && name.length() <= MAX_COLLECTION_BYTES && isLetter(name.charAt(0));
    }

    /** Whether a log or a store may have a collection of this name. */
    public static boolean isStoredCollection(String name) {
        return isCollection(name) || isInternal(name);
    }

    /** No client can give such a name, and it sorts before all that they can. */
    public static boolean isInternal(String collection) {
        return collection.equals(USERS) || collection.equals(HISTORY);
    }

    private static boolean isLetter(int c) {
        return c >= 'a' && c <= 'z';
    }
}
