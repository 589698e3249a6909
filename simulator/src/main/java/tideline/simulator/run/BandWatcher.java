package tideline.simulator.run;

import java.util.HashMap;
import java.util.Map;
import tideline.store.snapshot.ChunkFrame;

/** Finds where one band of a prepared shard gives way to the next, which may remove the values that it brought. */
final class BandWatcher {
    /** By snapshot: the first part of a payload that has yet to end. */
    private final Map<Long, byte[]> firstParts = new HashMap<>();

    /** By snapshot, while it is inside a shard. A page begins with the number of the map at which it was packed. */
    private final Map<Long, Long> lastMapNumbers = new HashMap<>();

    /** Whether this chunk completes the first page of any band of a shard but its first. */
    boolean beginsLaterBand(byte[] bytes) {
        ChunkFrame chunk = ChunkFrame.parse(bytes);
        firstParts.putIfAbsent(chunk.snapshot(), chunk.payload());
        if (chunk.kind() == ChunkFrame.Kind.PART) {
            return false;
        }
        byte[] start = firstParts.remove(chunk.snapshot());
        if (chunk.kind() != ChunkFrame.Kind.SHARD_PAGE) {
            lastMapNumbers.remove(chunk.snapshot());
            return false;
        }
        // Only its first byte, since two receivers may share a snapshot, and a wrong guess merely cuts elsewhere.
        long number = start[0];
        return lastMapNumbers.put(chunk.snapshot(), number) instanceof Long last && last != number;
    }
}
