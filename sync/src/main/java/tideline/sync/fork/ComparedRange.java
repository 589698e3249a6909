package tideline.sync.fork;

import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.Checksums;
import tideline.record.Key;
import tideline.record.entry.RecordVersion;
import tideline.record.merge.RecordState;
import tideline.store.api.RecordCursor;
import tideline.store.api.View;
import tideline.sync.host.Environment;
import tideline.sync.model.KeyInterval;
import tideline.sync.wire.ForkMessage;
import tideline.sync.wire.ForkMessage.Row;

/** Some consecutive records, as a repair compares them. */
record ComparedRange(KeyInterval keys, List<Row> rows) {

    private static final int KEY_BYTES = 64;
    private static final int LEAST_STEP_BYTES = 4 << 10;
    private static final int MOST_STEP_BYTES = 1 << 20;

    static int stepBytes(Environment env) {
        return Math.clamp(env.tuning().readBytes(), LEAST_STEP_BYTES, MOST_STEP_BYTES);
    }

    /** Stops short of the end of {@code wanted} after about {@code mostBytes}. */
    static ComparedRange read(View view, KeyInterval wanted, int mostBytes) {
        List<Row> rows = new ArrayList<>();
        long bytes = 0;
        try (RecordCursor cursor = view.all(wanted.after())) {
            while (cursor.next() && cursor.key() instanceof Key key && !wanted.endsBefore(key)) {
                RecordState state = RecordPart.WHOLE.of(cursor.stored());
                rows.add(new Row(key, state));
                bytes += KEY_BYTES
                        + 3L * key.id().length()
                        + (state == null ? RecordPart.LARGEST_BYTES : state.sizeBytes());
                if (bytes >= mostBytes) {
                    return new ComparedRange(new KeyInterval(wanted.after(), key), rows);
                }
            }
        }
        return new ComparedRange(wanted, rows);
    }

    static int bucketOf(Key key) {
        return Math.floorMod(key.id().hashCode(), ForkMessage.BUCKETS);
    }

    List<Long> sums() {
        MessageDigest sha = Checksums.sha256();
        long[] sums = new long[ForkMessage.BUCKETS];
        rows.forEach(row -> sums[bucketOf(row.key())] += sumOf(row, sha));
        return Arrays.stream(sums).boxed().toList();
    }

    /** Tombstones are left out, since replicas that agree may have reclaimed them differently. Of a large record only the key counts. */
    static long sumOf(Row row, MessageDigest sha) {
        List<RecordVersion> versions = row.state() instanceof RecordState state ? state.survivors() : List.of();
        if (versions.isEmpty() && row.state() != null) {
            return 0;
        }
        ByteWriter out =
                new ByteWriter().string(row.key().collection()).string(row.key().id());
        versions.forEach(version -> version.writeTo(out));
        return new ByteReader(sha.digest(out.toBytes())).fixedLong();
    }
}
