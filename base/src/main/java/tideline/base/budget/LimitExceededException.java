package tideline.base.budget;

/** A request has passed a {@link Limit}, and has changed nothing. */
public final class LimitExceededException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final Limit limit;

    public LimitExceededException(Limit limit) {
        super(limit.explanation(), null, false, false);
        this.limit = limit;
    }

    public Limit limit() {
        return limit;
    }
}
