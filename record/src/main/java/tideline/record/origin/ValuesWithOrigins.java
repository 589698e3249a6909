package tideline.record.origin;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.record.Field;
import tideline.record.Op;
import tideline.record.Origin;
import tideline.record.Replaced;
import tideline.record.entry.RecordVersion;
import tideline.record.entry.StoredRecord;
import tideline.record.update.PartName;

/**
 * The values that edits with receipts have left in a record. A {@code latest} write must remove them as well as hide them, since a twin
 * that another replica saves later would outrank it. A delete goes by the receipts, so that it also reaches an edit
 * which a concurrent {@code latest} write has hidden.
 */
final class ValuesWithOrigins {
    private final Map<Long, Long> lastTicks = new TreeMap<>();

    /** Only for the fields that are expected. */
    private final Map<String, List<Replaced>> byField = new HashMap<>();

    /** For each such edit, before the record is read. */
    void expect(List<Field> named) {
        named.forEach(field -> byField.putIfAbsent(field.name(), new ArrayList<>(0)));
    }

    /** @param hasSeen whether the edits follow a write */
    void read(StoredRecord record, Predicate<Tag> hasSeen) {
        ClockMap receipted = RecordReceipts.editsShownBy(record, hasSeen);
        receipted.heads().forEach(last -> lastTicks.put(last.clock(), last.tick()));
        if (receipted.isEmpty() || byField.isEmpty()) {
            return;
        }
        RecordScan.forEachEntry(record, entry -> {
            if (!entry.isTombstone()
                    && entry.version() instanceof RecordVersion version
                    && version.identity() instanceof Tag identity
                    && identity.tick() <= receipted.headTick(identity.clock())) {
                OwedRemovals.namesWithValues(version).forEach(name -> add(identity, name.text()));
            }
        });
    }

    void add(Tag identity, String name) {
        if (Origin.appliesTo(name)) {
            lastTicks.merge(identity.clock(), identity.tick(), Math::max);
            String field = PartName.parse(name) instanceof PartName part ? part.field() : name;
            if (byField.get(field) instanceof List<Replaced> values) {
                values.add(new Replaced(identity, List.of(name), false));
            }
        }
    }

    List<Replaced> hiddenBy(Op op, List<Field> named) {
        List<Replaced> hidden = new ArrayList<>();
        if (op == Op.PATCH) {
            named.forEach(field -> hidden.addAll(byField.getOrDefault(field.name(), List.of())));
        } else {
            lastTicks.forEach((clock, tick) -> hidden.add(new Replaced(new Tag(clock, tick), List.of(), true)));
        }
        return hidden;
    }
}
