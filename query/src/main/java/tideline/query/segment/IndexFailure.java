package tideline.query.segment;

/** An index is damaged, or lacks room, or has lost track of the store. It is then built again, and nothing else is harmed. */
public final class IndexFailure extends RuntimeException {
    private final boolean isDamage;

    public IndexFailure(String message) {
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
