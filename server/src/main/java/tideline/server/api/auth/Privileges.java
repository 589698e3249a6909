package tideline.server.api.auth;

import com.fasterxml.jackson.core.JsonToken;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tideline.base.budget.Limit;
import tideline.query.InputNode;
import tideline.record.UserName;
import tideline.server.api.json.InputChecks;

/** What an admin has given one user or role, as they wrote it. A role has only ranges. */
public record Privileges(
        List<String> read, List<String> write, List<String> roles, boolean isAdmin, long expiresAtMillis) {
    public static final String EXPIRY = "expires_at_millis";

    /** @throws BadQueryException if any part is not understood */
    public static Privileges parse(Principal.Kind kind, byte[] json) {
        Map<String, InputNode> given = InputNode.parse(json, "the " + kind)
                .givenMembers(
                        switch (kind) {
                            case USER -> List.of("read", "write", "roles", "admin", EXPIRY);
                            case ROLE -> List.of("read", "write");
                        });
        return new Privileges(
                InputChecks.ranges(given.get("read"), Limit.USER_RANGES),
                InputChecks.ranges(given.get("write"), Limit.USER_RANGES),
                rolesIn(given.get("roles")),
                given.get("admin") instanceof InputNode admin && admin.truth(),
                expiryIn(given.get(EXPIRY)));
    }

    /** @param time null for never */
    public static long expiryIn(@Nullable InputNode time) {
        if (time == null) {
            return Rights.NEVER;
        }
        time.require(
                time.token() == JsonToken.VALUE_NUMBER_INT && time.text().matches("[0-9]{1,18}"),
                "give a whole number of milliseconds since 1970.");
        time.require(time.text().length() != 10, "this looks like seconds since 1970. Give milliseconds.");
        return Long.parseLong(time.text());
    }

    private static List<String> rolesIn(@Nullable InputNode list) {
        if (list == null) {
            return List.of();
        }
        list.requireWithin(Limit.USER_ROLES, list.elements().size());
        list.elements()
                .forEach(role -> role.require(
                        UserName.isLegal(role.string()), "a role's name must match " + UserName.FORM + "."));
        return list.elements().stream().map(InputNode::string).toList();
    }
}
