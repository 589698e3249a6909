package tideline.record.merge;

import java.util.List;
import tideline.clock.ByteWriter;
import tideline.record.block.Batch;
import tideline.record.block.Shape;

/** Does what {@link Entries#append} does, for the rows of a block, without making an object of each. */
public final class BatchEntries {
    private final Batch batch;
    private final List<Layout> layouts;

    /** What the versions of one shape share, provided that they set every field they name. */
    private record Layout(int kind, int fields, byte[] names) {
        static Layout of(Shape shape) {
            ByteWriter names = new ByteWriter();
            shape.names().forEach(name -> Slice.of(name).writeTo(names));
            return new Layout(
                    Entries.kindOf(shape.op(), shape.merge()), shape.names().size(), names.toBytes());
        }
    }

    public BatchEntries(Batch batch) {
        this.batch = batch;
        this.layouts = batch.shapes().stream().map(Layout::of).toList();
    }

    public void append(int row, ByteWriter out) {
        Layout layout = layouts.get(batch.shapeIndex(row));
        int valuesSize = valuesSize(row, layout.fields());
        if (valuesSize == 0) {
            Entries.append(batch.write(row), out);
            return;
        }
        long clock = batch.clock(row);
        long tick = batch.tick(row);
        Version.writeHead(layout.kind(), batch.stamp(row), clock, tick, layout.names().length, valuesSize, out);
        out.raw(layout.names());
        for (int field = 0; field < layout.fields(); field++) {
            Slice.write(batch.text(), batch.valueOffset(row, field), batch.valueLength(row, field), out);
        }
        Entries.appendRemovals(clock, tick, batch.replaced(row), out);
    }

    /** 0 for the less common write that removes a field or has none. */
    private int valuesSize(int row, int fields) {
        int size = 0;
        for (int field = 0; field < fields; field++) {
            int length = batch.valueLength(row, field);
            if (length == 0) {
                return 0;
            }
            size += Slice.sizeOf(length);
        }
        return size;
    }
}
