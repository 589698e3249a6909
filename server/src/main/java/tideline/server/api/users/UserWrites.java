package tideline.server.api.users;

import java.io.IOException;
import java.util.List;
import tideline.base.budget.Limit;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.server.api.auth.Rights;
import tideline.server.api.auth.UserRecord;
import tideline.server.api.auth.UserToken;
import tideline.server.api.call.BlockingReplica;
import tideline.server.api.call.Call;
import tideline.server.api.call.PartialAnswers;
import tideline.server.api.json.JsonInput;
import tideline.server.api.records.RecordWrites;
import tideline.server.http.Problem;
import tideline.server.http.Response;
import tideline.store.api.View;

/** The calls that change users. */
public final class UserWrites {
    private final BlockingReplica replica;
    private final RecordWrites writes;

    public UserWrites(BlockingReplica replica, RecordWrites writes) {
        this.replica = replica;
        this.writes = writes;
    }

    public Response put(Call call) throws IOException {
        byte[] body = call.request().body(Limit.USER_BYTES.max(), Limit.USER_BYTES.explanation());
        Rights.parse(body);
        byte[] rights = new JsonInput(body).value();
        UserRecord user = readToChange(call);
        return writes.inPlaceOf(asked(Op.PUT, user, new Field("", rights)), user.settingRights(rights), call, _ -> {});
    }

    /** A request that comes again gets another token, since the first is not kept. */
    public Response issueToken(Call call) throws IOException {
        UserRecord user = readToChange(call);
        if (user.rightsJson() == null) {
            throw new Problem(404, "This replica knows no such user. Make one with PUT /v1/users/" + user.name() + ".");
        }
        Limit.USER_TOKENS.require(user.tokenCount() + 1);
        String secret = UserToken.newSecretFor(user.name());
        Edit edit = user.addingToken(secret);
        return writes.inPlaceOf(edit, edit, call, json -> json.writeStringField("token", secret));
    }

    /** It is saved even if there is no such user here, since another depot may have made one. */
    public Response delete(Call call) throws IOException {
        UserRecord user = read(call);
        boolean existed = user.rightsJson() != null;
        return writes.inPlaceOf(
                asked(Op.DELETE, user), user.removing(), call, json -> json.writeBooleanField("existed", existed));
    }

    /** A restoring depot may lack a removal, which would later cancel the change. */
    private UserRecord readToChange(Call call) throws IOException {
        writes.requireUsersChangeable();
        if (PartialAnswers.areWithheld(replica.state(), call)) {
            throw PartialAnswers.refusal(replica);
        }
        return read(call);
    }

    private UserRecord read(Call call) {
        try (View view = replica.storage().store().view()) {
            return UserRecord.read(view, UserReads.nameIn(call));
        }
    }

    /** What a request's copy has in common with it. The real edit depends on the removals so far. */
    private static Edit asked(Op op, UserRecord user, Field... body) {
        return new Edit(op, Merge.LATEST, new Key(Key.USERS, user.name()), List.of(body), List.of());
    }
}
