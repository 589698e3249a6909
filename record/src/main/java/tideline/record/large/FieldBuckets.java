package tideline.record.large;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.Checksums;
import tideline.record.Field;
import tideline.record.entry.EntrySlice;
import tideline.record.entry.EntrySource;
import tideline.record.entry.RecordEntry;
import tideline.record.entry.RecordVersion;
import tideline.record.entry.Tombstone;

/**
 * Deals a {@link LargeRecord}'s entries into buckets in one pass, each of which wants some fields. A bucket then reads as
 * a small record that says the same of whose values stand in those fields. It may have a few other fields, in part, and
 * its values are made up.
 */
public final class FieldBuckets {
    /** Each wanted name's hash, and then its bucket's number, in order. The names themselves would take far more memory. */
    private final long[] wanted;

    private final List<Bucket> buckets = new ArrayList<>();
    private final long maxBytes;
    private long sizeBytes;

    private record Bucket(ByteWriter entries, ByteWriter names, ByteWriter values) {}

    /** @param maxBytes beyond which it gives up */
    public FieldBuckets(List<Stream<Field>> fieldsOfEach, long maxBytes) {
        this.maxBytes = maxBytes;
        LongStream.Builder pairs = LongStream.builder();
        for (Stream<Field> fields : fieldsOfEach) {
            int number = buckets.size();
            buckets.add(new Bucket(new ByteWriter(), new ByteWriter(), new ByteWriter()));
            fields.forEach(field -> pairs.add(hashOf(EntrySlice.of(field.name())) | number));
            pairs.add(hashOf(EntrySlice.NONE) | number);
        }
        long[] sorted = pairs.build().sorted().toArray();
        int size = 0;
        for (long pair : sorted) {
            if (size == 0 || sorted[size - 1] != pair) {
                sorted[size++] = pair;
            }
        }
        wanted = Arrays.copyOf(sorted, size);
    }

    /** Adds a record's entries, or those of further writes to it, to the buckets from this number on. */
    public void deal(LargeRecord record, int firstBucket) {
        List<Bucket> open = buckets.subList(firstBucket, buckets.size());
        EntryStream entries = record.entries();
        for (RecordEntry entry = entries.next(); entry != null && sizeBytes <= maxBytes; entry = entries.next()) {
            switch (entry) {
                case Tombstone tombstone ->
                    forEachWanting(tombstone.field(), firstBucket, bucket -> tombstone.writeTo(bucket.entries()));
                case RecordVersion version when record.tombstones().hide(version) -> {}
                case RecordVersion version -> deal(version, entries, firstBucket, open);
            }
            sizeBytes = 0;
            open.forEach(bucket -> sizeBytes += bucket.entries().size());
        }
    }

    /** Empty if the fields have too many entries to keep. */
    public Optional<LargeRecord> get(int bucket) {
        ByteWriter entries = buckets.get(bucket).entries();
        return sizeBytes > maxBytes
                ? Optional.empty()
                : Optional.of(new LargeRecord(List.of(EntrySource.of(entries.buffer(), 0, entries.size()))));
    }

    private void deal(RecordVersion version, EntryStream entries, int firstBucket, List<Bucket> open) {
        for (EntrySlice name : version.names().parts()) {
            EntrySlice value = entries.skipValue() ? RecordVersion.EXISTS : EntrySlice.NONE;
            forEachWanting(name, firstBucket, bucket -> {
                name.writeTo(bucket.names());
                value.writeTo(bucket.values());
            });
        }
        for (Bucket bucket : open) {
            if (bucket.names().size() > 0 || version.kind() == RecordVersion.LATEST_WHOLE) {
                version.with(sliceOf(bucket.names()), sliceOf(bucket.values())).writeTo(bucket.entries());
                bucket.names().clear();
                bucket.values().clear();
            }
        }
    }

    /** Every bucket wants what has no name: the claims that the record exists, and the tombstones of all fields. */
    private void forEachWanting(EntrySlice name, int firstBucket, Consumer<Bucket> action) {
        long hash = hashOf(name);
        int found = Arrays.binarySearch(wanted, hash | firstBucket);
        for (int i = found < 0 ? -found - 1 : found; i < wanted.length && wanted[i] >> 32 == hash >> 32; i++) {
            action.accept(buckets.get((int) wanted[i]));
        }
    }

    private static long hashOf(EntrySlice name) {
        return (long) Checksums.of(name.bytes(), name.from(), name.to()) << 32;
    }

    private static EntrySlice sliceOf(ByteWriter bytes) {
        return new EntrySlice(bytes.buffer(), 0, bytes.size());
    }
}
