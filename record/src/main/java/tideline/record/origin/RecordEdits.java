package tideline.record.origin;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tideline.base.bytes.ByteWriter;
import tideline.clock.Stamps;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.HistoryKeys;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Replaced;
import tideline.record.Write;
import tideline.record.entry.EntrySlice;
import tideline.record.entry.EntrySource;
import tideline.record.entry.StoredRecord;
import tideline.record.large.FieldBuckets;
import tideline.record.large.LargeRecord;
import tideline.record.merge.Entries;
import tideline.record.merge.RecordState;

/** The edits that one commit makes to one record, in order. Once that has been read, it says what each replaces. */
public final class RecordEdits {
    /** A {@link LiveValueIndex} takes twice as much for each field as the edit that names it, so it is given only so many. */
    private static final int MAX_FIELDS_AT_ONCE = 1 << 16;

    /** Less than the edits themselves take, and enough for a few conflicts in every field. */
    private static final long BUCKET_BYTES_PER_FIELD = 64;

    private record Pending(Edit edit, Tag tag, long stamp) {}

    private final Key key;
    private final Replacements out;
    private final List<Pending> pending = new ArrayList<>(1);
    private long fields;

    private RecordEdits(Key key, Replacements out) {
        this.key = key;
        this.out = out;
    }

    /**
     * For each record that has a {@code keep} edit. Only the order of stamps matters to what is replaced, so they are made up.
     *
     * @param highestStamp no record has a higher one
     */
    static List<RecordEdits> of(List<Edit> edits, Tag first, long highestStamp, Replacements out) {
        Map<Key, RecordEdits> records = new LinkedHashMap<>();
        for (Edit edit : edits) {
            if (edit.merge() == Merge.KEEP) {
                records.computeIfAbsent(edit.key(), key -> new RecordEdits(key, out));
            }
        }
        for (int i = 0; i < edits.size(); i++) {
            Edit edit = edits.get(i);
            if (records.get(edit.key()) instanceof RecordEdits record) {
                Tag tag = new Tag(first.clock(), first.tick() + i);
                record.pending.add(new Pending(edit, tag, Stamps.plus(highestStamp, i + 1L)));
                record.fields += edit.fields().size();
            }
        }
        return List.copyOf(records.values());
    }

    /** How many they name, in all. */
    public long fields() {
        return fields;
    }

    public Key key() {
        return key;
    }

    /** Whether the edits name too many fields for one index of live values, and must be {@linkplain #takeInParts taken in parts}. */
    public boolean isWide() {
        return pending.size() > 1 && fields > MAX_FIELDS_AT_ONCE;
    }

    /** Whether they need the record's tombstones, which an index that was made for earlier edits does not have. */
    public boolean hasDelete() {
        return pending.stream().anyMatch(each -> each.edit().op() == Op.DELETE);
    }

    /** Of a large record, it reads only the fields that these edits name. */
    public LiveValueIndex liveValuesIn(StoredRecord held) {
        if (!(held instanceof RecordState state)) {
            return liveValuesIn(LargeRecord.of(held), pending);
        }
        var index = new LiveValueIndex(state);
        if (hasDelete()) {
            index.repeatRemovalsOf(pending.getFirst().tag().clock(), state);
        }
        return index;
    }

    /** Changes the index to be as after these edits. */
    public void takeInto(LiveValueIndex liveValues) {
        take(pending, liveValues);
    }

    /** For a caller that keeps no index. */
    public void takeInto(StoredRecord held) {
        if (isWide()) {
            takeInParts(held);
        } else {
            takeInto(liveValuesIn(held));
        }
    }

    /** Each part of the edits meets the record as the store will hold it once the parts before have been applied. */
    public void takeInParts(StoredRecord held) {
        takeInParts(held, MAX_FIELDS_AT_ONCE);
    }

