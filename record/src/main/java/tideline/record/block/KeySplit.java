package tideline.record.block;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteWriter;
import tideline.clock.ClockMap;
import tideline.clock.TickRanges;
import tideline.record.column.BitPacker;
import tideline.record.column.BitUnpacker;

/**
 * Consecutive blocks of a log, split into ranges of keys, so that an {@link Excerpt} of them all can be made by decoding only the
 * ranges that a scope touches. Each row keeps its place in the log, and the excerpt has them in that order.
 *
 * @param outline a sparse block that accounts for all the writes, and has no rows
 * @param bodies one for each part: the gaps between its rows' places, and then the rows as a sparse block has them
 * @param isPlain whether it changes no user and has few names, so that its parts can make a block without being decoded
 */
public record KeySplit(Block outline, List<Part> parts, List<byte[]> bodies, boolean isPlain) {
    /** Some rows whose keys lie from one key until before another. Rows that are too many for a block make several parts. */
    @SuppressWarnings("ArrayRecordComponent")
    public record Part(byte[] fromKey, byte[] untilKey, int rows, int rawBytes) {}

    /** A part's rows, and the place of each in the stretch. */
    @SuppressWarnings("ArrayRecordComponent")
    record Decoded(int[] places, DecodedBlock rows) {
        static Decoded of(BlockHeader stretch, int rows, int rawBytes, byte[] body) {
            try (var unpacker = new BitUnpacker(body, 0, body.length)) {
                int[] places =
                        unpacker.numbers(rows).allBelow((int) stretch.ranges().writeCount());
                for (int row = 1; row < places.length; row++) {
                    places[row] += places[row - 1];
                }
                var header =
                        new BlockHeader(rawBytes, stretch.highestStamp(), stretch.ranges(), ClockMap.EMPTY, true, rows);
                return new Decoded(places, BlockBody.read(header, unpacker));
            }
        }
    }

    /** How many of the first blocks can be split together. */
    public static int countJoinable(List<Block> blocks) {
        TickRanges ranges = null;
        for (int i = 0; i < blocks.size(); i++) {
            ranges = ranges == null
                    ? blocks.get(i).ranges()
                    : ranges.followedBy(blocks.get(i).ranges());
            if (ranges == null
                    || ranges.size() > Block.MAX_WRITES
                    || blocks.get(i).isSparse()) {
                return i;
            }
        }
        return blocks.size();
    }

    /** For at least one block, all of which are {@linkplain #countJoinable joinable}. It makes about so many parts. */
    public static KeySplit of(List<Block> blocks, int count) {
        TickRanges ranges = blocks.stream()
                .map(Block::ranges)
                .reduce((first, next) -> Objects.requireNonNull(first.followedBy(next)))
                .orElseThrow();
        long highestStamp = blocks.stream().mapToLong(Block::highestStamp).max().orElseThrow();
        List<DecodedBlock> decoded = blocks.stream().map(Block::decoded).toList();
        boolean isPlain = BlockBuilder.haveFewNames(decoded)
                && blocks.stream().allMatch(block -> block.lastUserChanges().isEmpty());
        var split =
                new KeySplit(Excerpt.outlineOf(ranges, highestStamp), new ArrayList<>(), new ArrayList<>(), isPlain);
        var cuts = new KeyCuts(decoded, count);
        PlacedRows[] ofRange = new PlacedRows[cuts.rangeCount()];
        Arrays.setAll(ofRange, _ -> new PlacedRows(decoded));
        for (int source = 0, place = 0; source < decoded.size(); source++) {
            int[] rangeOfRow = cuts.rangesOf(decoded.get(source));
            for (int row = 0; row < rangeOfRow.length; row++) {
                ofRange[rangeOfRow[row]].add(place++, source, row);
            }
        }
        for (int range = 0; range < ofRange.length; range++) {
            for (int next = 0; next < ofRange[range].size(); ) {
                DecodedBlock rows = ofRange[range].gather(next, ranges);
                split.parts.add(
                        new Part(cuts.fromKey(range), cuts.untilKey(range), rows.size(), (int) rows.rawBytes()));
                split.bodies.add(encode(rows, ofRange[range], next));
                next += rows.size();
            }
        }
        return split;
    }

    /** Whether they are worth decoding for an excerpt, which holds no more than a block. */
    public static boolean mayFitOneBlock(List<Part> parts) {
        return Excerpt.mayFitOneBlock(
                parts.stream().mapToLong(Part::rows).sum(),
                parts.stream().mapToLong(Part::rawBytes).sum());
    }

    /**
     * As {@link Excerpt#of}. It needs only the parts that the filter {@linkplain RowFilter#touches touches}.
     *
     * @param lacked the outline's ranges, or what is left of them
     */
    public @Nullable Excerpt excerpt(RowFilter filter, TickRanges lacked) {
        List<DecodedBlock> decoded = new ArrayList<>();
        var chosen = new PlacedRows(decoded);
        for (int source = 0; source < parts.size(); source++) {
            Part part = parts.get(source);
            var one = Decoded.of(outline.header(), part.rows(), part.rawBytes(), bodies.get(source));
            decoded.add(one.rows());
            for (int row : Excerpt.within(lacked, one.rows(), filter.rowsOf(one.rows()))) {
                chosen.add(one.places()[row], source, row);
            }
        }
        chosen.sortByPlace();
        DecodedBlock rows = chosen.gather(0, lacked);
        return rows.size() < chosen.size() ? null : new Excerpt(rows, outline.highestStamp());
    }

    /** A sparse block with all the rows of its parts, as they are stored. Null if only decoding them could show that they fit. */
    public @Nullable Block asBlock() {
        long rows = parts.stream().mapToLong(Part::rows).sum();
        long rawBytes = parts.stream().mapToLong(Part::rawBytes).sum();
        if (!isPlain || parts.size() > SplitBody.MOST_PARTS || !BlockBuilder.surelyHolds(rows, rawBytes)) {
            return null;
        }
        var header = new BlockHeader(
                (int) rawBytes, outline.highestStamp(), outline.ranges(), ClockMap.EMPTY, true, (int) rows);
        return Block.of(header, outline.bytes().length + storedBytes(), packer -> SplitBody.write(this, packer.out));
    }

    public int storedBytes() {
        return bodies.stream().mapToInt(body -> body.length).sum();
    }

    private static byte[] encode(DecodedBlock rows, PlacedRows placed, int first) {
        long[] gaps = new long[rows.size()];
        Arrays.setAll(gaps, i -> placed.place(first + i) - (i == 0 ? 0 : placed.place(first + i - 1)));
        try (var packer = new BitPacker(new ByteWriter(256 + 16 * rows.size()))) {
            packer.numbers(gaps);
            BlockBody.write(rows, packer);
            return packer.out.toBytes();
        }
    }
}
