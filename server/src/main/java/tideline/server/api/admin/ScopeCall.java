package tideline.server.api.admin;

import java.io.IOException;
import java.util.List;
import tideline.query.InputNode;
import tideline.record.range.RangeSet;
import tideline.record.range.ScopeText;
import tideline.server.api.call.BlockingReplica;
import tideline.server.api.call.Call;
import tideline.server.api.json.JsonOutput;
import tideline.server.http.Problem;
import tideline.server.http.Response;
import tideline.sync.model.ScopeState;

/** The call that changes a train's scope. It answers once the choice is durable, and new ranges are fetched afterwards. */
public record ScopeCall(BlockingReplica replica) {
    private static final int MOST_BODY_BYTES = 64 << 10;

    public Response put(Call call) throws IOException {
        RangeSet wanted = parse(call.request().body(MOST_BODY_BYTES, "That is too long for a scope."));
        RangeSet granted = replica.scope().granted();
        if (!wanted.isAll() && !granted.contains(wanted)) {
            throw new Problem(
                    403, "Nothing was changed, because this replica's certificate grants only " + granted + ".");
        }
        if (replica.isDiskFull()) {
            throw new Problem(507, "The disk is full, and nothing was changed. Free some space, and send it again.");
        }
        call.authorisation().require();
        replica.changeScope(wanted).ifPresent(refusal -> {
            throw new Problem(409, refusal);
        });
        ScopeState scope = replica.scope();
        return JsonOutput.object(200, json -> JsonOutput.writeMembers(json, scope));
    }

    private static RangeSet parse(byte[] body) {
        InputNode root = InputNode.parse(body, "the request");
        List<InputNode> members = root.members();
        root.require(
                members.size() == 1 && members.getFirst().name().equals("scope"),
                "give just the member 'scope', as in {\"scope\":[\"defects/D020..D039\"]}.");
        List<String> ranges =
                members.getFirst().elements().stream().map(InputNode::string).toList();
        try {
            return ScopeText.parse(ranges);
        } catch (IllegalArgumentException e) {
            throw Problem.badRequest("The scope is wrong. " + e.getMessage());
        }
    }
}
