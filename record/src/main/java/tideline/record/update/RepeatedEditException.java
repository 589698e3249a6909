package tideline.record.update;

/** The record has a {@link EditReceipt} for an edit already. */
public final class RepeatedEditException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public RepeatedEditException() {
        super(null, null, false, false);
    }
}
