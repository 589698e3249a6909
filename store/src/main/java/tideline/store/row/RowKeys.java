package tideline.store.row;

import static java.nio.charset.StandardCharsets.UTF_8;

import tideline.record.Key;

/** A row's key is the collection, a zero byte and the id, so that byte order is order of collection and then id. */
public final class RowKeys {
    public static final int MAX_BYTES = Key.MAX_COLLECTION_BYTES + 1 + Key.MAX_ID_BYTES;

    /** Sorts before every record's key, and after the one that the store keeps for itself. */
    private static final byte FIRST = 1;

    private RowKeys() {}

    public static byte[] of(Key key) {
        return of(key.collection(), key.id());
    }

    public static byte[] of(String collection, String id) {
        return (collection + '\0' + id).getBytes(UTF_8);
    }

    public static byte[] first() {
        return new byte[] {FIRST};
    }

    /** The lowest key above a record's. */
    public static byte[] after(Key key) {
        return of(key.collection(), key.id() + '\0');
    }

    /** Where the id starts, after the collection and the zero. Beyond the key if there is no zero. */
    public static int idFrom(byte[] bytes, int from, int to) {
        int zero = from;
        while (zero < to && bytes[zero] != 0) {
            zero++;
        }
        return zero + 1;
    }

    public static Key parse(byte[] bytes, int from, int to) {
        int id = idFrom(bytes, from, to);
        return new Key(new String(bytes, from, id - 1 - from, UTF_8), new String(bytes, id, to - id, UTF_8));
    }
}
