package tideline.record.origin;

import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import tideline.clock.Tag;
import tideline.record.entry.StoredRecord;
import tideline.record.large.FieldEntries;
import tideline.record.large.GarbageMarks;
import tideline.record.large.LargeRecord;
import tideline.record.large.SortedFieldScan;
import tideline.record.merge.RecordState;
import tideline.record.update.PartName;

/** The writes that have a value left in a record, which an edit must name to replace all that its client saw. */
public final class StandingWrites {
    private StandingWrites() {}

    public static SortedSet<Tag> in(StoredRecord record) {
        SortedSet<Tag> tags = new TreeSet<>();
        if (record instanceof RecordState state) {
            state.survivors().stream()
                    .filter(version -> version.values().parts().stream().anyMatch(value -> !value.isNone()))
                    .forEach(version -> tags.add(version.tag()));
            return tags;
        }
        var fields = new SortedFieldScan(LargeRecord.of(record), _ -> true, GarbageMarks.IGNORED);
        for (FieldEntries field = fields.next(); field != null; field = fields.next()) {
            field.values().forEach(value -> tags.add(value.head().tag()));
        }
        return tags;
    }

    /**
     * What {@link tideline.record.update.FieldParts#replaceable} says of each counter and set.
     *
     * @param others more fields to list
     */
    public static SortedMap<String, SortedMap<Tag, Long>> byField(StoredRecord record, Set<String> others) {
        SortedMap<String, SortedMap<Tag, Long>> fields = new TreeMap<>();
        if (!others.isEmpty() || mayHaveParts(record)) {
            HeldParts.in(record, others, true).forEach((name, parts) -> fields.put(name, parts.replaceable()));
            fields.values().removeIf(Map::isEmpty);
        }
        return fields;
    }

    private static boolean mayHaveParts(StoredRecord record) {
        return !(record instanceof RecordState state)
                || state.survivors().stream()
                        .flatMap(version -> version.names().parts().stream())
                        .anyMatch(name -> !name.isNone() && PartName.parse(name) != null);
    }
}
