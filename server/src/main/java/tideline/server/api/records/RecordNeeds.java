package tideline.server.api.records;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tideline.record.Edit;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Precondition;
import tideline.server.api.call.BlockingReplica;
import tideline.server.api.call.Call;
import tideline.server.api.call.Holdings;
import tideline.server.api.call.Knowledge;
import tideline.server.api.call.PartialAnswers;
import tideline.server.api.call.ScopeCheck;
import tideline.server.api.rules.CollectionRules;

/**
 * Refuses a request if one of its edits would not do what it says without a record that the replica may lack. Nothing after
 * this asks again: the rules and the commit take what the store does not show for absent.
 *
 * <p>A write that passes without its record is merged as a concurrent one, like any write from a tunnel.
 */
record RecordNeeds(BlockingReplica replica, NamedWrites named) {
    /** @param rules those under which the edits will be saved */
    void require(List<Edit> edits, Map<String, CollectionRules> rules, Call call) throws IOException {
        Holdings holdings = call.scope().holdings();
        for (Edit edit : edits) {
            Knowledge knowledge = holdings.knowledgeOf(edit.key());
            if (knowledge != Knowledge.HELD) {
                require(edit, knowledge, rules.getOrDefault(edit.key().collection(), CollectionRules.NONE), call);
            }
        }
        named.requireShown(edits);
    }

    private void require(Edit edit, Knowledge knowledge, CollectionRules rules, Call call) {
        if (knowledge != Knowledge.RESTORING && needOfAnyPart(edit, rules, call) instanceof String advice) {
            throw call.scope().refusalOf(edit.key(), advice);
        }
        if (knowledge == Knowledge.ARRIVING && edit.merge() == Merge.KEEP && edit.salvaged() == null) {
            // It would replace all the values that the new store is about to get.
            throw ScopeCheck.notFetched();
        }
        if (knowledge == Knowledge.RESTORING && !call.allowsPartial()) {
            requireNoNeedOfTheWhole(edit, rules);
        }
    }

    /** Why an edit cannot be saved where none of its record is kept, and the way out. Null if it can. */
    private static @Nullable String needOfAnyPart(Edit edit, CollectionRules rules, Call call) {
        if (!(edit.precondition() instanceof Precondition.None)) {
            return "It cannot check a condition on that record. Send this to a depot.";
        }
        if (!edit.resolves().isEmpty()) {
            return "It cannot resolve that record's conflicts. Send this to a depot.";
        }
        if (edit.replaces() != null && edit.replaces().all().findAny().isPresent()) {
            return "It cannot replace that record's values. Send this to a depot.";
        }
        if (call.scope().isUpdated(edit.key())) {
            return "It cannot update that record, whose counters and sets it has not seen. Send this to a depot.";
        }
        if (rules.isAppendOnly()) {
            return "Its collection is append-only, and it cannot tell whether that record exists. Send this to a depot.";
        }
        // A put leaves its own body, whatever the record had.
        if (!rules.equals(CollectionRules.NONE) && edit.op() != Op.PUT) {
            return "Its collection has rules, so only a put can be saved. Send this to a depot.";
        }
        boolean removes = edit.op() == Op.DELETE || edit.fields().stream().anyMatch(field -> field.json() == null);
        // A salvaged line lists what it removes.
        if (removes && edit.merge() == Merge.KEEP && edit.salvaged() == null) {
            return "With merge=keep it can remove only values that it has seen. Use merge=latest, or send this to a depot.";
        }
        return null;
    }

    private void requireNoNeedOfTheWhole(Edit edit, CollectionRules rules) {
        if (!(edit.precondition() instanceof Precondition.None)) {
            throw PartialAnswers.refusal(replica);
        }
        if (edit.op() != Op.PUT && rules.readsRecordFor(edit)) {
            throw PartialAnswers.refusal(
                    replica, "so it cannot check this write against its record, and nothing was saved.");
        }
        if (edit.salvaged() == null && !named.areAllShown(edit)) {
            throw PartialAnswers.refusal(
                    replica,
                    "and has yet to receive a write that this one replaces or resolves, so nothing was saved."
                            + " Wait until it is current, or ask another replica.");
        }
    }
}
