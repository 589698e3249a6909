package tideline.store.api;

import org.jspecify.annotations.Nullable;

/** Stored data failed its checksum, or the disk would not give it. The rest of the store may be sound. */
public final class StoreDamagedException extends RuntimeException {
    private final boolean mayPass;

    public StoreDamagedException(String message) {
        this(message, null, false);
    }

    public StoreDamagedException(String message, Throwable cause) {
        this(message, cause, false);
    }

    private StoreDamagedException(String message, @Nullable Throwable cause, boolean mayPass) {
        super(message, cause);
        this.mayPass = mayPass;
    }

    public static StoreDamagedException ofRefusal(Exception cause) {
        return new StoreDamagedException(
                "the disk will not read some of the store: " + cause.getMessage(), cause, true);
    }

    /** Whether it was a refusal, so that trying again may help. */
    public boolean mayPass() {
        return mayPass;
    }
}
