package tideline.server.api.mirror;

import java.nio.ByteBuffer;
import java.util.Base64;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.Checksums;
import tideline.base.bytes.MalformedException;
import tideline.clock.ClockMap;
import tideline.record.range.RangeSet;

/**
 * Names the state of a client's copy, in terms that every replica understands. Its text is these bytes in base64url:
 *
 * <pre>version:1  scope:8  base map  the map, as changes from the base  issuer:8  2 for each head  CRC-32C:4</pre>
 *
 * The checkpoints of one stream can share a base, and so all but the end of their text.
 *
 * @param scope a hash of the ranges
 * @param map the writes that the copy shows
 * @param issuer the process that issued it
 * @param fingerprints of the write that each head names, since a reverted machine could use its tag again
 */
record SyncCheckpoint(long scope, ClockMap map, long issuer, short[] fingerprints) {
    private static final int VERSION = 1;

    static long scopeOf(RangeSet ranges) {
        var bounds = new ByteWriter().bool(ranges.isAll());
        if (!ranges.isAll()) {
            ranges.ranges().forEach(range -> bounds.sized(range.fromKey()).sized(range.untilKey()));
        }
        return ByteBuffer.wrap(Checksums.sha256().digest(bounds.toBytes())).getLong();
    }

    /** @throws MalformedException or {@link IllegalArgumentException} if the text is no checkpoint */
    static SyncCheckpoint parse(String text) {
        byte[] bytes = Base64.getUrlDecoder().decode(text);
        var in = new ByteReader(bytes);
        MalformedException.unless(in.oneByte() == VERSION, "unknown version of a checkpoint");
        long scope = in.fixedLong();
        ClockMap map = ClockMap.readChanges(ClockMap.readFrom(in), in);
        long issuer = in.fixedLong();
        short[] fingerprints = new short[map.size()];
        for (int i = 0; i < fingerprints.length; i++) {
            fingerprints[i] = (short) (in.oneByte() << Byte.SIZE | in.oneByte());
        }
        MalformedException.unless(Checksums.of(bytes, 0, in.position()) == in.fixedInt(), "wrong checksum");

        in.expectEnd();
        return new SyncCheckpoint(scope, map, issuer, fingerprints);
    }

    /** How much of their text is the same for all of a scope's checkpoints that have this base. */
    static int sharedChars(ClockMap base) {
        return startOf(0, base).size() / 3 * 4;
    }

    private static ByteWriter startOf(long scope, ClockMap base) {
        var out = new ByteWriter(18 * base.size() + 64).oneByte(VERSION).fixedLong(scope);
        base.writeTo(out);
        return out;
    }

    /** In ASCII. */
    byte[] text(ClockMap base) {
        ByteWriter out = startOf(scope, base);
        map.writeChanges(base, out);
        out.fixedLong(issuer);
        for (short fingerprint : fingerprints) {
            out.oneByte(fingerprint >> Byte.SIZE & 0xff).oneByte(fingerprint & 0xff);
        }
        out.fixedInt(Checksums.of(out.buffer(), 0, out.size()));
        return Base64.getUrlEncoder().withoutPadding().encode(out.toBytes());
    }
}
