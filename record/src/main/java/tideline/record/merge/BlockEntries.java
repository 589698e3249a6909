package tideline.record.merge;

import java.util.List;
import tideline.base.bytes.ByteWriter;
import tideline.record.block.DecodedBlock;
import tideline.record.block.WriteShape;
import tideline.record.entry.EntrySlice;
import tideline.record.entry.RecordVersion;

/** Does what {@link Entries#append} does, for the rows of a block, without making an object of each. */
public final class BlockEntries {
    private final DecodedBlock decoded;
    private final List<Layout> layouts;

    /** What the versions of one shape share, provided that they set every field they name. */
    private record Layout(int kind, int fields, byte[] names) {
        static Layout of(WriteShape shape) {
            ByteWriter names = new ByteWriter();
            shape.names().forEach(name -> EntrySlice.of(name).writeTo(names));
            return new Layout(
                    Entries.kindOf(shape.op(), shape.merge()), shape.names().size(), names.toBytes());
        }
    }

    public BlockEntries(DecodedBlock decoded) {
        this.decoded = decoded;
        this.layouts = decoded.shapes().stream().map(Layout::of).toList();
    }

    public void append(int row, ByteWriter out) {
        Layout layout = layouts.get(decoded.shapeIndex(row));
        int valuesSize = valuesSize(row, layout.fields());
        if (valuesSize == 0) {
            Entries.append(decoded.write(row), out);
            return;
        }
        long clock = decoded.clock(row);
        long tick = decoded.tick(row);
        byte[] names = layout.names();
        int at = out.ensure(64 + names.length + valuesSize);
        byte[] to = out.buffer();
        to[at] = (byte) layout.kind();
        B.set(to, at + 1, decoded.stamp(row));
        B.set(to, at + 9, clock);
        at = var(to, at + 17, tick);
        at = var(to, at, names.length);
        at = var(to, at, valuesSize);
        System.arraycopy(names, 0, to, at, names.length);
        at += names.length;
        byte[] text = decoded.text();
        int from = decoded.valueOffset(row, 0);
        for (int field = 0; field < layout.fields(); field++) {
            int length = decoded.valueLength(row, field);
            at = var(to, at, length + 1);
            if (length <= 16) {
                W.set(to, at, (long) W.get(text, from));
                W.set(to, at + 8, (long) W.get(text, from + 8));
            } else {
                System.arraycopy(text, from, to, at, length);
            }
            at += length;
            from += length;
        }
        out.truncate(at);
        Entries.appendTombstones(clock, tick, decoded.replaced(row), out);
    }

    static final java.lang.invoke.VarHandle W = java.lang.invoke.MethodHandles.byteArrayViewVarHandle(long[].class, java.nio.ByteOrder.LITTLE_ENDIAN);
    static final java.lang.invoke.VarHandle B = java.lang.invoke.MethodHandles.byteArrayViewVarHandle(long[].class, java.nio.ByteOrder.BIG_ENDIAN);
    static int var(byte[] to, int at, long v) { while (v >= 128) { to[at++] = (byte) (v | 128); v >>>= 7; } to[at] = (byte) v; return at + 1; }
    /** 0 for the less common write that removes a field or has none. */
    private int valuesSize(int row, int fields) {
        int size = 0;
        for (int field = 0; field < fields; field++) {
            int length = decoded.valueLength(row, field);
            if (length == 0) {
                return 0;
            }
            size += EntrySlice.sizeOf(length);
        }
        return size;
    }
}
