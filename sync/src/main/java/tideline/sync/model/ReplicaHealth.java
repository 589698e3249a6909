package tideline.sync.model;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What only a replica itself can know, and an operator must hear of.
 *
 * @param certificateExpirySeconds since 1970, of whichever of its certificates ends first; null if it has none
 * @param diskFull whether it refuses writes for lack of room
 * @param damaged whether its store is damaged, or something damaged is set aside
 * @param damageFoundSeconds since 1970, when a start last repaired something or set it aside; null if none has
 * @param scope the ranges that it holds, {@linkplain #abridged abridged}
 */
public record ReplicaHealth(
        @Nullable Long certificateExpirySeconds,
        long diskUsableBytes,
        long diskTotalBytes,
        boolean diskFull,
        boolean damaged,
        @Nullable Long damageFoundSeconds,
        List<String> scope) {
    /** Every depot hears of every train's scope, so a long one is cut short. */
    public static final int MOST_SCOPE_CHARS = 400;

    public static final List<String> EVERY_RECORD = List.of("*");

    /** As many of the ranges as fit, and then {@code ...} if there are more. */
    public static List<String> abridged(List<String> ranges) {
        List<String> listed = new ArrayList<>();
        int chars = 0;
        for (String range : ranges) {
            chars += range.length() + 1;
            if (chars > MOST_SCOPE_CHARS) {
                listed.add("...");
                break;
            }
            listed.add(range);
        }
        return List.copyOf(listed);
    }

    public boolean isDiskLow() {
        return diskUsableBytes < diskTotalBytes / 10;
    }

    /** Adds what the replication code knows to what the host does. */
    public ReplicaHealth withFaults(boolean isFull, boolean isDamaged) {
        return new ReplicaHealth(
                certificateExpirySeconds,
                diskUsableBytes,
                diskTotalBytes,
                diskFull || isFull,
                damaged || isDamaged,
                damageFoundSeconds,
                scope);
    }

    /** The free space changes with every write, and every depot hears of each change. So it must move by a tenth. */
    public boolean differsNotablyFrom(ReplicaHealth before) {
        var butForRoom = new ReplicaHealth(
                certificateExpirySeconds,
                before.diskUsableBytes,
                before.diskTotalBytes,
                diskFull,
                damaged,
                damageFoundSeconds,
                scope);
        return !butForRoom.equals(before)
                || isDiskLow() != before.isDiskLow()
                || Math.abs(diskUsableBytes - before.diskUsableBytes) > before.diskUsableBytes / 10;
    }
}
