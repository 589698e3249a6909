package tideline.server.api.queries;

import java.io.IOException;
import java.util.List;
import java.util.Locale;
import tideline.base.budget.Limit;
import tideline.base.disk.DiskFullException;
import tideline.query.FieldPath;
import tideline.query.index.IndexDefinition;
import tideline.query.index.IndexStatus;
import tideline.query.index.QueryEngine;
import tideline.record.Edit;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Precondition;
import tideline.record.range.RangeSet;
import tideline.record.range.RecordRange;
import tideline.server.api.call.Call;
import tideline.server.api.json.JsonOutput;
import tideline.server.api.records.RecordWrites;
import tideline.server.http.Problem;
import tideline.server.http.Response;
import tideline.store.api.StoreDamagedException;

/** The calls that define, drop and list indexes. A definition is a record, so the first two are writes. */
public record IndexCalls(QueryEngine engine, RecordWrites writes) {
    public Response put(Call call) throws IOException {
        Key key = key(call);
        Limit limit = Limit.INDEX_DEFINITION_BYTES;
        Edit edit = IndexDefinition.toEdit(key, call.request().body(limit.max(), limit.explanation()));
        long others = engine.refreshIndexes().stream()
                .filter(index -> !index.definition().key().equals(key))
                .count();
        Limit.INDEXES.require(others + 1);
        return save(edit, call);
    }

    public Response delete(Call call) throws IOException {
        return save(new Edit(Op.DELETE, Merge.LATEST, key(call), List.of(), List.of()), call);
    }

    /** An index's counts are of its whole collection, so they are shown only to a caller who may read all of that. */
    public Response list(RangeSet readable) {
        List<IndexStatus> indexes = engine.refreshIndexes();
        return JsonOutput.object(200, json -> {
            json.writeArrayFieldStart("indexes");
            for (IndexStatus index : indexes) {
                RangeSet collection =
                        RangeSet.of(RecordRange.ofCollection(index.definition().collection()));
                if (readable.intersect(collection).isEmpty()) {
                    continue;
                }
                json.writeStartObject();
                json.writeStringField("collection", index.definition().collection());
                json.writeStringField("name", index.definition().name());
                json.writeArrayFieldStart("fields");
                for (FieldPath field : index.definition().fields()) {
                    json.writeString(field.toString());
                }
                json.writeEndArray();
                json.writeStringField("state", index.phase().name().toLowerCase(Locale.ROOT));
                if (readable.contains(collection)) {
                    json.writeNumberField("records_read", index.records());
                    json.writeNumberField("behind_writes", index.waitingChanges());
                }
                json.writeEndObject();
            }
            json.writeEndArray();
        });
    }

    private Response save(Edit edit, Call call) throws IOException {
        Response response = writes.one(edit, call);
        try {
            engine.refreshIndexes();
        } catch (StoreDamagedException | DiskFullException _) {
            // The definition is saved, and a refusal would say that it was not. The next read meets the same fault.
        }
        return response;
    }

    private static Key key(Call call) {
        if (!(call.precondition() instanceof Precondition.None)) {
            throw Problem.badRequest("An index has no ETag, so it cannot be defined or dropped on a condition.");
        }
        return IndexDefinition.keyOf(
                call.target().path().get(2), call.target().path().get(3));
    }
}
