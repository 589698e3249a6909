package tideline.record;

/** An edit needs its record, and its replica is writing blind. */
public final class UnreadRecordException extends RuntimeException {
    public UnreadRecordException() {
        super("this replica cannot read its records until it has been refilled", null, false, false);
    }
}
