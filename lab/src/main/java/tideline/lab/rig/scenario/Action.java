package tideline.lab.rig.scenario;

/** What a step of the timeline does to a replica or to its links. */
public enum Action {
    /** Black-holes the links both ways. */
    CUT,
    /** Black-holes what the replica would hear. */
    DEAFEN,
    /** Black-holes what the replica says. */
    MUTE,
    /** The links are up for three seconds, and then reset every connection for three. */
    FLAP,
    /** The links stall as if they lost 3% of their packets. */
    DEGRADE,
    /** Undoes those faults of this replica or this pair, and no others. */
    HEAL,
    RESET,
    SHAPE,
    /** Puts replicas behind one link, or changes its rate. */
    SHARE,
    KILL,
    START,
    PAUSE,
    RESUME,
    WIPE,
    BACKUP,
    RESTORE,
    /** From its next start, the replica runs the release under test. */
    UPGRADE;

    public boolean actsOnLinks() {
        return switch (this) {
            case CUT, DEAFEN, MUTE, FLAP, DEGRADE, HEAL, RESET, SHAPE, SHARE -> true;
            case KILL, START, PAUSE, RESUME, WIPE, BACKUP, RESTORE, UPGRADE -> false;
        };
    }
}
