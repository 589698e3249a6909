package tideline.server.api.collections;

import java.io.IOException;
import java.util.Map;
import tideline.base.budget.Limit;
import tideline.query.InputNode;
import tideline.record.Edit;
import tideline.record.Key;
import tideline.record.range.RangeSet;
import tideline.record.range.RecordRange;
import tideline.server.api.call.Call;
import tideline.server.api.call.ReadScheduler;
import tideline.server.api.json.InputChecks;
import tideline.server.api.json.JsonInput;
import tideline.server.api.json.JsonOutput;
import tideline.server.api.records.RecordWrites;
import tideline.server.api.rules.CollectionRules;
import tideline.server.api.rules.RecordSchema;
import tideline.server.api.rules.RuleDirectory;
import tideline.server.http.Problem;
import tideline.server.http.Response;

/** The calls that set and show a collection's rules. */
public record RuleCalls(RuleDirectory directory, RecordWrites writes, ReadScheduler scheduler) {
    public Response put(Call call) throws IOException {
        String collection = call.collectionInPath();
        InputChecks.writable(new Key(collection, ""));
        byte[] body = call.request().body(Limit.RULES_BYTES.max(), Limit.RULES_BYTES.explanation());
        InputNode json = InputNode.parse(body, "the rules");
        Edit edit = scheduler.aside(
                () -> CollectionRules.toEdit(collection, json, new JsonInput(body).members()), call.request());
        Map<String, CollectionRules> all = directory.all();
        if (!edit.fields().isEmpty() && !all.containsKey(collection)) {
            Limit.RULED_COLLECTIONS.require(all.size() + 1);
        }
        return writes.one(edit, call);
    }

    /** For anybody who may read a part of the collection. */
    public Response get(Call call) {
        String collection = call.collectionInPath();
        RangeSet whole = RangeSet.of(RecordRange.ofCollection(collection));
        if (call.authorisation().caller().rights().readable().intersect(whole).isEmpty()) {
            throw Problem.forbidden("This user may read no part of " + Problem.quote(collection) + ".");
        }
        CollectionRules rules = directory.all().getOrDefault(collection, CollectionRules.NONE);
        return JsonOutput.object(200, json -> {
            if (rules.schema() instanceof RecordSchema schema) {
                json.writeFieldName(CollectionRules.SCHEMA);
                json.writeRawValue(schema.text());
            }
            json.writeBooleanField(CollectionRules.APPEND_ONLY, rules.isAppendOnly());
            json.writeBooleanField(CollectionRules.HISTORY, rules.keepsHistory());
        });
    }
}
