package tideline.log;

/** Something that had been fsynced is missing from the log, or fails its checksum. Trying again will not help. */
public final class LogDamagedException extends RuntimeException {
    public LogDamagedException(String problem) {
        super(problem);
    }

    public LogDamagedException(String problem, Throwable cause) {
        super(problem, cause);
    }
}
