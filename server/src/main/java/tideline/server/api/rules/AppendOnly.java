package tideline.server.api.rules;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.base.budget.Limit;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.record.EntityTag;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Merged;
import tideline.record.Op;
import tideline.record.Precondition;
import tideline.record.Unheld;
import tideline.record.merge.RecordState;
import tideline.record.origin.TrialRecord;
import tideline.record.update.PartName;
import tideline.server.api.json.CanonicalJson;
import tideline.server.http.Problem;

/**
 * The rule that a record, once written, stays as it is. A replica cannot know all that others have written, so an edit that
 * passes is also made unable to remove any value that the check has not seen.
 */
final class AppendOnly {
    private AppendOnly() {}

    /**
     * The edit as it must be saved.
     *
     * @param record null if it does not exist
     * @param isAsStored whether no earlier edit of the request has changed the record
     */
    static Edit admit(Edit edit, @Nullable Merged record, boolean isAsStored) {
        if (edit.op() == Op.DELETE) {
            // Also if the record has yet to arrive, or its history would show a delete that did nothing.
            throw new Problem(
                    409,
                    "Nothing was saved, because " + RuleCheck.quote(edit.key())
                            + " is in an append-only collection, which takes no deletes.");
        }
        if (record == null) {
            return plain(keeping(edit, List.of(), edit.precondition()).replacing(Set.of()));
        }
        if (!onlyChooses(edit, record)) {
            throw new Problem(
                    409,
                    "Nothing was saved, because " + RuleCheck.quote(edit.key())
                            + " exists, and its collection is append-only. Write another record.");
        }
        List<Tag> resolves = edit.merge() == Merge.KEEP
                ? edit.resolves()
                : record.conflicts().stream().map(Merged.Conflict::tag).toList();
        return keeping(
                edit,
                resolves,
                isAsStored ? new Precondition.Unchanged(Set.of(EntityTag.of(record))) : edit.precondition());
    }

    /**
     * An update as the values that it would leave. As an increment or an addition it would be added to the value of a record
     * that another replica has made, and leave no conflict.
     */
    private static Edit plain(Edit edit) {
        if (!PartName.isAmong(edit.fields())) {
            return edit;
        }
        var alone = new TrialRecord(edit.key(), RecordState.EMPTY, Limit.RULED_RECORD_BYTES::require);
        alone.apply(edit);
        return edit.withFields(alone.shown() instanceof Merged result ? List.copyOf(result.body()) : List.of());
    }

    private static Edit keeping(Edit edit, List<Tag> resolves, Precondition condition) {
        return new Edit(
                edit.op(),
                Merge.KEEP,
                edit.key(),
                edit.fields(),
                resolves,
                condition,
                null,
                edit.author(),
                edit.replaces(),
                Set.of(),
                Unheld.NOTHING);
    }

    /** Whether it removes no field, gives each field a value that it has already, and names one that has a conflict. */
    private static boolean onlyChooses(Edit edit, Merged record) {
        if (record.conflicts().isEmpty()
                || (edit.op() != Op.PATCH
                        && edit.fields().size() != record.body().size())) {
            return false;
        }
        Map<String, List<byte[]>> values = new HashMap<>();
        Stream.concat(record.body().stream(), record.conflicts().stream().map(Merged.Conflict::field))
                .forEach(field -> values.computeIfAbsent(field.name(), _ -> new ArrayList<>())
                        .add(CanonicalJson.of(requireNonNull(field.json()))));
        boolean choosesAny = false;
        for (Field field : edit.fields()) {
            List<byte[]> held = values.getOrDefault(field.name(), List.of());
            byte[] chosen = field.json() instanceof byte[] json ? CanonicalJson.of(json) : null;
            if (held.stream().noneMatch(value -> Arrays.equals(value, chosen))) {
                return false;
            }
            choosesAny |= held.size() > 1;
        }
        return choosesAny;
    }
}
