package tideline.sync.model;

/**
 * The records that have a stamp from far ahead, as a depot finds them and tells its scoped trains. Those see such a stamp pass, but
 * not whose it is. Thread-safe.
 */
public final class RecordsAhead {
    private volatile KeyFilter keys = KeyFilter.NONE;

    public KeyFilter keys() {
        return keys;
    }

    public void set(KeyFilter found) {
        // The same object while nothing changes, so that each link's check costs nothing.
        keys = found.equals(keys) ? keys : found;
    }
}
