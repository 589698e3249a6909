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

        /** Writes that nobody can name: the source's heartbeats are queued behind data, or only a mark was saved. */
        UNNAMED,

        /** A lag of the source's, which this depot shares. */
        RELAYED
    }

    static Lag unnamed(String source) {
        return new Lag(Kind.UNNAMED, source, new UpstreamLag(UpstreamLag.UNNAMED, 1));
    }
}
