package tideline.server.api.feeds;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import tideline.clock.Lineage;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.record.block.DecodedBlock;
import tideline.record.range.RangeSet;
import tideline.server.api.feeds.FeedSubscription.Place;
import tideline.server.api.json.JsonOutput;
import tideline.server.api.json.RecordWriter;
import tideline.store.api.RangeView;

/** Turns the writes to some ranges, in a stretch of the log, into {@code change} events. */
record ChangeWriter(Lineage lineage, RangeSet ranges, OutputStream out) {
    /** No further block is begun after so long. */
    private static final long SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /**
     * Moves the place on, and leaves out no write before it.
     *
     * @param start the position of the first block, which may be before the place
     * @param shouldPause asked after each write. The first yes ends the stretch, since the answer can change at any moment
     */
    void write(List<Block> blocks, long start, Place place, BooleanSupplier shouldPause) throws IOException {
        long startNanos = System.nanoTime();
        long blockStart = start;
        try (JsonGenerator json = JsonOutput.generator(out)) {
            var writer = new RecordWriter(json, lineage);
            for (Block block : blocks) {
                DecodedBlock decoded = block.decoded();
                int first = Math.clamp(place.passed().position() - blockStart, 0, decoded.size());
                blockStart += block.writeCount();
                for (int row = first; row < decoded.size(); row++) {
                    Write write = decoded.write(row);
                    place.passed().add(write, block);
                    if (RangeView.shows(ranges, write.key())) {
                        json.writeRaw("id: " + place.id() + "\nevent: change\ndata: ");
                        writer.writeChange(write);
                        json.writeRaw("\n\n");
                    }
                    if (shouldPause.getAsBoolean()) {
                        return;
                    }
                }
                place.passed().passEmptyPositions(block, blockStart);
                if (System.nanoTime() - startNanos > SLICE_NANOS) {
                    break;
                }
            }
        }
    }
}
