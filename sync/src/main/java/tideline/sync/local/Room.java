package tideline.sync.local;

import tideline.record.DiskFullException;

/** Turns a full disk into a value, since no exception may escape from a lane. */
public final class Room {
    private Room() {}

    /** Runs the work, and returns false if the disk had no room for it. */
    public static boolean suffices(Runnable work) {
        try {
            work.run();
            return true;
        } catch (DiskFullException _) {
            return false;
        }
    }
}
