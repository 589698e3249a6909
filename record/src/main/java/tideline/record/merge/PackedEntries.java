package tideline.record.merge;

import java.util.Arrays;
import java.util.List;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.RawWords;
import tideline.clock.Tag;
import tideline.record.Replaced;
import tideline.record.entry.EntrySlice;
import tideline.record.entry.RecordVersion;
import tideline.record.merge.BlockEntries.Layout;

/**
 * The names that an {@link EntryPacker} left out of some writes' entries, and the way to put them back. A packed write is
 *
 * <pre>layout (1) | age (5) | clock (8) | tick | [author] | values | replaced...</pre>
 *
 * with each that it replaces as {@code fields (1) | clock (8) | tick | after tick}. Its age is how far its stamp lies below
 * the highest. Layout 0 is followed by plain entries. This form lasts only as long as the process.
 */
public final class PackedEntries {
    static final int PLAIN = 0;
    static final int AGE_BITS = 40;
    static final int CLOCK_OFFSET = 1 + AGE_BITS / Byte.SIZE;

    /** A {@link Replaced} without its ticks. */
    record Fields(List<String> names, boolean presence) {}

    private final long highestStamp;
    private final Layout[] layouts;
    private final Fields[] replacedFields;
    private final long sizeBytes;

    PackedEntries(long highestStamp, List<Layout> layouts, List<Fields> replacedFields, long sizeBytes) {
        this.highestStamp = highestStamp;
        this.layouts = layouts.toArray(Layout[]::new);
        this.replacedFields = replacedFields.toArray(Fields[]::new);
        this.sizeBytes = sizeBytes;
    }

    /** Appends any string of entries, as if it were one packed write. */
    public static void appendPlain(byte[] entries, int offset, int length, ByteWriter out) {
        out.oneByte(PLAIN).raw(entries, offset, length);
    }

    public long sizeBytes() {
        return sizeBytes;
    }

    /** Whether a packed write is one that {@link #compare} can rank. */
    public boolean isLatestPatch(byte[] bytes, int from) {
        return bytes[from] != PLAIN && layoutOf(bytes, from).isLatestPatch();
    }

    /** For two such patches: positive if the first leaves nothing of the other, negative the other way round, and else 0. */
    public int compare(byte[] bytes, int from, PackedEntries others, byte[] otherBytes, int otherFrom) {
        if (!Arrays.equals(
                layoutOf(bytes, from).names(),
                others.layoutOf(otherBytes, otherFrom).names())) {
            return 0;
        }
        long stamp = stampOf(bytes, from);
        long otherStamp = others.stampOf(otherBytes, otherFrom);
        return stamp != otherStamp
                ? Long.compare(stamp, otherStamp)
                : Long.compare(
                        RawWords.get(bytes, from + CLOCK_OFFSET), RawWords.get(otherBytes, otherFrom + CLOCK_OFFSET));
    }

    /** Appends what {@link BlockEntries#append} would have. */
    public void unpack(byte[] bytes, int from, int until, ByteWriter out) {
        if (bytes[from] == PLAIN) {
            out.raw(bytes, from + 1, until - from - 1);
            return;
        }
        Layout layout = layoutOf(bytes, from);
        ByteReader in = new ByteReader(bytes, from + CLOCK_OFFSET, until - from - CLOCK_OFFSET);
        long clock = in.fixedLong();
        long tick = in.varLong();
        int authorFrom = in.position();
        int valuesFrom = layout.hasAuthor() ? EntrySlice.endOf(bytes, authorFrom) : authorFrom;
        int valuesUntil = valuesFrom;
        for (int field = 0; field < layout.fields(); field++) {
            valuesUntil = EntrySlice.endOf(bytes, valuesUntil);
        }
        RecordVersion.writeHead(
                layout.storedKind(),
                stampOf(bytes, from),
                clock,
                tick,
                layout.names().length,
                valuesUntil - valuesFrom,
                out);
        if (layout.hasAuthor()) {
            out.raw(bytes, authorFrom, valuesFrom - authorFrom);
        }
        out.raw(layout.names()).raw(bytes, valuesFrom, valuesUntil - valuesFrom);
        if (valuesUntil < until) {
            unpackReplaced(clock, tick, new ByteReader(bytes, valuesUntil, until - valuesUntil), out);
        }
    }

    private void unpackReplaced(long clock, long tick, ByteReader in, ByteWriter out) {
        while (in.remaining() > 0) {
            Fields fields = replacedFields[in.oneByte()];
            Tag last = new Tag(in.fixedLong(), in.varLong());
            Entries.appendTombstones(
                    clock, tick, List.of(new Replaced(last, fields.names(), fields.presence(), in.varLong())), out);
        }
    }

    private Layout layoutOf(byte[] bytes, int from) {
        return layouts[(bytes[from] & 0xff) - 1];
    }

    private long stampOf(byte[] bytes, int from) {
        return highestStamp - (RawWords.get(bytes, from) << Byte.SIZE >>> -AGE_BITS);
    }
}
