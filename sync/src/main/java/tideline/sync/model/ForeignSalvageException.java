package tideline.sync.model;

/** Salvaged edits copy writes that this replica's {@code salvage/} does not hold, or whose loss it has yet to accept. */
public final class ForeignSalvageException extends RuntimeException {
    public ForeignSalvageException() {
        super("this replica has not given up the originals of these edits", null, false, false);
    }
}
