package tideline.store.api;

import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Stored data failed its checksum, or the disk would not give it. The rest of the store may be sound. */
public final class StoreDamagedException extends RuntimeException {
    private final String place;
    private final boolean mayPass;
    private final transient @Nullable BooleanSupplier readsAgain;

    public StoreDamagedException(String message) {
        this(message, null, "", false, null);
    }

    public StoreDamagedException(String message, Throwable cause) {
        this(message, cause, "", false, null);
    }

    private StoreDamagedException(
            @Nullable String message,
            @Nullable Throwable cause,
            String place,
            boolean mayPass,
            @Nullable BooleanSupplier readsAgain) {
        super(message, cause);
        this.place = place;
        this.readsAgain = readsAgain;
        this.mayPass = mayPass;
    }

    public static StoreDamagedException ofRefusal(Exception cause) {
        return ofRefusal(cause, null);
    }

    public static StoreDamagedException ofRefusal(Exception cause, @Nullable BooleanSupplier readsAgain) {
        return new StoreDamagedException(
                "the disk will not read some of the store: " + cause.getMessage(), cause, "", true, readsAgain);
    }

    /** The same, known to lie in that file. */
    public StoreDamagedException in(String file) {
        return new StoreDamagedException(getMessage(), getCause(), file, mayPass, readsAgain);
    }

    /** The name of the damaged file, or empty if that is not known. */
    public String place() {
        return place;
    }

    /** Whether it was a refusal, so that trying again may help. */
    public boolean mayPass() {
        return mayPass;
    }

    /** Asks the disk again, blocking, and says whether all of that file is now sound. It throws if the bytes are wrong. Null if its place is unknown. */
    public @Nullable BooleanSupplier readsAgain() {
        return readsAgain;
    }
}
