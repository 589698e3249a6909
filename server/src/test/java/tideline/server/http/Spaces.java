package tideline.server.http;

import java.nio.file.Path;
import tideline.base.budget.DiskBudget;
import tideline.base.budget.DiskShare;

/** Spool spaces of a chosen size. */
public final class Spaces {
    public static final SpoolSpace NO_ROOM = of(Path.of(""), 0, 0);

    private Spaces() {}

    public static SpoolSpace of(Path folder, long memoryBytes, long diskBytes) {
        DiskShare share = DiskShare.ANSWER_SPOOLS;
        long wholeDiskBytes = Math.ceilDiv(diskBytes, share.bytesOf(100)) * 100;
        return new SpoolSpace(folder, memoryBytes, new DiskBudget(wholeDiskBytes, () -> Long.MAX_VALUE), share);
    }
}
