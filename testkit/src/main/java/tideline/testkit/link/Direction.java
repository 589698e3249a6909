package tideline.testkit.link;

/** A way along a link, as the replica that dials it sees it. */
public enum Direction {
    /** From the dialler to its peer. */
    OUT,
    /** From the peer back to the dialler. */
    BACK
}
