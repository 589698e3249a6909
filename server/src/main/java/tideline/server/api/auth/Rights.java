package tideline.server.api.auth;

import java.util.List;
import java.util.stream.Stream;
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

    /** Those of an anonymous token, which has no ranges and does not expire. */
    static Rights of(Access access) {
        return new Rights(
                access,
                access.includes(Access.READ) ? RangeSet.ALL : RangeSet.NONE,
                access.includes(Access.WRITE) ? RangeSet.ALL : RangeSet.NONE,
                NEVER);
    }

    /** Those of a user, to which their roles add ranges. */
    static Rights of(Privileges user, List<Privileges> roles) {
        if (user.isAdmin()) {
            return of(Access.ADMIN).until(user.expiresAtMillis());
        }
        List<Privileges> all = Stream.concat(Stream.of(user), roles.stream()).toList();
        RangeSet readable = RangeSet.parse(
                all.stream().flatMap(each -> each.read().stream()).toList());
        RangeSet writable = RangeSet.parse(
                all.stream().flatMap(each -> each.write().stream()).toList());
        return new Rights(
                writable.isEmpty() ? Access.READ : Access.WRITE,
                readable.union(writable),
                writable,
                user.expiresAtMillis());
    }

    /** The same, but ending no later than this. */
    Rights until(long millis) {
        return millis < expiresAtMillis ? new Rights(access, readable, writable, millis) : this;
    }

    boolean hasExpired() {
        return expiresAtMillis != NEVER && System.currentTimeMillis() >= expiresAtMillis;
    }

    boolean include(Rights other) {
        return access.includes(other.access) && readable.contains(other.readable) && writable.contains(other.writable);
    }
}
