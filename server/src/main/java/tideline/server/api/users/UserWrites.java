package tideline.server.api.users;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.List;
import tideline.base.budget.Limit;
import tideline.query.InputNode;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Precondition;
import tideline.server.api.auth.Principal;
import tideline.server.api.auth.Privileges;
import tideline.server.api.auth.Rights;
import tideline.server.api.auth.UserToken;
import tideline.server.api.call.BlockingReplica;
import tideline.server.api.call.Call;
import tideline.server.api.call.PartialAnswers;
import tideline.server.api.json.JsonInput;
import tideline.server.api.records.RecordWrites;
import tideline.server.api.records.WriteRights;
import tideline.server.http.Problem;
import tideline.server.http.Response;
import tideline.store.api.View;
import tideline.sync.model.ReplicaState;

/** The calls that change users, their tokens and roles. */
public record UserWrites(BlockingReplica replica, WriteRights rights, RecordWrites writes) {
    public Response put(Principal.Kind kind, Call call) throws IOException {
        byte[] body = bodyOf(call);
        Privileges.parse(kind, body);
        byte[] json = new JsonInput(body).value();
        Principal principal = readToGrant(kind, call);
        return writes.inPlaceOf(
                asked(Op.PUT, principal, new Field("", json)), principal.settingPrivileges(json), call, _ -> {});
    }

    /** It is saved even if this depot knows no such name, since another depot may have made one. */
    public Response remove(Principal.Kind kind, Call call) throws IOException {
        Principal principal = read(kind, call);
        return writes.inPlaceOf(
                asked(Op.DELETE, principal),
                principal.removing(),
                call,
                json -> json.writeBooleanField("existed", principal.exists()));
    }

    /** A request that comes again gets another token, since the first is not kept. */
    public Response issueToken(Call call) throws IOException {
        byte[] body = bodyOf(call);
        long expiry = new JsonInput(body).atEnd()
                ? Rights.NEVER
                : Privileges.expiryIn(InputNode.parse(body, "the token")
                        .givenMembers(List.of(Privileges.EXPIRY))
                        .get(Privileges.EXPIRY));
        ReplicaState state = replica.state();
        Principal user = UserReads.existing(readToGrant(Principal.Kind.USER, call), replica, state);
        Limit.USER_TOKENS.require(user.tokens().size() + 1);
        String secret = UserToken.newSecretFor(user.name());
        UserToken token = requireNonNull(UserToken.of(secret));
        Edit edit = user.issuing(new Principal.Issued(token, expiry));
        return writes.inPlaceOf(edit, edit, call, json -> {
            json.writeStringField("id", token.id());
            json.writeStringField("token", secret);
        });
    }

    /** It is saved even if this depot knows no such token, since another depot may have issued it. */
    public Response revokeToken(Call call) throws IOException {
        String id = call.target().path().get(4);
        if (!UserToken.isId(id)) {
            // It is not quoted, since it may be the token itself.
            throw Problem.badRequest("A token's id is 16 hexadecimal digits. GET /v1/users/{name}/tokens lists them.");
        }
        Principal user = read(Principal.Kind.USER, call);
        Edit edit = user.revoking(id);
        return writes.inPlaceOf(
                edit,
                edit,
                call,
                json -> json.writeBooleanField("existed", user.token(id).isPresent()));
    }

    /** A restoring depot may lack a removal, which would later cancel the change. */
    private Principal readToGrant(Principal.Kind kind, Call call) throws IOException {
        rights.requireUsersChangeable();
        if (PartialAnswers.areWithheld(replica.state(), call)) {
            throw PartialAnswers.refusal(replica);
        }
        return read(kind, call);
    }

    private Principal read(Principal.Kind kind, Call call) {
        if (!(call.precondition() instanceof Precondition.None)) {
            throw Problem.badRequest("Users and roles have no ETags, so they cannot be changed on a condition.");
        }
        try (View view = replica.storage().store().view()) {
            return Principal.read(view, kind, UserReads.nameIn(call));
        }
    }

    private static byte[] bodyOf(Call call) throws IOException {
        return call.request().body(Limit.USER_BYTES.max(), Limit.USER_BYTES.explanation());
    }

    /** What a request's copy has in common with it. The real edit depends on the removals so far. */
    private static Edit asked(Op op, Principal principal, Field... body) {
        return new Edit(op, Merge.LATEST, principal.kind().keyOf(principal.name()), List.of(body), List.of());
    }
}
