package tideline.record.origin;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Origin;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.record.entry.EntrySlice;
import tideline.record.entry.StoredRecord;
import tideline.record.large.FieldGroup;
import tideline.record.large.FieldGroups;
import tideline.record.large.LargeRecord;
import tideline.record.large.StoredCell;
import tideline.record.update.EditReceipt;
import tideline.record.update.FieldParts;
import tideline.record.update.FieldUpdater;
import tideline.record.update.PartName;
import tideline.record.update.RunningTotal;
import tideline.record.update.UndoLog;
import tideline.record.update.UpdatedFields;

/** The counters and sets of one record, as its origin makes one write after another. It reads the record at most once. */
final class RecordUpdater {
    /** Of the parts that one write carries, which must fit a block. */
    private static final long MAX_PART_BYTES = Block.MAX_BYTES;

    private static final UpdatedFields ANY_FIELD = UpdatedFields.all();

    private final UpdatedFields filter;
    private final UndoLog undo;
    private final boolean isBlind;

    /** The fields that some edit changes with an operator, and those that one sets or removes. */
    private final Set<String> updated = new HashSet<>();

    private final Set<String> replaced = new HashSet<>();
    private final Map<String, FieldUpdater> fields = new TreeMap<>();
    private final RecordReceipts receipts;
    private @Nullable ValuesWithOrigins withOrigins;
    private boolean expectsReceipt;
    private boolean isReplacedWhole;
    private boolean isRead;

    RecordUpdater(UpdatedFields filter, UndoLog undo, boolean isBlind) {
        this.filter = filter;
        this.undo = undo;
        this.isBlind = isBlind;
        this.receipts = new RecordReceipts(undo);
    }

    /** The marks that a blind write would have carried, had its writer been able to read the record. */
    static List<Field> marksOwedBy(Write blind, StoredRecord record, Predicate<Tag> hasSeen) {
        var updater = new RecordUpdater(ANY_FIELD, new UndoLog(), true);
        List<Field> plain = blind.fields().stream()
                .filter(field -> PartName.parse(field.name()) == null)
                .toList();
        updater.expect(blind.op(), plain);
        updater.read(record, hasSeen);
        return updater.cancel(blind.op(), blind.merge(), plain).stream()
                .filter(field -> field.json() != null)
                .toList();
    }

    /** For each edit, before the record is read. */
    void expect(Op op, List<Field> named) {
        isReplacedWhole |= op != Op.PATCH;
        for (Field field : named) {
            if (PartName.parse(field.name()) instanceof PartName part) {
                expectsReceipt |= part.kind() == PartName.Kind.RECEIPT;
                updated.add(part.field());
            } else if (filter.mayHaveField(field.name())) {
                replaced.add(field.name());
            }
        }
    }

    /** Also for each {@code latest} edit and each delete, if the record may have receipts. */
    void expectHiding(List<Field> named) {
        withOrigins = Objects.requireNonNullElseGet(withOrigins, ValuesWithOrigins::new);
        withOrigins.expect(named);
    }

    boolean isBlind() {
        return isBlind;
    }

    boolean isRead() {
        return isRead;
    }

    /** @param hasSeen whether the edits follow a write, and so cancel its increments */
    void read(StoredRecord record, Predicate<Tag> hasSeen) {
        isRead = true;
        if (withOrigins != null) {
            withOrigins.read(record, hasSeen);
        }
        if (expectsReceipt || (isReplacedWhole && filter.mayHaveField(""))) {
            receipts.read(record);
        }
        var groups = new FieldGroups(LargeRecord.of(record), this::needs, hasSeen);
        for (FieldGroup group = groups.next(); group != null; group = groups.next()) {
            if (!group.name().isNone()) {
                String name = group.name().text();
                FieldParts parts = Objects.requireNonNullElseGet(group.parts(), () -> new FieldParts(null));
                List<StoredCell> plain = group.plain();
                byte[] shown = plain.isEmpty() ? null : plain.getFirst().read();
                fields.put(name, new FieldUpdater(name, parts, shown, plain.size() > 1, isBlind, undo));
            }
        }
        for (String name : updated) {
            fields.computeIfAbsent(name, _ -> new FieldUpdater(name, new FieldParts(null), null, false, isBlind, undo));
        }
    }

    /**
     * The fields of an edit's write.
     *
     * @param series see {@link FieldUpdater#increment}
     */
    List<Field> expand(Edit edit, String source, long series, long nowMillis) {
        List<Field> out = cancel(edit.op(), edit.merge(), edit.fields());
        boolean hasMarks = out.stream().anyMatch(field -> field.json() != null);
        int from = out.size();
        EditReceipt receipt = RecordReceipts.among(edit.fields());
        hasMarks |= receipt != null && receipt.isOriginal();
        for (Field field : edit.fields()) {
            if (!(PartName.parse(field.name()) instanceof PartName part && field.json() instanceof byte[] json)) {
                out.add(field);
                continue;
            }
            FieldUpdater updater = Objects.requireNonNull(fields.get(part.field()));
            switch (part.kind()) {
                case INCREMENT ->
                    updater.increment(source, Long.parseLong(new String(json, UTF_8)), series, nowMillis, out::add);
                case TOTAL ->
                    updater.takeTotal(part.id(), RunningTotal.parse(json).getFirst(), out::add);
                case ELEMENT -> {
                    if (json[0] == 't') {
                        updater.add(part.id(), out::add);
                    } else {
                        updater.pull(part.id(), out::add);
                    }
                }
                case RECEIPT -> {}
                case CANCELLED, BRANCH, PRESENCE -> out.add(field);
            }
        }
        // A write claims that its record exists only if it has no value at all.
        if (hasMarks && edit.op() != Op.DELETE && out.stream().skip(from).allMatch(field -> field.json() == null)) {
            out.add(PartName.PRESENCE.holding("true"));
        }
        if (receipt != null) {
            out.add(receipts.take(receipt));
        }
        return out;
    }

    /** For each edit that has been expanded. */
    Edit withRemovals(Edit edit) {
        if (!(withOrigins instanceof ValuesWithOrigins values)) {
            return edit;
        }
        if (edit.origin() instanceof Origin origin) {
            edit.fields().forEach(field -> values.add(origin.identity(), field.name()));
        }
        return edit.merge() == Merge.LATEST || edit.op() == Op.DELETE
                ? edit.removing(values.hiddenBy(edit.op(), edit.fields()))
                : edit;
    }

    /** The parts that cancel the changes in all the fields that an edit sets or removes. */
    List<Field> cancel(Op op, Merge merge, List<Field> named) {
        Map<String, Field> plain = new TreeMap<>();
        if (op != Op.PATCH) {
            fields.keySet().forEach(name -> plain.put(name, Field.tombstone(name)));
        }
        named.stream()
                .filter(field -> fields.containsKey(field.name()))
                .forEach(field -> plain.put(field.name(), field));
        List<Field> out = new ArrayList<>(op == Op.PATCH ? List.of() : receipts.repeatedBeside(named));
        plain.forEach(
                (name, field) -> Objects.requireNonNull(fields.get(name)).replace(field.json(), op, merge, out::add));
        if (!isBlind && out.stream().mapToLong(Field::heapBytes).sum() > MAX_PART_BYTES) {
            throw new TooMuchToReplaceException();
        }
        return out;
    }

    private boolean needs(EntrySlice name) {
        if (PartName.parse(name) instanceof PartName part) {
            return (isReplacedWhole && part.isOfCounter())
                    || updated.contains(part.field())
                    || replaced.contains(part.field());
        }
        return !updated.isEmpty() && !name.isNone() && updated.contains(name.text());
    }
}
