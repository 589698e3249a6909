package tideline.sync.model;

/** Why a staged transfer had to be thrown away. */
public enum DiscardReason {
    DISK_FULL("there is no room for it"),
    MALFORMED("it is damaged"),
    UNSIGNED("it brings more than its source's own writes, and nobody has signed for that"),
    STALE("its source has reclaimed tombstones that it could not make up for");

    private final String reason;

    DiscardReason(String reason) {
        this.reason = reason;
    }

    public String reason() {
        return reason;
    }
}
