package tideline.sync.host;

/** Where offloaded work runs. Lanes never wait for each other. */
public enum Lane {
    /** Appends to the log, and prepares and applies local writes. */
    COMMIT(true),
    /** Applies remote writes and installs snapshots. */
    APPLY(true),
    /** Saves small files, flushes the store and repacks the log. */
    UPKEEP(true),
    /** Small reads and checks for streams that are live. */
    LIVE(false),
    /** Large reads and checks for deltas and snapshots. */
    BULK(false),
    /** Reads the records of local writes that are too heavy for a commit to wait for. */
    DRAFT(true),
    /** Reads, checks and stores the chunks of files. */
    FILES(true);

    private final boolean serial;

    Lane(boolean serial) {
        this.serial = serial;
    }

    /** Whether work runs, and is reported, one piece at a time and in order. Otherwise several may run at once. */
    public boolean isSerial() {
        return serial;
    }
}
