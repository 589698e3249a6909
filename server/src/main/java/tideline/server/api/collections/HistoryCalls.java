package tideline.server.api.collections;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.record.HistoryKeys;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Merged;
import tideline.record.Op;
import tideline.record.Precondition;
import tideline.server.api.call.BlockingReplica;
import tideline.server.api.call.Call;
import tideline.server.api.call.PartialAnswers;
import tideline.server.api.call.ReadScheduler;
import tideline.server.api.call.ReadScheduler.Reading;
import tideline.server.api.json.JsonOutput;
import tideline.server.api.json.StateHeader;
import tideline.server.api.records.RecordReads;
import tideline.server.api.records.RecordWrites;
import tideline.server.api.rules.HistoryEntries;
import tideline.server.http.Problem;
import tideline.server.http.Response;
import tideline.store.api.RecordCursor;
import tideline.store.api.View;
import tideline.sync.model.ReplicaState;

/** The calls on one record's history. They are the only ones that reach {@link Key#HISTORY}. */
public record HistoryCalls(BlockingReplica replica, RecordReads reads, RecordWrites writes, ReadScheduler scheduler) {
    private static final int ERASED_AT_ONCE = 2_000;

    public Response list(Call call) throws IOException {
        String prefix = HistoryKeys.prefixOf(call.readableKey());
        int limit = call.limit();
        String after = call.text("after");
        if (!after.isEmpty() && HistoryKeys.tagIn(after) == null) {
            throw Problem.badRequest(
                    "Give 'after' the 'next' of the page before, and not " + Problem.quote(after) + ".");
        }
        ReplicaState state = reads.awaitRestored(call);
        Reading reading = Reading.ofView((view, out) -> JsonOutput.writeObject(
                out, json -> writePage(view.scan(Key.HISTORY, prefix, prefix + after), prefix, limit, json)));
        return StateHeader.stamp(
                Response.of(200, JsonOutput.JSON_TYPE, out -> scheduler.run(reading, call.request(), out)), state);
    }

    /** The newest entries go last, in the write whose tag is the answer. */
    public Response erase(Call call) throws IOException {
        String prefix = HistoryKeys.prefixOf(call.readableKey());
        if (!(call.precondition() instanceof Precondition.None)) {
            throw Problem.badRequest("A history has no ETag, so it cannot be erased on a condition.");
        }
        // Before anything is erased.
        var _ = RecordWrites.peerTimeout(call);
        if (PartialAnswers.areWithheld(replica.state(), call)) {
            throw PartialAnswers.refusal(replica);
        }
        Edit asked = deleting(new Key(Key.HISTORY, prefix));
        List<Edit> some = entriesAfter(asked, prefix);
        while (some.size() > ERASED_AT_ONCE) {
            writes.saveAhead(some.subList(0, ERASED_AT_ONCE), call);
            some = entriesAfter(some.get(ERASED_AT_ONCE - 1), prefix);
        }
        return writes.inPlaceOf(asked, some.isEmpty() ? List.of(asked) : some, call, _ -> {});
    }

    private void writePage(RecordCursor entries, String prefix, int limit, JsonGenerator json) throws IOException {
        Lineage lineage = replica.storage().lineage();
        String last = null;
        json.writeArrayFieldStart("writes");
        for (int count = 0; count < limit && entries.nextRecord() instanceof Merged entry; ) {
            String position = entry.key().id().substring(prefix.length());
            if (HistoryKeys.tagIn(position) instanceof Tag original) {
                HistoryEntries.write(entry, original, lineage, json);
                last = position;
                count++;
            }
        }
        json.writeEndArray();
        json.writeStringField("next", last != null && entries.nextRecord() != null ? last : null);
    }

    /** The deletes of the next few, and of one more if there is one. */
    private List<Edit> entriesAfter(Edit last, String prefix) {
        List<Edit> deletes = new ArrayList<>();
        try (View view = replica.storage().store().view();
                RecordCursor entries = view.scan(Key.HISTORY, prefix, last.key().id())) {
            while (deletes.size() <= ERASED_AT_ONCE && entries.nextRecord() instanceof Merged entry) {
                deletes.add(deleting(entry.key()));
            }
        }
        return deletes;
    }

    private static Edit deleting(Key entry) {
        return new Edit(Op.DELETE, Merge.KEEP, entry, List.of(), List.of());
    }
}
