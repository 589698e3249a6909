package tideline.sync.grant;

import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.Checksums;
import tideline.clock.ClockMap;
import tideline.record.Key;
import tideline.record.Merged;
import tideline.record.merge.RecordState;
import tideline.record.range.RangeSet;
import tideline.store.api.View;

/**
 * The records of the users who are within one grant, by name.
 *
 * @param asOf the changes to any user that it takes account of
 */
public record UserList(SortedMap<String, RecordState> users, ClockMap asOf) {
    public static final UserList EMPTY = new UserList(new TreeMap<>(), ClockMap.EMPTY);

    /** Where a depot's lists come from. Only the host can read a user's rights. From any thread. */
    public interface Source {
        Source NONE = new Source() {
            @Override
            public long revision() {
                return 0;
            }

            @Override
            public UserList within(RangeSet grant, View view) {
                return EMPTY;
            }
        };

        /** Changes when any user may have. Quick. */
        long revision();

        /** Blocks. */
        UserList within(RangeSet grant, View view);
    }

    static UserList readFrom(ByteReader in) {
        SortedMap<String, RecordState> users = new TreeMap<>();
        in.list(from -> Map.entry(from.string(), new RecordState(from.sized())))
                .forEach(user -> users.put(user.getKey(), user.getValue()));
        return new UserList(users, ClockMap.readFrom(in));
    }

    public @Nullable Merged find(String name) {
        return users.getOrDefault(name, RecordState.EMPTY).visible(new Key(Key.USERS, name));
    }

    ByteWriter written() {
        ByteWriter out = writeUsers();
        asOf.writeTo(out);
        return out;
    }

    private ByteWriter writeUsers() {
        return new ByteWriter()
                .list(
                        users.entrySet(),
                        (user, to) ->
                                to.string(user.getKey()).sized(user.getValue().bytes()));
    }

    long digest() {
        return new ByteReader(Checksums.sha256().digest(writeUsers().toBytes())).fixedLong();
    }

    /**
     * For the lists of two depots that each lack some of the other's changes. A user whom either leaves out may have been
     * removed there, and so is {@linkplain #isInDoubt in doubt}.
     */
    UserList sharedWith(UserList other) {
        SortedMap<String, RecordState> both = new TreeMap<>(users);
        both.putAll(other.users);
        both.replaceAll((name, _) -> {
            RecordState ours = users.getOrDefault(name, RecordState.EMPTY);
            RecordState theirs = other.users.getOrDefault(name, RecordState.EMPTY);
            return ours.isEmpty() || theirs.isEmpty()
                    ? RecordState.EMPTY
                    : ours.merge(theirs).reduced();
        });
        return new UserList(both, asOf.union(other.asOf));
    }

    /** Until a depot that has both lists' changes sends another. */
    public boolean isInDoubt(String name) {
        return users.get(name) instanceof RecordState state && state.isEmpty();
    }
}
