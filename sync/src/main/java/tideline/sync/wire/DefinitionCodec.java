package tideline.sync.wire;

import static tideline.sync.wire.WireFields.readUpTo;

import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.MalformedException;
import tideline.clock.ClockMap;
import tideline.sync.wire.Message.Ancestors;
import tideline.sync.wire.Message.DefinitionNews;
import tideline.sync.wire.Message.Fingerprints;
import tideline.sync.wire.Message.Fingerprints.Fingerprint;
import tideline.sync.wire.Message.Lacking;

/** The kinds of {@link DefinitionNews}, which share one letter in the {@link Codec}. */
final class DefinitionCodec {
    private DefinitionCodec() {}

    static void write(DefinitionNews news, ByteWriter out) {
        switch (news) {
            case Fingerprints(var heads) ->
                out.oneByte('f')
                        .list(heads, (head, _) -> out.fixedLong(head.clock()).fixedLong(head.hash()));
            case Ancestors(var clocks, var writes) ->
                writes.writeTo(out.oneByte('a').list(clocks, (clock, _) -> out.fixedLong(clock)));
            case Lacking(var writes) -> writes.writeTo(out.oneByte('l'));
        }
    }

    static DefinitionNews read(ByteReader in) {
        return switch (in.oneByte()) {
            case 'f' ->
                new Fingerprints(
                        readUpTo(Fingerprints.MOST_HEADS, _ -> new Fingerprint(in.fixedLong(), in.fixedLong()), in));
            case 'a' ->
                new Ancestors(
                        readUpTo(Ancestors.MOST_WRITES, ByteReader::fixedLong, in), readMap(Ancestors.MOST_WRITES, in));
            case 'l' -> new Lacking(readMap(Lacking.MOST_WRITES, in));
            default -> throw new MalformedException("unknown kind of news");
        };
    }

    private static ClockMap readMap(int mostWrites, ByteReader in) {
        ClockMap map = ClockMap.readFrom(in);
        MalformedException.unless(map.size() <= mostWrites, "map is too large");
        return map;
    }
}
