package tideline.files.fetch;

import java.util.LinkedHashMap;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tideline.base.budget.HeapShare;
import tideline.base.budget.WeightedCache;
import tideline.files.content.FileId;

/** Fetched bytes that are not on the disk. The oldest give way, and are fetched again if they are still wanted. On the loop. */
final class ChunkMemory {
    /** So that several readers' chunks fit. */
    static final int READ_AHEAD_CHUNKS = Math.clamp(HeapShare.FILES.bytes() / 20 / FileId.MAX_CHUNK_BYTES, 2, 24);

    private static final int ENTRY_BYTES = 256;

    private record Place(FileId id, int chunk) {}

    private final WeightedCache<Place, byte[]> checked = cacheOf(HeapShare.FILES.bytes() / 5);
    private final WeightedCache<Place, byte[]> cut = cacheOf(HeapShare.FILES.bytes() / 20);

    /** For a chunk that was fetched ahead of its reader, by a replica that is not storing the file. */
    void putChecked(FileId id, int chunk, byte[] bytes) {
        checked.put(new Place(id, chunk), bytes);
    }

    byte @Nullable [] checked(FileId id, int chunk) {
        return checked.get(new Place(id, chunk));
    }

    /** A poor link may never stay up for a whole chunk. */
    void putCut(FileId id, int chunk, byte[] firstBytes) {
        if (firstBytes.length > 0) {
            cut.put(new Place(id, chunk), firstBytes);
        }
    }

    /** Empty if none of the chunk has come. */
    byte[] takeCut(FileId id, int chunk) {
        var place = new Place(id, chunk);
        byte[] firstBytes = Objects.requireNonNullElse(cut.get(place), new byte[0]);
        cut.remove(place);
        return firstBytes;
    }

    private static WeightedCache<Place, byte[]> cacheOf(long maxBytes) {
        return new WeightedCache<>(new LinkedHashMap<>(), maxBytes, bytes -> ENTRY_BYTES + bytes.length);
    }
}
