package tideline.sync.wire;

import tideline.sync.Role;

/** The other end of a link, as the streams on it see it. */
public interface Peer {
    String name();

    Role role();

    void send(Message message);

    boolean isWritable();

    /** Ends the link, as for a peer that broke the protocol. */
    void drop(String reason);
}
