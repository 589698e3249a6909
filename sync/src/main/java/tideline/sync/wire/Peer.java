package tideline.sync.wire;

import java.util.OptionalLong;
import tideline.record.range.RangeSet;
import tideline.sync.model.Role;

/** The other end of a link, as the streams on it see it. */
public interface Peer {
    long SAY_MILLIS = 3_000;

    String name();

    Role role();

    /** The records that it keeps. */
    RangeSet scope();

    /** Whether it is a train that keeps only some ranges. What it has seen is then no copy. */
    default boolean isScoped() {
        return !scope().isAll();
    }

    LinkKind kind();

    /** Names the peer's process. Its name will not do, since a clone has the same. */
    String process();

    /** See {@link tideline.sync.host.Connection#certificate}. */
    String certificate();

    /** Whether both ends are trains. Such a link carries only deltas. */
    boolean isNeighbour();

    /** Whether it is anyone but a depot that the operator named as a peer of this replica. */
    boolean isCaller();

    /** How many trains get their writes through the peer. */
    int followers();

    /** The version of the protocol that the two ends agreed on. */
    int version();

    void send(Message message);

    /** Called just before the peer is sent writes from before this position of the log, in any form. */
    void willSendWrites(long logPosition);

    boolean isWritable();

    /** The peer's last word on how this link's bytes are reaching it. */
    Message.Arrived arrived();

    /** When that word came. */
    long arrivedMillis();

    /** When any bytes last came from the peer. */
    long heardMillis();

    /** Whether that was only a moment ago. A link counts as up for some seconds after it has been cut. */
    boolean isAnswering();

    /** From the peer, whole messages or not. */
    long receivedBytes();

    /** How fast the link can bring bytes from the peer, however busy either end is. Empty while that is not known. */
    OptionalLong linkBytesPerSecond();

    /** Where the next message ended that the peer holds part of. Only one that ends there too can be resumed. */
    OptionalLong cutMessageEndAfter(long logPosition);

    /** The last message was not taken, so its payload need not be kept in case the link is cut. */
    void forgetPayload();

    /** Ends the link, as for a peer that broke the protocol. */
    void drop(String reason);

    /** Whether the peer has gone on talking for long enough to have objected, and still is. Silence is no consent. */
    default boolean hasHadItsSaySince(long millis) {
        return heardMillis() - millis >= SAY_MILLIS && isAnswering();
    }
}
