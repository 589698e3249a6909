package tideline.record.run;

import java.util.List;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;

/**
 * A section's writes, as parts that {@code SortedRows} has packed.
 *
 * @param main the writes that decide what the records hold
 * @param history writes that others in the main parts hide for good. Only a change feed needs them.
 */
record Section(List<byte[]> main, List<byte[]> history) {
    static Section parse(byte[] bytes) {
        var in = new ByteReader(bytes);
        var section = new Section(in.list(ByteReader::sized), in.list(ByteReader::sized));
        in.expectEnd();
        return section;
    }

    byte[] toBytes() {
        return new ByteWriter()
                .list(main, (part, out) -> out.sized(part))
                .list(history, (part, out) -> out.sized(part))
                .toBytes();
    }
}
