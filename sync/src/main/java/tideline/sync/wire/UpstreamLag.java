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

    /** For writes that the depot keeps itself, and that no map names. No other link can bring that news. */
    public static UpstreamLag firstHand(Tag witness) {
        return new UpstreamLag(witness, 0);
    }

    public boolean isFirstHand() {
        return hops == 0;
    }

    /** For a train, through which no loop goes, and which must be told however far the word has come. */
    public UpstreamLag withinBounds() {
        return new UpstreamLag(witness, Math.min(hops, MAX_HOPS));
    }
}
