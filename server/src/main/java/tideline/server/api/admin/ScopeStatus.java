package tideline.server.api.admin;

import java.util.List;
import tideline.record.range.Scope;
import tideline.store.api.Store;

/**
 * A replica's scope, as its status shows it. A full replica's is {@code *}.
 *
 * @param held the ranges whose records it has
 * @param wanted those of its flags
 */
public record ScopeStatus(List<String> held, List<String> wanted) {
    static ScopeStatus of(Store store) {
        return new ScopeStatus(store.scope().texts(), store.scope().texts());
    }

    boolean isPartial() {
        return !held.equals(Scope.ALL.texts());
    }

    boolean isChanging() {
        return !held.equals(wanted);
    }
}
