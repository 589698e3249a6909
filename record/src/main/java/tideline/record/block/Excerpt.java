package tideline.record.block;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.MalformedException;
import tideline.clock.TickRanges;
import tideline.record.range.Scope;

/**
 * The rows of one block that lie within a scope, copied out so that the decoded block can be let go. The excerpts of
 * consecutive blocks are {@linkplain #pack packed} together as a sparse block. Immutable.
 */
public final class Excerpt {
    private final DecodedBlock rows;
    private final long highestStamp;
    private final long rawBytes;

    Excerpt(DecodedBlock rows, long highestStamp) {
        this.rows = rows;
        this.highestStamp = highestStamp;
        this.rawBytes = rows.rawBytes();
    }

    /**
     * Null if the rows are more than a block that is made here would hold. The source is then of use only as it is.
     *
     * @param chosen those of the source's rows that are within the scope, in order
     * @param ranges the source's, or what is left of them {@linkplain TickRanges#after after} some that are held. Not empty.
     * @param highestStamp the source's
     */
    public static @Nullable Excerpt of(DecodedBlock source, int[] chosen, TickRanges ranges, long highestStamp) {
        int[] wanted = within(ranges, source, chosen);
        var builder = new BlockBuilder(wanted.length, ranges);
        for (int row : wanted) {
            if (!builder.offer(source, row)) {
                return null;
            }
        }
        return new Excerpt(builder.buildSparse(), highestStamp);
    }

    /** Packs the excerpts of consecutive blocks into as few sparse blocks as hold them. */
    public static List<Block> pack(List<Excerpt> excerpts) {
        List<Block> blocks = new ArrayList<>();
        for (List<Excerpt> left = excerpts; !left.isEmpty(); ) {
            left = left.subList(packFirst(left, blocks), left.size());
        }
        return blocks;
    }

    /** The same blocks, with the sparse ones less their rows outside a scope. A split one has such rows, as has one of a wider scope. */
    public static List<Block> narrowed(List<Block> blocks, Scope scope) {
        return blocks.stream()
                .flatMap(block -> block.isSparse() ? narrowed(block, scope).stream() : Stream.of(block))
                .toList();
    }

    private static List<Block> narrowed(Block sparse, Scope scope) {
        DecodedBlock rows = sparse.decoded();
        int[] kept = RowFilter.of(scope.stored()).rowsOf(rows);
        return kept.length < rows.size()
                        && of(rows, kept, sparse.ranges(), sparse.highestStamp()) instanceof Excerpt part
                ? pack(List.of(part))
                : List.of(sparse);
    }

    /** By their sizes alone. */
    public static boolean mayFitOneBlock(List<Excerpt> excerpts) {
        return mayFitOneBlock(
                excerpts.stream().mapToLong(Excerpt::rowCount).sum(),
                excerpts.stream().mapToLong(Excerpt::rawBytes).sum());
    }

    static boolean mayFitOneBlock(long rows, long rawBytes) {
        return rows <= Block.MAX_WRITES && rawBytes <= BlockBuilder.FULL_RAW_BYTES;
    }

    /** A sparse block with no rows. */
    static Block outlineOf(TickRanges ranges, long highestStamp) {
        return Block.encode(new BlockBuilder(0, ranges).buildSparse(), highestStamp);
    }

    /** A sparse block with other ranges, which end where its own do. None if they are empty. */
    static List<Block> cut(Block sparse, TickRanges ranges) {
        if (ranges.size() == 0 || ranges.equals(sparse.ranges())) {
            return ranges.size() == 0 ? List.of() : List.of(sparse);
        }
        int[] all = IntStream.range(0, sparse.rowCount()).toArray();
        Excerpt rest = of(sparse.decoded(), all, ranges, sparse.highestStamp());
        MalformedException.unless(rest != null, "a sparse block is too large to cut");
        return pack(List.of(Objects.requireNonNull(rest)));
    }

    public int rowCount() {
        return rows.size();
    }

    /** As {@link Block#rawBytes}. */
    public long rawBytes() {
        return rawBytes;
    }

    public TickRanges ranges() {
        return rows.tags.ranges;
    }

    /** Adds one block, of as many of the first excerpts as fit it. Returns how many that is, which is at least one. */
    private static int packFirst(List<Excerpt> excerpts, List<Block> into) {
        TickRanges ranges = excerpts.getFirst().ranges();
        int rowCount = excerpts.getFirst().rowCount();
        for (int i = 1; i < excerpts.size(); i++) {
            ranges = ranges.followedBy(excerpts.get(i).ranges());
            rowCount += excerpts.get(i).rowCount();
            if (ranges == null
                    || rowCount > Block.MAX_WRITES
                    || ranges.size() > Block.MAX_WRITES
                    || ranges.writeCount() > BlockHeader.MOST_SPARSE_TICKS) {
                return packFirst(excerpts.subList(0, i), into);
            }
        }
        var builder = new BlockBuilder(rowCount, ranges);
        long highestStamp = 0;
        for (int i = 0; i < excerpts.size(); i++) {
            Excerpt excerpt = excerpts.get(i);
            for (int row = 0; row < excerpt.rowCount(); row++) {
                // The first has fitted a builder before.
                if (!builder.offer(excerpt.rows, row)) {
                    return packFirst(excerpts.subList(0, i), into);
                }
            }
            highestStamp = Math.max(highestStamp, excerpt.highestStamp);
        }
        into.add(Block.encode(builder.buildSparse(), highestStamp));
        return excerpts.size();
    }

    static int[] within(TickRanges ranges, DecodedBlock source, int[] rows) {
        if (ranges.equals(source.tags.ranges)) {
            return rows;
        }
        return Arrays.stream(rows)
                .filter(row -> {
                    int span = ranges.indexOf(source.clock(row));
                    return span >= 0 && source.tick(row) >= ranges.firstTick(span);
                })
                .toArray();
    }
}
