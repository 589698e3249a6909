package tideline.query.segment;

/** An index's files are damaged, or cannot be written. The index is then built again, and nothing else is harmed. */
public final class IndexFailure extends RuntimeException {
    private final boolean isDamage;

    IndexFailure(String message) {
        super(message);
        isDamage = false;
    }

    IndexFailure(IndexSegment damaged) {
        super(damaged + " is damaged");
        isDamage = true;
    }

    public IndexFailure(Exception cause) {
        super(cause.toString(), cause);
        isDamage = false;
    }

    public boolean isDamage() {
        return isDamage;
    }
}
