package tideline.query.index;

/** A search found that its index has to be built again, and that waiting for it would be quicker than a scan. */
public final class IndexBuildingException extends RuntimeException {
    IndexBuildingException() {
        super("the index is being built");
    }
}
