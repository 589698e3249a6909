package tideline.server.api.json;

import tideline.server.http.Response;
import tideline.sync.model.ReplicaState;

/** Every answer says how far the replica that gave it can be trusted to be recent. */
public final class StateHeader {
    public static final String NAME = "Tideline-State";

    private StateHeader() {}

    /** That holds only now. A browser would show a stored answer again after its Back button, without asking. */
    public static Response stamp(Response response, ReplicaState state) {
        return response.header(NAME, state.toString()).header("Cache-Control", "no-store");
    }
}
