package tideline.sync.staging;

/** Why a staged transfer had to be thrown away. */
public enum Failure {
    DISK_FULL("there is no room for it"),
    MALFORMED("it is damaged"),
    STALE("its source has reclaimed removals that it could not make up for");

    private final String reason;

    Failure(String reason) {
        this.reason = reason;
    }

    public String reason() {
        return reason;
    }
}
