package tideline.store.api;

/** The disk failed while the store was making a change durable, so nobody knows whether it is. The replica must stop. */
public final class StoreFailedException extends RuntimeException {
    public StoreFailedException(RuntimeException cause) {
        super(cause.getMessage(), cause);
    }
}
