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

        /** The same, from a source that has not said which edition of its entry it is at. Others may take its target for lapsed. */
        UNDATED,

        /** The source's heartbeats are queued behind data, so it may hold more than anybody can name. */
        QUEUED,

        /** A lag of the source's, which this depot shares. */
        RELAYED,

        /** Writes that damage had taken from this depot's log and map, and that no other depot has. Only depots are told. */
        PARKED
    }
}
