package tideline.sync.state;

import tideline.sync.wire.UpstreamLag;

/**
 * Something that a depot lacks, and must tell the replicas that rely on it.
 *
 * @param source the depot that holds it, or that told of it
 */
public record Lag(Kind kind, String source, UpstreamLag told) {
    public enum Kind {
        /** Writes that the source has announced. */
        NAMED,

        /** The source's heartbeats are queued behind data, so it may hold more than anybody can name. */
        QUEUED,

        /** A lag of the source's, which this depot shares. */
        RELAYED
    }
}
