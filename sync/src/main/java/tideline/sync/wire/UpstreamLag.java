package tideline.sync.wire;

import tideline.clock.Tag;

/**
 * A depot's word that it is still owed another depot's backlog.
 *
 * @param witness one write of that backlog. A depot that holds it does not pass the word on, or one late depot would
 *     have the whole fleet say that it is catching up.
 * @param hops how many links the word has crossed, so that it dies out if it finds a loop
 */
public record UpstreamLag(Tag witness, int hops) {
    /** The witness for a backlog of which no write can be named yet. Nobody holds it, so everybody passes it on. */
    public static final Tag UNNAMED = new Tag(0, 1);

    public static final int MAX_HOPS = 32;
    public static final int MOST_IN_A_HEARTBEAT = 4;

    /** To a peer that is restoring: the sender's trains have yet to deliver. It has no hop left, so it reaches no other depot. */
    public static final UpstreamLag UPLOADS = new UpstreamLag(UNNAMED, MAX_HOPS);

    /** From a train to its children: an upload on their way to a depot is late. */
    public static final UpstreamLag LATE_ABOVE = new UpstreamLag(UNNAMED, 1);

    /** To a train: the sender is sound, and is catching up only in that it streams with a fellow that is restoring. */
    public static final UpstreamLag RESTORING_FELLOW = new UpstreamLag(UNNAMED, MAX_HOPS - 1);
}
