package tideline.query.index;

/** The indexes' own files could not be read or written. They are then thrown away, and built again from the store. */
public final class IndexFailure extends RuntimeException {
    private static final long serialVersionUID = 1;

    IndexFailure(Exception cause) {
        super(cause);
    }
}
