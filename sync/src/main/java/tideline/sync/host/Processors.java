package tideline.sync.host;

/** The cores that the replica's process may use. */
public interface Processors {
    int count();

    /** The processor time that the process has spent so far, other than on its clients. */
    long usedMillis();
}
