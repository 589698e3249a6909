package tideline.record;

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
    public static final Comparator<Key> ORDER = (one, other) -> {
        int order = one.collection.compareTo(other.collection);
        return order != 0 ? order : compareAsUtf8(one.id, other.id);
    };

    /** U+10FFFF is the last character in byte order, so no legal id comes after this. */
    public static final String LAST_ID =
            Character.toString(Character.MAX_CODE_POINT).repeat(MAX_ID_BYTES / 4);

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

    /** That differs from the order of strings only in that a surrogate pair comes after every other character. */
    private static int compareAsUtf8(String one, String other) {
        for (int i = 0; i < Math.min(one.length(), other.length()); i++) {
            if (one.charAt(i) != other.charAt(i)) {
                return one.codePointAt(i) - other.codePointAt(i);
            }
        }
        return one.length() - other.length();
    }

    private static boolean isLetter(int c) {
        return c >= 'a' && c <= 'z';
    }
}
