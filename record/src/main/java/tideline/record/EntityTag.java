package tideline.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.regex.Pattern;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.Checksums;
import tideline.clock.Tag;

/**
 * HTTP's ETag for a record: a hash of all that a reader sees of it. The record's own tag would not do, since that
 * stays the same when a field is removed, or when an older write arrives late.
 */
public final class EntityTag {
    private static final int HASH_BYTES = 16;
    private static final int MAX_PENDING_BYTES = 8 << 10;

    private static final Pattern CODING = Pattern.compile("-[-a-z]+\"$");

    private final MessageDigest hash = Checksums.sha256();

    /** A contended record has tens of thousands of small parts, and a digest is slow to take each alone. */
    private final ByteWriter pending = new ByteWriter(256);

    private EntityTag() {}

    /** In quotes, as a header carries it. Replicas that show the same record give the same. */
    public static String of(Merged record) {
        var entityTag = new EntityTag();
        entityTag.add(record.tag());
        entityTag.add(record.body().size());
        record.body().forEach(entityTag::add);
        for (Merged.Conflict conflict : record.conflicts()) {
            entityTag.add(conflict.field());
            entityTag.add(conflict.tag());
        }
        entityTag.hashPending();
        return '"' + HexFormat.of().formatHex(entityTag.hash.digest(), 0, HASH_BYTES) + '"';
    }

    /**
     * One that a caller has sent back. The quotes are easily lost in a shell, or in a batch line's own, so they may be left out.
     * Some proxies that compress add the name of their coding, as in {@code "5be1-gzip"}, which is still the same record.
     */
    public static String asGiven(String sent) {
        return CODING.matcher(sent.endsWith("\"") ? sent : '"' + sent + '"').replaceFirst("\"");
    }

    private void add(Field field) {
        add(field.name().getBytes(UTF_8));
        add(field.json() == null ? new byte[0] : field.json());
    }

    private void add(Tag tag) {
        add(tag.clock());
        add(tag.tick());
    }

    private void add(byte[] bytes) {
        add(bytes.length);
        if (pending.size() + bytes.length > MAX_PENDING_BYTES) {
            hashPending();
            hash.update(bytes);
        } else {
            pending.raw(bytes);
        }
    }

    private void add(long value) {
        pending.fixedLong(value);
    }

    private void hashPending() {
        hash.update(pending.buffer(), 0, pending.size());
        pending.clear();
    }
}
