package tideline.store.api;

/** Stored data failed its checksum. The store must be rebuilt; trying again will not help. */
public final class StoreDamagedException extends RuntimeException {
    public StoreDamagedException(String message) {
        super(message);
    }

    public StoreDamagedException(String message, Throwable cause) {
        super(message, cause);
    }
}
