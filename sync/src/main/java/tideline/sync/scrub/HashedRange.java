package tideline.sync.scrub;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import tideline.base.bytes.Checksums;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merged;
import tideline.record.entry.StoredRecord;
import tideline.record.range.RangeSet;
import tideline.store.api.RangeView;
import tideline.store.api.RecordCursor;
import tideline.store.api.View;
import tideline.sync.model.KeyInterval;
import tideline.sync.wire.Message.RangeDigest;

/**
 * A hash of each record in a range of keys, as readers see it at one instant. The rows themselves will not do: replicas
 * that agree may have reduced or reclaimed them differently. The hashes are part of the protocol, and must not change.
 *
 * @param map the writes that were shown at that instant
 * @param changed hashes of the keys that were left out
 */
record HashedRange(KeyInterval keys, ClockMap map, List<Entry> entries, List<Long> changed, long sizeBytes) {
    /** What a key counts for at least, which bounds the time and memory that a step over tiny records takes. */
    static final int LEAST_BYTES = 64;

    record Entry(Key key, long hash) {}

    /** Reads only what the replica that asks for the comparison keeps. Stops short of the end of {@code wanted} after about {@code maxBytes}. */
    static HashedRange read(
            View view, RangeSet scope, KeyInterval wanted, long maxBytes, Predicate<StoredRecord> isChanged) {
        MessageDigest sha = Checksums.sha256();
        List<Entry> entries = new ArrayList<>();
        List<Long> changed = new ArrayList<>();
        long sizeBytes = 0;
        try (RecordCursor cursor = RangeView.recordsWithin(view, scope, wanted.after())) {
            while (cursor.next() && cursor.key() instanceof Key key && !wanted.endsBefore(key)) {
                StoredRecord stored = cursor.stored();
                sizeBytes += Math.max(LEAST_BYTES, stored.readThrough());
                if (isChanged.test(stored)) {
                    changed.add(hash(key, sha));
                } else if (stored.visible(key) instanceof Merged record) {
                    entries.add(new Entry(key, hash(record, sha)));
                }
                if (sizeBytes >= maxBytes) {
                    var read = new KeyInterval(wanted.after(), key);
                    return new HashedRange(read, view.applied(), entries, changed, sizeBytes);
                }
            }
        }
        return new HashedRange(wanted, view.applied(), entries, changed, sizeBytes);
    }

    RangeDigest digest() {
        return new RangeDigest(keys.through(), sum(entries), changed);
    }

    /** The records that a peer's digest of this range stands for. Hashes are added up, so any can be left out. */
    List<Entry> entriesIn(RangeDigest digest) {
        MessageDigest sha = Checksums.sha256();
        KeyInterval read = new KeyInterval(keys.after(), digest.through());
        Set<Long> leftOut = new HashSet<>(digest.changed());
        return entries.stream()
                .filter(entry -> !read.endsBefore(entry.key()))
                .filter(entry -> leftOut.isEmpty() || !leftOut.contains(hash(entry.key(), sha)))
                .toList();
    }

    static long sum(List<Entry> entries) {
        return entries.stream().mapToLong(Entry::hash).sum();
    }

    private static long hash(Key key, MessageDigest sha) {
        add(key, sha);
        return ByteBuffer.wrap(sha.digest()).getLong();
    }

    private static long hash(Merged record, MessageDigest sha) {
        add(record.key(), sha);
        add(record.tag(), sha);
        add(record.body().size(), sha);
        record.body().forEach(field -> add(field, sha));
        for (Merged.Conflict conflict : record.conflicts()) {
            add(conflict.field(), sha);
            add(conflict.tag(), sha);
        }
        return ByteBuffer.wrap(sha.digest()).getLong();
    }

    private static void add(Key key, MessageDigest sha) {
        add(key.collection().getBytes(UTF_8), sha);
        add(key.id().getBytes(UTF_8), sha);
    }

    private static void add(Tag tag, MessageDigest sha) {
        add(tag.clock(), sha);
        add(tag.tick(), sha);
    }

    private static void add(Field field, MessageDigest sha) {
        add(field.name().getBytes(UTF_8), sha);
        add(Objects.requireNonNull(field.json()), sha);
    }

    private static void add(byte[] bytes, MessageDigest sha) {
        add(bytes.length, sha);
        sha.update(bytes);
    }

    private static void add(long number, MessageDigest sha) {
        sha.update(ByteBuffer.allocate(Long.BYTES).putLong(number).array());
    }
}
