package tideline.sync.host;

import tideline.base.disk.DiskFullException;

/** Turns a full disk into a value, since no exception may escape from a lane. */
public final class DiskRoom {
    private DiskRoom() {}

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
