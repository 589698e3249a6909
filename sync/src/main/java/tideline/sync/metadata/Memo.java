package tideline.sync.metadata;

import org.jspecify.annotations.Nullable;
import tideline.base.disk.Disk;

/** Reads a replica's metadata, with what a disk that could not take it was told in other ways. */
public final class Memo {
    private Memo() {}

    /** Null if it is missing or damaged. */
    public static @Nullable ReplicaMetadata load(Disk disk) {
        return MemoRoom.load(disk);
    }
}
