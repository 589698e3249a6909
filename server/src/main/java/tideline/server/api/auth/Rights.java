package tideline.server.api.auth;

import com.fasterxml.jackson.core.JsonToken;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tideline.base.budget.Limit;
import tideline.query.InputNode;
import tideline.record.range.RangeSet;
import tideline.server.api.auth.Tokens.Access;

/**
 * What a token allows.
 *
 * @param readable includes all that is writable
 * @param expiresAtMillis by the replica's wall clock, exclusive
 */
public record Rights(Access access, RangeSet readable, RangeSet writable, long expiresAtMillis) {
    public static final long NEVER = Long.MAX_VALUE;

    private static final List<String> MEMBERS = List.of("read", "write", "admin", "expires_at_millis");

    /** Those of an anonymous token, which has no ranges and does not expire. */
    static Rights of(Access access) {
        return new Rights(
                access,
                access.includes(Access.READ) ? RangeSet.ALL : RangeSet.NONE,
                access.includes(Access.WRITE) ? RangeSet.ALL : RangeSet.NONE,
                NEVER);
    }

    /**
     * Reads a user's rights. A member that is null counts as left out.
     *
     * @throws BadQueryException if any part is not understood
     */
    public static Rights parse(byte[] json) {
        Map<String, InputNode> given = new HashMap<>();
        for (InputNode member : InputNode.parse(json, "the user").members()) {
            member.require(MEMBERS.contains(member.name()), "leave this out. A user has " + MEMBERS + ".");
            if (member.token() != JsonToken.VALUE_NULL) {
                given.put(member.name(), member);
            }
        }
        RangeSet writable = rangesIn(given.get("write"), Limit.USER_RANGES);
        RangeSet readable = rangesIn(given.get("read"), Limit.USER_RANGES).union(writable);
        long expiry = given.get("expires_at_millis") instanceof InputNode node ? millisIn(node) : NEVER;
        if (given.get("admin") instanceof InputNode admin && admin.truth()) {
            return new Rights(Access.ADMIN, RangeSet.ALL, RangeSet.ALL, expiry);
        }
        return new Rights(writable.isEmpty() ? Access.READ : Access.WRITE, readable, writable, expiry);
    }

    boolean hasExpired() {
        return expiresAtMillis != NEVER && System.currentTimeMillis() >= expiresAtMillis;
    }

    boolean include(Rights other) {
        return access.includes(other.access) && readable.contains(other.readable) && writable.contains(other.writable);
    }

    /** @param list null for none */
    public static RangeSet rangesIn(@Nullable InputNode list, Limit most) {
        if (list == null) {
            return RangeSet.NONE;
        }
        list.requireWithin(most, list.elements().size());
        for (InputNode range : list.elements()) {
            String text = range.string();
            try {
                RangeSet.parse(List.of(text));
            } catch (IllegalArgumentException e) {
                throw range.wrong("this is no range. " + e.getMessage());
            }
        }
        return RangeSet.parse(list.elements().stream().map(InputNode::string).toList());
    }

    private static long millisIn(InputNode time) {
        time.require(
                time.token() == JsonToken.VALUE_NUMBER_INT && time.text().matches("[0-9]{1,18}"),
                "give a whole number of milliseconds since 1970.");
        time.require(time.text().length() != 10, "this looks like seconds since 1970. Give milliseconds.");
        return Long.parseLong(time.text());
    }
}
