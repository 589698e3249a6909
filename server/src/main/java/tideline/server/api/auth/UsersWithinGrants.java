package tideline.server.api.auth;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.record.Key;
import tideline.record.merge.RecordState;
import tideline.record.range.RangeSet;
import tideline.store.RocksStore;
import tideline.store.api.RecordCursor;
import tideline.store.api.View;
import tideline.sync.grant.UserList;

/** Picks, at a depot, the users whom a grant's holder may know: those who can read nothing outside the grant. */
public record UsersWithinGrants(RocksStore store) implements UserList.Source {
    @Override
    public long revision() {
        try (View view = store.view()) {
            // The step of a change is known a moment before a view shows it.
            return Math.min(store.usersChangedAtStep(), view.step());
        }
    }

    @Override
    public UserList within(RangeSet grant, View view) {
        SortedMap<String, RecordState> users = new TreeMap<>();
        Map<Long, Tag> lastChanges = new HashMap<>();
        for (RecordCursor all = view.scan(Key.USERS, "", ""); all.next(); ) {
            if (all.stored() instanceof RecordState state) {
                state.survivors()
                        .forEach(version -> lastChanges.merge(
                                version.clock(),
                                version.tag(),
                                (one, other) -> one.tick() > other.tick() ? one : other));
                if (new UserRecord(all.key().id(), all.record()).rightsJson() instanceof byte[] json
                        && grant.contains(Rights.parse(json).readable())) {
                    users.put(all.key().id(), state.reduced());
                }
            }
        }
        return new UserList(users, ClockMap.of(List.copyOf(lastChanges.values())));
    }
}
