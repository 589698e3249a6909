package tideline.record.block;

import java.util.ArrayList;
import java.util.List;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.MalformedException;

/**
 * The body of a sparse block that has some parts of a {@link KeySplit} as they are stored, and so costs its maker no packing.
 * Its reader merges their rows into log order. After the mark come each part's rows, raw bytes and body.
 */
final class SplitBody {
    /** Any other body starts with the length of its literals, which is never 0. */
    static final int MARK = 0;

    /** Each costs its reader some work for every writer. */
    static final int MOST_PARTS = 256;

    private SplitBody() {}

    static void write(KeySplit split, ByteWriter out) {
        out.oneByte(MARK).varLong(split.parts().size());
        for (int i = 0; i < split.parts().size(); i++) {
            KeySplit.Part part = split.parts().get(i);
            out.varLong(part.rows())
                    .varLong(part.rawBytes())
                    .sized(split.bodies().get(i));
        }
    }

    /** As {@link BlockBody#read}. */
    static DecodedBlock read(BlockHeader header, ByteReader in) {
        in.skip(1);
        List<DecodedBlock> parts = new ArrayList<>();
        var all = new PlacedRows(parts);
        long rawBytesLeft = header.rawBytes();
        for (long left = in.upTo(MOST_PARTS); left > 0; left--) {
            int rows = (int) in.upTo(header.rows() - all.size());
            int rawBytes = (int) in.upTo(rawBytesLeft);
            rawBytesLeft -= rawBytes;
            var part = KeySplit.Decoded.of(header, rows, rawBytes, in.sized());
            for (int row = 0; row < rows; row++) {
                all.add(part.places()[row], parts.size(), row);
            }
            parts.add(part.rows());
        }
        in.expectEnd();
        all.sortByPlace();
        DecodedBlock merged = all.gather(0, header.ranges());
        MalformedException.unless(merged.size() == header.rows(), "rows do not match the header");
        requireRisingTicks(merged.tags);
        return merged;
    }

    private static void requireRisingTicks(RowTags tags) {
        int[] nextPlaces = new int[tags.ranges.size()];
        for (int row = 0; row < tags.size(); row++) {
            int span = tags.spanOfRow[row];
            MalformedException.unless(tags.placeInSpan[row] >= nextPlaces[span], "a clock's rows are out of order");
            nextPlaces[span] = tags.placeInSpan[row] + 1;
        }
    }
}
