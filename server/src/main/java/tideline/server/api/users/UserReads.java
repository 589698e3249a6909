package tideline.server.api.users;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.List;
import tideline.record.Key;
import tideline.record.Merged;
import tideline.server.api.auth.Caller;
import tideline.server.api.auth.Principal;
import tideline.server.api.auth.Privileges;
import tideline.server.api.auth.Rights;
import tideline.server.api.auth.Tokens.Access;
import tideline.server.api.call.BlockingReplica;
import tideline.server.api.call.Call;
import tideline.server.api.call.PartialAnswers;
import tideline.server.api.call.ReadScheduler;
import tideline.server.api.call.ReadScheduler.Reading;
import tideline.server.api.json.InputChecks;
import tideline.server.api.json.JsonOutput;
import tideline.server.api.json.StateHeader;
import tideline.server.api.records.RecordReads;
import tideline.server.http.Response;
import tideline.store.api.RecordCursor;
import tideline.store.api.View;
import tideline.sync.model.ReplicaState;

/** The calls that show users and roles. They are the only ones that do, and they never show a token's whole hash. */
public record UserReads(BlockingReplica replica, RecordReads reads, ReadScheduler scheduler) {
    private interface Members {
        void write(View view, ReplicaState state, JsonGenerator json) throws IOException;
    }

    public Response list(Principal.Kind kind, Call call) throws IOException {
        return object(call, (view, _, json) -> {
            json.writeArrayFieldStart(kind + "s");
            for (RecordCursor all = view.scan(Key.USERS, kind.idPrefix(), "");
                    all.nextRecord() instanceof Merged record; ) {
                Principal principal = Principal.of(kind, record);
                if (principal.exists()) {
                    json.writeStartObject();
                    writeMembers(principal, json);
                    json.writeEndObject();
                }
            }
            json.writeEndArray();
        });
    }

    public Response get(Principal.Kind kind, Call call) throws IOException {
        String name = nameIn(call);
        return object(
                call,
                (view, state, json) -> writeMembers(existing(Principal.read(view, kind, name), replica, state), json));
    }

    public Response tokens(Call call) throws IOException {
        String name = nameIn(call);
        return object(call, (view, state, json) -> {
            List<Principal.Issued> tokens = existing(Principal.read(view, Principal.Kind.USER, name), replica, state)
                    .tokens();
            json.writeArrayFieldStart("tokens");
            for (Principal.Issued issued : tokens) {
                json.writeStartObject();
                json.writeStringField("id", issued.token().id());
                writeExpiry(issued.expiresAtMillis(), json);
                json.writeEndObject();
            }
            json.writeEndArray();
        });
    }

    /** The caller's rights, with those of their roles. */
    public static Response me(Call call) {
        Caller caller = call.authorisation().caller();
        Rights rights = caller.rights();
        return JsonOutput.object(200, json -> {
            json.writeStringField("user", caller.user());
            writeTexts("read", rights.readable().texts(), json);
            writeTexts("write", rights.writable().texts(), json);
            writeTexts(
                    "held",
                    call.scope()
                            .holdings()
                            .held()
                            .chosen()
                            .intersect(rights.readable())
                            .texts(),
                    json);
            json.writeBooleanField("admin", rights.access() == Access.ADMIN);
            writeExpiry(rights.expiresAtMillis(), json);
        });
    }

    static String nameIn(Call call) {
        return InputChecks.userName(call.target().path().get(2));
    }

    /** @param state from before it was read */
    static Principal existing(Principal principal, BlockingReplica replica, ReplicaState state) {
        if (!principal.exists()) {
            throw PartialAnswers.absence(
                    replica,
                    state,
                    "This replica knows no such %s. Make one with PUT /v1/%ss/%s."
                            .formatted(principal.kind(), principal.kind(), principal.name()));
        }
        return principal;
    }

    private Response object(Call call, Members members) throws IOException {
        ReplicaState state = reads.awaitRestored(call);
        Reading reading =
                Reading.ofView((view, out) -> JsonOutput.writeObject(out, json -> members.write(view, state, json)));
        return StateHeader.stamp(
                Response.of(200, JsonOutput.JSON_TYPE, out -> scheduler.run(reading, call.request(), out)), state);
    }

    private static void writeMembers(Principal principal, JsonGenerator json) throws IOException {
        Privileges given = principal.privileges();
        json.writeStringField("name", principal.name());
        writeTexts("read", given.read(), json);
        writeTexts("write", given.write(), json);
        if (principal.kind() == Principal.Kind.USER) {
            writeTexts("roles", given.roles(), json);
            json.writeBooleanField("admin", given.isAdmin());
            writeExpiry(given.expiresAtMillis(), json);
            json.writeNumberField("token_count", principal.tokens().size());
        }
    }

    private static void writeTexts(String name, List<String> texts, JsonGenerator json) throws IOException {
        json.writeFieldName(name);
        json.writeArray(texts.toArray(String[]::new), 0, texts.size());
    }

    private static void writeExpiry(long millis, JsonGenerator json) throws IOException {
        if (millis != Rights.NEVER) {
            json.writeNumberField(Privileges.EXPIRY, millis);
        }
    }
}
