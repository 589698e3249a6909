package tideline.sync.grant;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Write;
import tideline.record.merge.RecordState;

class UserListTest {
    private static final List<String> NAMES = List.of("ann", "bob", "cat", "dan");

    @Test
    void aUserWhomOnlyOneOfTwoDepotsListsIsNeitherAdmittedNorCalledUnknown() {
        UserList shared = listOf("ann", "bob").sharedWith(listOf("ann", "cat"));

        for (UserList list : List.of(shared, listOf("ann", "bob").sharedWith(shared))) {
            assertEquals(
                    List.of("ann"),
                    NAMES.stream().filter(name -> list.find(name) != null).toList());
            assertEquals(
                    List.of("bob", "cat"),
                    NAMES.stream().filter(list::isInDoubt).toList());
        }
        assertNotEquals(listOf("ann").digest(), shared.digest(), "or no depot would end the doubt");
    }

    private static UserList listOf(String... names) {
        var users = new TreeMap<String, RecordState>();
        for (String name : names) {
            var key = new Key(Key.USERS, name);
            users.put(
                    name,
                    RecordState.of(new Write(
                            new Tag(1, 1), 1, Op.PUT, Merge.KEEP, key, List.of(Field.of("a", "1")), List.of())));
        }
        return new UserList(users, ClockMap.EMPTY);
    }
}
