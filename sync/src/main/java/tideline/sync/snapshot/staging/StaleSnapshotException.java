package tideline.sync.snapshot.staging;

/** What was staged is sound, but can no longer be merged without bringing removed values back. Another snapshot can. */
final class StaleSnapshotException extends RuntimeException {
    private static final long serialVersionUID = 1;

    StaleSnapshotException(String message) {
        super(message);
    }
}
