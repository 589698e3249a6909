package tideline.files.keep;

import tideline.base.disk.Disk;
import tideline.files.host.FileEnvironment;

/**
 * Says that a folder's kept copies came from another replica's backup, and that the depots had taken them over. A restore
 * cannot know the new replica's role. A depot keeps such copies, and a train caches them. Without the mark, a train takes its
 * folder for a former depot's, and delivers each of them.
 */
public final class SeedMark {
    private static final String FILE = "seeded";

    private SeedMark() {}

    public static void leaveIn(Disk files) {
        files.replace(FILE, new byte[0]);
    }

    /** Blocks. A depot removes the mark, since it may come to keep a file's last copy. */
    public static boolean holdsAtStart(FileEnvironment env, Disk files) {
        boolean isThere = files.readIfAble(FILE) != null;
        if (isThere && env.isDepot()) {
            Runnable removal = () -> {
                files.delete(FILE);
                files.syncFolder();
            };
            env.runRetryable("removing the mark of a seeded folder", removal, _ -> {});
        }
        return isThere && !env.isDepot();
    }
}
