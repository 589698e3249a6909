package tideline.store.api;

/** The disk failed while the store was making a change durable, so nobody knows whether it is. The replica must stop. */
public final class StoreFailedException extends RuntimeException {
    private final boolean isOfScratchFile;

    public StoreFailedException(RuntimeException cause) {
        this(cause, false);
    }

    private StoreFailedException(RuntimeException cause, boolean isOfScratchFile) {
        super(cause.getMessage(), cause);
        this.isOfScratchFile = isOfScratchFile;
    }

    /** Or else it has lost writes that it had yet to flush. Nothing is in doubt then, and a replay of the log mends it. */
    public static StoreFailedException ofScratchFile(RuntimeException cause) {
        return new StoreFailedException(cause, true);
    }

    public boolean isOfScratchFile() {
        return isOfScratchFile;
    }
}
