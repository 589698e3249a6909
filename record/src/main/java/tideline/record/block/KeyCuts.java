package tideline.record.block;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import tideline.base.bytes.ByteWriter;
import tideline.record.range.RecordRange;

/**
 * Cuts the keys into ranges that have about equal shares of some blocks' rows. The cuts come from a sample of those rows, so
 * ids of any form do equally well. Keys are as {@link RecordRange#fromKey} has them. Immutable.
 */
final class KeyCuts {
    private static final int SAMPLES_A_RANGE = 16;
    private static final byte[] AFTER_ALL_KEYS = {(byte) 0xff};

    private final NavigableSet<byte[]> sorted = new TreeSet<>(Arrays::compareUnsigned);

    /** The key at which each range starts, and then the end of the last. */
    private final List<byte[]> edges = new ArrayList<>();

    KeyCuts(List<DecodedBlock> blocks, int ranges) {
        List<byte[]> sample = new ArrayList<>();
        int step = Math.ceilDiv(blocks.stream().mapToInt(DecodedBlock::size).sum(), SAMPLES_A_RANGE * ranges);
        int row = 0;
        for (DecodedBlock block : blocks) {
            for (; row < block.size(); row += step) {
                sample.add(keyOf(block, row));
            }
            row -= block.size();
        }
        sample.sort(Arrays::compareUnsigned);
        for (int i = 1; i < ranges; i++) {
            sorted.add(sample.get(i * sample.size() / ranges));
        }
        List<RecordRange> collections = blocks.stream()
                .flatMap(block -> block.shapes().stream().map(WriteShape::collection))
                .distinct()
                .map(RecordRange::ofCollection)
                .toList();
        // A small collection is often in every scope, and should not bring a large one's rows with it.
        if (collections.size() <= ranges) {
            collections.forEach(collection -> sorted.addAll(List.of(collection.fromKey(), collection.untilKey())));
        }
        edges.add(new byte[0]);
        edges.addAll(sorted);
        edges.add(AFTER_ALL_KEYS);
    }

    int rangeCount() {
        return edges.size() - 1;
    }

    byte[] fromKey(int range) {
        return edges.get(range);
    }

    byte[] untilKey(int range) {
        return edges.get(range + 1);
    }

    /** The range of each row. */
    int[] rangesOf(DecodedBlock block) {
        int[] cutsBefore = new int[block.shapes().size()];
        IdBounds[] cutsWithin = new IdBounds[cutsBefore.length];
        for (int shape = 0; shape < cutsBefore.length; shape++) {
            var collection = RecordRange.ofCollection(block.shapes().get(shape).collection());
            byte[] prefix = collection.fromKey();
            cutsBefore[shape] = sorted.headSet(prefix).size();
            cutsWithin[shape] = new IdBounds(sorted.subSet(prefix, collection.untilKey()).stream()
                    .map(key -> Arrays.copyOfRange(key, prefix.length, key.length))
                    .toList());
        }
        int[] ranges = new int[block.size()];
        for (int row = 0; row < ranges.length; row++) {
            int shape = block.shapeIndex(row);
            ranges[row] = cutsBefore[shape] + cutsWithin[shape].countAtOrBelow(block, row);
        }
        return ranges;
    }

    private static byte[] keyOf(DecodedBlock block, int row) {
        return new ByteWriter()
                .raw(block.shape(row).collection().getBytes(UTF_8))
                .oneByte(0)
                .raw(block.text(), block.idOffset(row), block.idLength(row))
                .toBytes();
    }
}
