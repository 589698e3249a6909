package tideline.server.api.records;

import java.io.IOException;
import java.util.List;
import tideline.record.Edit;
import tideline.record.Key;
import tideline.record.update.PartName;
import tideline.server.api.auth.Caller;
import tideline.server.api.call.BlockingReplica;
import tideline.server.api.call.Call;
import tideline.server.api.call.FeatureGate;
import tideline.server.api.rules.CollectionRules;
import tideline.server.http.Problem;
import tideline.sync.host.FeatureLevel;
import tideline.sync.model.Role;

/** Decides whether a caller may make some edits at this replica. */
public final class WriteRights {
    private final Role role;
    private final FeatureGate usersLevel;
    private final FeatureGate countersLevel;
    private final FeatureGate rulesLevel;

    public WriteRights(BlockingReplica replica, Role role) {
        this.role = role;
        this.usersLevel = new FeatureGate(replica, FeatureLevel.USERS, "Users");
        this.countersLevel = new FeatureGate(replica, FeatureLevel.COUNTERS, "Counters and sets");
        this.rulesLevel = new FeatureGate(replica, FeatureLevel.RULES, "Rules and history");
    }

    public void requireUsersChangeable() throws IOException {
        if (role != Role.DEPOT) {
            throw new Problem(
                    403,
                    "Nothing was saved, because this replica is a train. Users, roles and rules are changed only at depots.");
        }
        usersLevel.require();
    }

    void require(List<Edit> edits, Call call) throws IOException {
        for (Edit edit : edits) {
            call.authorisation().requireWritable(edit.key());
            if (edit.key().collection().equals(Key.HISTORY) || CollectionRules.isKey(edit.key())) {
                rulesLevel.require();
            }
            if (edit.key().collection().equals(Key.USERS)) {
                requireUsersChangeable();
            } else if (edit.salvaged() != null && edit.author() != null) {
                usersLevel.require();
            }
            if (PartName.isAmong(edit.fields())) {
                countersLevel.require();
            }
        }
    }

    /** For edits that have passed {@link #require}, and have waited since. */
    void requireStill(List<Edit> edits, Call call) throws IOException {
        Caller before = call.authorisation().caller();
        if (!call.authorisation().require().equals(before)) {
            require(edits, call);
        }
    }
}