    /** @param partFields the most that a part of more than one edit may name */
    public void takeInParts(StoredRecord held, int partFields) {
        List<List<Pending>> parts = new ArrayList<>();
        for (int from = 0; from < pending.size(); from += parts.getLast().size()) {
            parts.add(partFrom(from, partFields));
        }
        // Every write waits for this, so the record is read once, and not once for each part.
        var buckets = new FieldBuckets(
                parts.stream()
                        .map(part -> part.stream().flatMap(each -> each.edit().fields().stream()))
                        .toList(),
                BUCKET_BYTES_PER_FIELD * Math.max(fields, MAX_FIELDS_AT_ONCE));
        buckets.deal(LargeRecord.of(held), 0);
        List<EntrySource> sources = new ArrayList<>(held.sources());
        for (int i = 0; i < parts.size(); i++) {
            List<Pending> part = parts.get(i);
            // A put or a delete also removes the fields that it does not name.
            boolean needsAll = part.stream().anyMatch(each -> each.edit().op() != Op.PATCH);
            LargeRecord record = buckets.get(i).filter(_ -> !needsAll).orElseGet(() -> new LargeRecord(sources));
            take(part, liveValuesIn(record, part));
            if (i < parts.size() - 1) {
                List<EntrySource> added = entriesOf(part);
                sources.addAll(added);
                buckets.deal(new LargeRecord(added), i + 1);
            }
        }
    }

    static Write writeOf(Edit edit, Tag tag, long stamp, List<Replaced> replaces, boolean isSparing) {
        Key key = HistoryKeys.placed(edit.key(), tag, stamp);
        return new Write(tag, stamp, edit.op(), edit.merge(), key, edit.fields(), replaces, isSparing, edit.author());
    }

    private void take(List<Pending> part, LiveValueIndex liveValues) {
        for (Pending each : part) {
            liveValues.take(each.edit(), each.tag(), out);
            replaceOwnUnheld(each.edit(), each.tag());
        }
    }

    /** As a write replaces its own clock's values in the fields that it sets, unless it names what it replaces. */
    private void replaceOwnUnheld(Edit edit, Tag tag) {
        List<Tag> earlier = edit.unheld().ownWrites();
        if (earlier.isEmpty() || edit.merge() != Merge.KEEP || edit.replaces() != null) {
            return;
        }
        List<String> names = edit.fields().stream()
                .filter(field -> field.json() != null)
                .map(Field::name)
                .sorted()
                .toList();
        if (!names.isEmpty()) {
            out.add(
                    tag,
                    earlier.stream()
                            .map(last -> new Replaced(last, names, false))
                            .toList());
        }
    }

    private List<EntrySource> entriesOf(List<Pending> part) {
        List<EntrySource> sources = new ArrayList<>();
        var versions = new ByteWriter();
        for (Pending each : part) {
            Entries.append(
                    writeOf(each.edit(), each.tag(), each.stamp(), List.of(), out.isSparing(each.tag())), versions);
            sources.addAll(out.tombstonesOf(each.tag()));
        }
        sources.add(EntrySource.of(versions.toBytes(), 0, versions.size()));
        return sources;
    }

    private List<Pending> partFrom(int from, int partFields) {
        int to = from + 1;
        for (long count = pending.get(from).edit().fields().size(); to < pending.size(); to++) {
            count += pending.get(to).edit().fields().size();
            if (count > partFields) {
                break;
            }
        }
        return pending.subList(from, to);
    }

    private LiveValueIndex liveValuesIn(LargeRecord held, List<Pending> part) {
        // Such an edit may leave values in any field.
        if (part.stream()
                .anyMatch(each -> each.edit().replaces() != null && each.edit().op() != Op.PATCH)) {
            return new LiveValueIndex(held, out.budgetForIndex());
        }
        Set<EntrySlice> names = new HashSet<>(List.of(EntrySlice.NONE));
        part.forEach(each -> each.edit().fields().forEach(field -> names.add(EntrySlice.of(field.name()))));
        part.forEach(each -> each.edit().sparedParts().forEach(name -> names.add(EntrySlice.of(name))));
        return new LiveValueIndex(new UnreadFields(held, names), out.budgetForIndex());
    }
}
