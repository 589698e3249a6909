package tideline.record.run;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.Checksums;
import tideline.base.bytes.MalformedException;
import tideline.clock.ClockMap;
import tideline.record.Key;
import tideline.record.block.LogStretch;
import tideline.record.column.BitPacker;
import tideline.record.column.BitUnpacker;
import tideline.record.range.RangeSet;

/**
 * All that is needed to choose, find and check a run's sections. It has their hashes, so a signature on the head covers the
 * writes, and also the map that must precede them.
 *
 * <pre>version:1  stretch  the dictionary's hash:32  sections  CRC-32C:4</pre>
 */
public record RunHead(LogStretch stretch, String dictionaryHash, List<SectionHead> sections) {
    private static final int VERSION = 1;
    private static final Key BEFORE_ALL = new Key("", "");

    public RunHead {
        sections = List.copyOf(sections);
    }

    /** Fewer than the stretch has, if the run is a slice. */
    public long writeCount() {
        return sections.stream().mapToLong(SectionHead::writes).sum();
    }

    /** The most memory that a slice's writes take when decoded. */
    public long rawBytesIn(RangeSet scope) {
        return sections.stream()
                .filter(section -> section.overlaps(scope))
                .mapToLong(SectionHead::rawBytes)
                .sum();
    }

    public long sectionBytes() {
        return sections.stream().mapToLong(SectionHead::sizeBytes).sum();
    }

    /** @param known a map that the reader has: the end of the run before on a link, and the empty map in a file */
    public byte[] toBytes(ClockMap known) {
        try (var packer = new BitPacker(new ByteWriter().oneByte(VERSION))) {
            stretch.writeTo(known, packer);
            ByteWriter out =
                    packer.out.raw(HexFormat.of().parseHex(dictionaryHash)).varLong(sections.size());
            Key before = BEFORE_ALL;
            for (SectionHead section : sections) {
                section.writeTo(before, out);
                before = section.last();
            }
            return out.fixedInt(Checksums.of(out.buffer(), 0, out.size())).toBytes();
        }
    }

    /** @throws MalformedException if the bytes are damaged */
    public static RunHead parse(byte[] bytes, ClockMap known) {
        int end = bytes.length - Integer.BYTES;
        MalformedException.unless(
                end > 0 && Checksums.of(bytes, 0, end) == new ByteReader(bytes, end, Integer.BYTES).fixedInt(),
                "a run's head fails its checksum");
        try (var unpacker = new BitUnpacker(bytes, 0, end)) {
            ByteReader in = unpacker.in;
            MalformedException.unless(in.oneByte() == VERSION, "unknown run version");
            LogStretch stretch = LogStretch.readFrom(known, unpacker);
            String dictionaryHash = HexFormat.of().formatHex(in.raw(SectionHead.HASH_BYTES));
            List<SectionHead> sections = new ArrayList<>();
            for (int left = in.count(SectionHead.HASH_BYTES); left > 0; left--) {
                sections.add(SectionHead.readFrom(
                        sections.isEmpty() ? BEFORE_ALL : sections.getLast().last(), in));
            }
            in.expectEnd();
            return new RunHead(stretch, dictionaryHash, sections);
        }
    }
}
