package tideline.sync.slice;

import java.util.ArrayList;
import java.util.List;
import tideline.record.block.Block;
import tideline.record.block.DecodedBlock;
import tideline.record.block.Excerpt;
import tideline.record.block.RowFilter;

/** What one block of the log adds to a message. */
sealed interface Piece {
    long logBytes();

    /** Roughly, in the message. */
    double packedBytes();

    /** Roughly. */
    default long heapBytes() {
        return this instanceof Filtered filtered ? filtered.excerpt().rawBytes() : logBytes();
    }

    record Filtered(Excerpt excerpt, long logBytes, double packedBytes) implements Piece {}

    /** An unusually large block, of which nearly all is within the scope. */
    record Whole(Block block) implements Piece {
        @Override
        public long logBytes() {
            return block.bytes().length;
        }

        @Override
        public double packedBytes() {
            return block.bytes().length;
        }
    }

    static Piece of(LackedWrites lacked, DecodedBlock decoded, RowFilter filter) {
        Block block = lacked.block();
        return Excerpt.of(decoded, filter.rowsOf(decoded), lacked.ranges(), block.highestStamp())
                        instanceof Excerpt excerpt
                ? new Filtered(
                        excerpt,
                        block.bytes().length,
                        (double) block.bytes().length * excerpt.rawBytes() / block.rawBytes())
                : new Whole(block);
    }

    static boolean fitOneBlock(List<Piece> pieces) {
        return pieces.stream().allMatch(Filtered.class::isInstance)
                && Excerpt.mayFitOneBlock(pieces.stream()
                        .map(piece -> ((Filtered) piece).excerpt())
                        .toList());
    }

    static List<Block> pack(List<Piece> pieces) {
        List<Block> blocks = new ArrayList<>();
        List<Excerpt> run = new ArrayList<>();
        for (Piece piece : pieces) {
            switch (piece) {
                case Filtered filtered -> run.add(filtered.excerpt());
                case Whole(var block) -> {
                    blocks.addAll(Excerpt.pack(run));
                    blocks.add(block);
                    run.clear();
                }
            }
        }
        blocks.addAll(Excerpt.pack(run));
        return blocks;
    }
}
