package tideline.record.run;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.HexFormat;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.Checksums;
import tideline.base.bytes.MalformedException;
import tideline.record.Key;
import tideline.record.range.RangeSet;

/**
 * What a run's head says of one section, which has every write of the records from its first key to its last.
 *
 * @param rawBytes about how much memory its writes take when decoded
 * @param hash the SHA-256 of its bytes, in hexadecimal
 */
public record SectionHead(Key first, Key last, int writes, long rawBytes, int sizeBytes, String hash) {
    static final int HASH_BYTES = 32;

    static String hashOf(byte[] section) {
        return HexFormat.of().formatHex(Checksums.sha256().digest(section));
    }

    boolean isWithin(RangeSet scope) {
        return scope.isAll()
                || scope.ranges().stream().anyMatch(range -> range.contains(first) && range.contains(last));
    }

    boolean overlaps(RangeSet scope) {
        return scope.isAll()
                || scope.ranges().stream()
                        .anyMatch(range ->
                                range.contains(first) || spans(new Key(range.collection(), range.firstPrefix())));
    }

    boolean spans(Key key) {
        return Key.ORDER.compare(first, key) <= 0 && Key.ORDER.compare(key, last) <= 0;
    }

    /** @param before the last key of the section before, against which the keys are written */
    void writeTo(Key before, ByteWriter out) {
        writeText(before.collection(), first.collection(), out);
        writeText(before.id(), first.id(), out);
        writeText(first.id(), last.id(), out);
        out.varLong(writes)
                .varLong(rawBytes)
                .varLong(sizeBytes)
                .raw(HexFormat.of().parseHex(hash));
    }

    static SectionHead readFrom(Key before, ByteReader in) {
        var first = new Key(readText(before.collection(), in), readText(before.id(), in));
        var last = new Key(first.collection(), readText(first.id(), in));
        MalformedException.unless(
                Key.ORDER.compare(before, first) < 0 && Key.ORDER.compare(first, last) <= 0,
                "sections are out of order");
        return new SectionHead(
                first,
                last,
                (int) in.upTo(Integer.MAX_VALUE),
                in.upTo(Long.MAX_VALUE),
                (int) in.upTo(Integer.MAX_VALUE),
                HexFormat.of().formatHex(in.raw(HASH_BYTES)));
    }

    /** As how many bytes it shares with the start of an earlier text, and the rest. */
    private static void writeText(String earlier, String text, ByteWriter out) {
        byte[] bytes = text.getBytes(UTF_8);
        int mismatch = Arrays.mismatch(earlier.getBytes(UTF_8), bytes);
        int shared = mismatch < 0 ? bytes.length : mismatch;
        out.varLong(shared).sized(Arrays.copyOfRange(bytes, shared, bytes.length));
    }

    private static String readText(String earlier, ByteReader in) {
        byte[] start = earlier.getBytes(UTF_8);
        byte[] bytes = new ByteWriter()
                .raw(start, 0, (int) in.upTo(start.length))
                .raw(in.sized())
                .toBytes();
        MalformedException.unless(bytes.length <= Key.MAX_ID_BYTES, "id is too long");
        return new String(bytes, UTF_8);
    }
}
