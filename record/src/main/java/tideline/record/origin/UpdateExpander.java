package tideline.record.origin;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import tideline.base.budget.LimitExceededException;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.entry.StoredRecord;
import tideline.record.update.PartName;
import tideline.record.update.RepeatedEditException;
import tideline.record.update.UndoLog;
import tideline.record.update.UpdatedFields;
import tideline.record.update.WrongTypeException;

/**
 * Turns the edits of one commit into those that are written. An increment becomes its clock's new running total, and an edit
 * that sets or removes a counter or a set gains the parts that cancel its changes. Any other edit passes through, and its
 * record is not read.
 */
public final class UpdateExpander {
    /**
     * @param first no edit's write will have a lower tick than its place after this one
     * @param blindTotals for the records that cannot be read
     */
    public record Writer(Tag first, long nowMillis, UpdatedFields filter, BlindTotals blindTotals) {}

    private final Map<Key, RecordUpdater> records = new HashMap<>();
    private final List<Edit> taken = new ArrayList<>();
    private final UndoLog undo = new UndoLog();
    private final Function<Key, ? extends StoredRecord> held;
    private final Writer writer;
    private String source = "";
    private String blindSource = "";

    /**
     * @param requests all that may be expanded
     * @param isHeld whether a record can be read, with all that this clock has written to it
     */
    public UpdateExpander(
            List<List<Edit>> requests,
            Writer writer,
            Predicate<Key> isHeld,
            Function<Key, ? extends StoredRecord> held) {
        this.held = held;
        this.writer = writer;
        forEach(requests, edit -> writer.filter.note(edit.key(), edit.fields()));
        forEach(requests, edit -> {
            if (mayMeetParts(edit)) {
                records.computeIfAbsent(edit.key(), key -> new RecordUpdater(writer.filter, undo, !isHeld.test(key)));
            }
        });
        if (!records.isEmpty()) {
            source = HexFormat.of().toHexDigits(writer.first.clock());
            blindSource = writer.blindTotals.begin(writer.first);
            forEach(requests, edit -> {
                if (records.get(edit.key()) instanceof RecordUpdater record) {
                    record.expect(edit.op(), edit.fields());
                    if (mayHideTwins(edit)) {
                        record.expectHiding(edit.fields());
                    }
                }
            });
        }
    }

    /**
     * For each request that is to be saved, in order. After an exception, the next is taken as if this had not come.
     *
     * @throws WrongTypeException if an operator does not suit its field
     * @throws RepeatedEditException if the record has the edit already
     * @throws LimitExceededException if a counter or a set would grow too large
     */
    public List<Edit> expand(List<Edit> request) {
        if (records.isEmpty()) {
            return request;
        }
        List<Edit> expanded = new ArrayList<>(request.size());
        try {
            request.forEach(edit -> expanded.add(expand(edit, writer.first.tick() + taken.size() + expanded.size())));
        } catch (WrongTypeException | RepeatedEditException | LimitExceededException refusal) {
            undo.undo();
            throw refusal;
        }
        undo.keep();
        taken.addAll(expanded);
        return expanded;
    }

    /** Once the expanded edits are durable. */
    public void noteSaved() {
        for (int i = 0; i < taken.size(); i++) {
            if (records.get(taken.get(i).key()) instanceof RecordUpdater record && record.isBlind()) {
                writer.blindTotals.add(taken.get(i), writer.first.tick() + i);
            }
        }
    }

    private Edit expand(Edit edit, long tick) {
        if (!(records.get(edit.key()) instanceof RecordUpdater record)) {
            return edit;
        }
        if (!record.isRead()) {
            record.read(record.isBlind() ? writer.blindTotals.find(edit.key()) : held.apply(edit.key()), _ -> true);
        }
        return record.withRemovals(
                edit.withFields(record.expand(edit, record.isBlind() ? blindSource : source, tick, writer.nowMillis)));
    }

    /** Only twins with receipts can differ in rank, and a receipt is a part of no field. */
    private boolean mayHideTwins(Edit edit) {
        return (edit.merge() == Merge.LATEST || edit.op() == Op.DELETE) && writer.filter.mayHaveField("");
    }

    private boolean mayMeetParts(Edit edit) {
        return writer.filter.mayHaveCollection(edit.key().collection())
                && (edit.op() != Op.PATCH
                        || mayHideTwins(edit)
                        || PartName.isAmong(edit.fields())
                        || edit.fields().stream().anyMatch(field -> writer.filter.mayHaveField(field.name())));
    }

    private static void forEach(List<List<Edit>> requests, Consumer<Edit> action) {
        requests.forEach(request -> request.forEach(action));
    }
}
