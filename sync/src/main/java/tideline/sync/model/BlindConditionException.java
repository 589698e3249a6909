package tideline.sync.model;

/** A replica that damage has left without some of its writes cannot tell whether an edit's precondition holds. */
public final class BlindConditionException extends RuntimeException {
    public BlindConditionException() {
        super("this replica cannot read its records until it has been refilled", null, false, false);
    }
}
