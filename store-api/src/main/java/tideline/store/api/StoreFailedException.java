package tideline.store.api;

import java.io.UncheckedIOException;

/** The disk failed while the store was making a change durable, so nobody knows whether it is. The replica must stop. */
public final class StoreFailedException extends RuntimeException {
    public StoreFailedException(UncheckedIOException cause) {
        super(cause.getMessage(), cause);
    }
}
