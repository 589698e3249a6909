package tideline.sync.host;

/** Opens connections to other replicas. */
public interface Network {
    /**
     * Starts to connect, and returns at once. Frames sent meanwhile wait their turn. A failure is reported, later, as
     * {@link Connection.Listener#onClosed}.
     */
    Connection dial(String address, Connection.Listener listener);
}
