package tideline.budget;

import java.util.Locale;

/**
 * Every limit on what a client sends. A valid write of a record is refused only by a full disk. Anything else gets a
 * small limit here, in preference to machinery that would cope with more. A test holds this table to docs/limits.md.
 */
public enum Limit {
    REQUEST_LINE_BYTES(16 << 10, 414, "A request line may have %s bytes. Shorten it."),
    HEADER_BYTES(16 << 10, 431, "A request's headers may have %s bytes. Send fewer."),
    HEADERS(100, 431, "A request may have %s headers. Send fewer.");

    private final int max;
    private final int status;
    private final String advice;

    Limit(int max, int status, String advice) {
        this.max = max;
        this.status = status;
        this.advice = advice;
    }

    /** Inclusive. */
    public int max() {
        return max;
    }

    /** The HTTP status of a refusal: 503 if the same request may succeed later, and otherwise a 4xx. */
    public int status() {
        return status;
    }

    /** What a client that has passed the limit is told. */
    public String explanation() {
        return advice.formatted(String.format(Locale.ROOT, "%,d", max)) + " (The limit is '" + this + "'.)";
    }

    /** @throws LimitExceededException if the amount is over the limit */
    public void require(long amount) {
        if (amount > max) {
            throw new LimitExceededException(this);
        }
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
