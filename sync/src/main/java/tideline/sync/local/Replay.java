package tideline.sync.local;

import java.util.ArrayList;
import java.util.List;
import tideline.clock.Coverage;
import tideline.log.Extent;
import tideline.log.Read;
import tideline.record.block.Block;
import tideline.record.block.Blocks;
import tideline.store.Store;
import tideline.store.StoreDamagedException;
import tideline.sync.Storage;

/** Brings the log and the store into step at a start, before anything reads either. */
public final class Replay {
    private static final int READ_BYTES = 1 << 20;

    private Replay() {}

    /** @throws StoreDamagedException if the store lacks writes that the log cannot supply */
    public static void run(Storage storage) {
        Store store = storage.store();
        if (!new Coverage(storage.lineage(), storage.log().extent().newest()).covers(store.applied())) {
            // The crash came between a snapshot's install and the raising of the log's maps.
            storage.log().raise(store.applied());
        }
        Extent extent = storage.log().extent();
        Coverage held = new Coverage(storage.lineage(), store.applied());
        if (!held.covers(extent.oldest())) {
            throw new StoreDamagedException("the store lacks writes that have left the log");
        }
        List<Block> batch = new ArrayList<>();
        long batchBytes = 0;
        for (long position = storage.log().find(held); position < extent.end(); ) {
            if (!(storage.log().read(position, extent.end(), held, READ_BYTES) instanceof Read.Found found)) {
                throw new StoreDamagedException("the store lacks writes that are damaged in the log");
            }
            for (Block block : found.blocks()) {
                batch.addAll(held.overlap(block.spans()) == 0 ? List.of(block) : Blocks.without(List.of(block), held));
                batchBytes += block.rawBytes();
                held.add(block.spans());
            }
            position = found.next();
            if (!batch.isEmpty() && (batchBytes >= store.batchLimitBytes() || position >= extent.end())) {
                store.apply(List.copyOf(batch));
                batch.clear();
                batchBytes = 0;
            }
        }
    }
}
