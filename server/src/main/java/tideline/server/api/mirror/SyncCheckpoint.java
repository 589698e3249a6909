package tideline.server.api.mirror;

import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.List;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.Checksums;
import tideline.base.bytes.MalformedException;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.record.range.RangeSet;

/**
 * Names the state of a client's copy, in terms that every replica understands. Its text is these bytes in base64url:
 *
 * <pre>version:1  scope:8  base map  the map, as changes from the base  fingerprints  scoped:1  CRC-32C:4</pre>
 *
 * The checkpoints of one stream can share a base, and so all but the end of their text.
 *
 * @param scope a hash of the ranges
 * @param map the writes that the copy shows
 * @param fingerprints of the last writes of the replica that issued it, whose tags a reverted machine could use again
 */
record SyncCheckpoint(long scope, ClockMap map, List<Fingerprint> fingerprints, boolean isFromScopedReplica) {
    private static final int VERSION = 1;

    record Fingerprint(Tag tag, int hash) {
        void writeTo(ByteWriter out) {
            tag.writeTo(out);
            out.fixedInt(hash);
        }

        static Fingerprint readFrom(ByteReader in) {
            return new Fingerprint(Tag.readFrom(in), in.fixedInt());
        }
    }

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
        var checkpoint = new SyncCheckpoint(
                in.fixedLong(),
                ClockMap.readChanges(ClockMap.readFrom(in), in),
                in.list(Fingerprint::readFrom),
                in.bool());
        MalformedException.unless(Checksums.of(bytes, 0, in.position()) == in.fixedInt(), "wrong checksum");
        MalformedException.unless(checkpoint.fingerprints.size() <= LastWrites.MOST, "too many fingerprints");
        in.expectEnd();
        return checkpoint;
    }

    /** How much of their text is the same for all of a scope's checkpoints that have this base. */
    static int sharedChars(ClockMap base) {
        return startOf(0, base).size() / 3 * 4;
    }

    private static ByteWriter startOf(long scope, ClockMap base) {
        var out = new ByteWriter(16 * base.size() + 64).oneByte(VERSION).fixedLong(scope);
        base.writeTo(out);
        return out;
    }

    /** In ASCII. */
    byte[] text(ClockMap base) {
        ByteWriter out = startOf(scope, base);
        map.writeChanges(base, out);
        out.list(fingerprints, Fingerprint::writeTo).bool(isFromScopedReplica);
        out.fixedInt(Checksums.of(out.buffer(), 0, out.size()));
        return Base64.getUrlEncoder().withoutPadding().encode(out.toBytes());
    }
}
