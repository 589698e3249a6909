package tideline.server.api.users;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.List;
import tideline.query.InputNode;
import tideline.record.Key;
import tideline.record.Merged;
import tideline.record.UserName;
import tideline.record.range.RecordRange;
import tideline.server.api.auth.Caller;
import tideline.server.api.auth.Rights;
import tideline.server.api.auth.Tokens.Access;
import tideline.server.api.auth.UserRecord;
import tideline.server.api.call.BlockingFiles;
import tideline.server.api.call.BlockingReplica;
import tideline.server.api.call.Call;
import tideline.server.api.call.ReadScheduler;
import tideline.server.api.call.ReadScheduler.Reading;
import tideline.server.api.json.JsonOutput;
import tideline.server.api.json.StateHeader;
import tideline.server.api.records.RecordReads;
import tideline.server.http.Problem;
import tideline.server.http.Response;
import tideline.store.api.RecordCursor;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.ReplicaStatus;

/** The calls that show users. They are the only ones that do, and they never show a token's hash. */
public record UserReads(BlockingReplica replica, BlockingFiles files, RecordReads reads, ReadScheduler scheduler) {
    public Response list(Call call) throws IOException {
        ReplicaState state = reads.awaitRestored(call);
        Reading reading = Reading.ofView((view, out) -> JsonOutput.writeObject(out, json -> {
            if (!view.scope().held().contains(RecordRange.ofCollection(Key.USERS))) {
                throw call.authorisation().scope().lacksUsers();
            }
            json.writeArrayFieldStart("users");
            for (RecordCursor all = view.scan(Key.USERS, "", ""); all.nextRecord() instanceof Merged record; ) {
                var user = new UserRecord(record.key().id(), record);
                if (user.rightsJson() != null) {
                    json.writeStartObject();
                    writeMembers(user, json);
                    json.writeEndObject();
                }
            }
            json.writeEndArray();
        }));
        return StateHeader.stamp(
                Response.of(200, JsonOutput.JSON_TYPE, out -> scheduler.run(reading, call.request(), out)), state);
    }

    /** Any caller may ask, so it says nothing that is about other people's records, not even how many writes are unsent. */
    public Response me(Call call) throws IOException {
        ReplicaStatus status = replica.status();
        boolean hasUnsent = status.unsentWrites() > 0 || files.status().unsentFiles() > 0;
        Caller caller = call.authorisation().caller();
        Rights rights = caller.rights();
        Response answer = JsonOutput.object(200, json -> {
            json.writeStringField("user", caller.user());
            writeRights(rights.readable().texts(), rights.writable().texts(), rights, json);
            json.writeStringField("replica", status.name());
            json.writeStringField("state", status.state().toString());
            JsonOutput.writeMember(json, "scope", call.authorisation().scope().heldAndReadable());
            json.writeBooleanField("has_unsent", hasUnsent);
        });
        return StateHeader.stamp(answer, status.state());
    }

    static String nameIn(Call call) {
        String name = call.target().path().get(2);
        if (!UserName.isLegal(name)) {
            throw Problem.badRequest("A user's name must match [A-Za-z0-9][A-Za-z0-9._@-]{0,63}, and "
                    + Problem.quote(name) + " does not.");
        }
        return name;
    }

    /** The ranges are as the admin gave them. */
    private static void writeMembers(UserRecord user, JsonGenerator json) throws IOException {
        byte[] given = requireNonNull(user.rightsJson());
        InputNode members = InputNode.parse(given, user.name());
        json.writeStringField("name", user.name());
        writeRights(rangesIn(members, "read"), rangesIn(members, "write"), Rights.parse(given), json);
        json.writeNumberField("token_count", user.tokenCount());
    }

    private static List<String> rangesIn(InputNode user, String name) {
        return user.members().stream()
                .filter(member -> member.name().equals(name))
                .flatMap(list -> list.children().stream())
                .map(InputNode::string)
                .toList();
    }

    private static void writeRights(List<String> read, List<String> write, Rights rights, JsonGenerator json)
            throws IOException {
        json.writeFieldName("read");
        json.writeArray(read.toArray(String[]::new), 0, read.size());
        json.writeFieldName("write");
        json.writeArray(write.toArray(String[]::new), 0, write.size());
        json.writeBooleanField("admin", rights.access() == Access.ADMIN);
        if (rights.expiresAtMillis() != Rights.NEVER) {
            json.writeNumberField("expires_at_millis", rights.expiresAtMillis());
        }
    }
}
