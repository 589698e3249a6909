package tideline.sync.staging;

/** Why a staged transfer had to be thrown away. */
public enum Failure {
    DISK_FULL,
    MALFORMED
}
