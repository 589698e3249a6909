package tideline.record.block;

import java.util.ArrayList;
import java.util.List;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.MalformedException;
import tideline.record.column.BitPacker;
import tideline.record.column.BitUnpacker;

/**
 * Packs rows of one collection, in {@link Row#ORDER}, with the columns of a block. They unpack to a {@link DecodedBlock}, so
 * whatever reads a block's rows reads these too, as long as it does not rely on log order. Immutable.
 *
 * <pre>rows  raw bytes  body</pre>
 */
public record SortedRows(LogStretch stretch, Dictionary dictionary) {
    /** Makes several parts if the rows are too much for one. */
    public List<byte[]> pack(List<Row> rows) {
        return gather(rows).stream().map(this::pack).toList();
    }

    /** @throws MalformedException unless it has only legal writes of the stretch, in order of key */
    public DecodedBlock unpack(byte[] part) {
        MalformedException.unless(part.length <= Block.MAX_BYTES, "sorted rows are too long");
        try (var unpacker = new BitUnpacker(part, 0, part.length)) {
            int rows = (int) unpacker.in.upTo(Block.MAX_WRITES);
            int rawBytes = (int) unpacker.in.upTo(Block.MAX_BYTES);
            return BlockBody.read(rows, rawBytes, new KeyOrder(stretch, dictionary), unpacker);
        }
    }

    /** Copies rows of the stretch into as few blocks as hold them. */
    public List<DecodedBlock> gather(List<Row> rows) {
        List<DecodedBlock> blocks = new ArrayList<>();
        for (int next = 0; next < rows.size(); ) {
            var builder = new BlockBuilder(rows.size() - next, new RowTags.Scattered(stretch.ranges()));
            while (next < rows.size()
                    && builder.offer(rows.get(next).block(), rows.get(next).index())) {
                next++;
            }
            blocks.add(builder.build(_ -> {
                throw new IllegalStateException("the stretch has the openings");
            }));
        }
        return blocks;
    }

    private byte[] pack(DecodedBlock decoded) {
        try (var packer = new BitPacker(new ByteWriter().varLong(decoded.size()).varLong(decoded.rawBytes()))) {
            BlockBody.write(decoded, new KeyOrder(stretch, dictionary), packer);
            return packer.out.toBytes();
        }
    }
}
