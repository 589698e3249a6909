package tideline.server.api.call;

import static tideline.server.http.Problem.badRequest;
import static tideline.server.http.Problem.quote;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tideline.clock.Tag;
import tideline.record.Key;
import tideline.record.Precondition;
import tideline.record.range.RangeSet;
import tideline.record.range.RecordRange;
import tideline.record.range.Scope;
import tideline.server.api.auth.Authorisation;
import tideline.server.api.json.InputChecks;
import tideline.server.http.Request;
import tideline.server.http.RequestTarget;
import tideline.server.text.Units;

/** A request that has found its route, with its parameters. One that is given empty counts as left out. */
public record Call(Request request, RequestTarget target, Authorisation authorisation, ScopeCheck scope) {
    private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration MAX_TIMEOUT = Duration.ofDays(1);
    private static final int DEFAULT_LIMIT = 100;
    private static final int MAX_LIMIT = 10_000;

    public @Nullable String parameter(String name) {
        return target.parameter(name);
    }

    public String text(String name) {
        return Objects.requireNonNullElse(parameter(name), "");
    }

    /** For routes under /v1/records. */
    public String collectionInPath() {
        return InputChecks.collection(target.path().get(2));
    }

    /** For routes under /v1/records/{collection}. It is refused unless the caller may read that record, and the replica holds it. */
    public Key readableKey() {
        Key key = InputChecks.key(target.path().get(2), target.path().get(3));
        authorisation.requireReadable(key);
        scope.require(key);
        return key;
    }

    /** For routes under /v1/records/{collection}/{id}/files. */
    public String fieldInPath() {
        String field = target.path().get(5);
        if (field.isEmpty()) {
            throw badRequest("The path must end with the name of a field.");
        }
        return field;
    }

    /** As {@link #readableKey}, for a write, so that it is refused before its body is read. */
    public Key writableKey() {
        Key key = InputChecks.writable(
                InputChecks.key(target.path().get(2), target.path().get(3)));
        authorisation.requireWritable(key);
        return key;
    }

    /**
     * The ranges to which a read of many records must be held. It is refused if it wants any that the caller may not read,
     * or that the replica does not hold, unless it says {@code within=scope}.
     */
    public RangeSet readable(RangeSet wanted) {
        return readable(wanted, _ -> false);
    }

    /** @param staysWithin whether the read would by itself find nothing outside some ranges */
    public RangeSet readable(RangeSet wanted, Predicate<RangeSet> staysWithin) {
        // A replica is current only once it holds its whole scope.
        boolean takesWhatIsHeld = isWithinScope() && !"current".equals(parameter("wait_for"));
        RangeSet covered = scope.narrow(
                allowedPart(wanted, staysWithin),
                part -> isWithinScope() || staysWithin.test(part),
                kept -> takesWhatIsHeld || staysWithin.test(kept));
        authorisation.requireReadable(covered);
        return covered;
    }

    /** As {@link #readable}, but by the caller's rights alone. */
    public RangeSet permitted(RangeSet wanted) {
        RangeSet allowed = allowedPart(wanted, _ -> false);
        authorisation.requireReadable(allowed);
        return allowed;
    }

    private RangeSet allowedPart(RangeSet wanted, Predicate<RangeSet> staysWithin) {
        RangeSet allowed = authorisation.caller().rights().readable().intersect(wanted);
        boolean isNarrowed =
                isWithinScope() || (!allowed.isEmpty() && !allowed.equals(wanted) && staysWithin.test(allowed));
        if (!isNarrowed && !allowed.equals(wanted)) {
            authorisation.requireReadable(wanted);
        }
        return allowed;
    }

    /** Those that the parameter {@code scope} gives, or else all. */
    public RangeSet askedRanges() {
        try {
            return Scope.parse(target.query().getOrDefault("scope", List.of())).chosen();
        } catch (IllegalArgumentException e) {
            throw badRequest("The parameter 'scope' is wrong. " + e.getMessage());
        }
    }

    /** Whether its answer may cover fewer ranges than its path names. */
    public boolean choosesRanges() {
        return isWithinScope() || target.query().containsKey("scope");
    }

    /** @param collection null for all */
    public RangeSet readableIn(@Nullable String collection) {
        return readable(collection == null ? RangeSet.ALL : RangeSet.of(RecordRange.ofCollection(collection)));
    }

    public boolean isWithinScope() {
        return switch (text("within")) {
            case "scope" -> true;
            case "" -> false;
            case String other ->
                throw badRequest("The parameter 'within' can only be scope, not " + quote(other) + ".");
        };
    }

    public @Nullable String collectionFilter() {
        String name = parameter("collection");
        return name == null ? null : InputChecks.collection(name);
    }

    public List<Tag> resolves() {
        return tags("resolves");
    }

    /** Null if it is left out. An empty one names no write. */
    public @Nullable List<Tag> replaces() {
        return target.query().containsKey("replaces") ? tags("replaces") : null;
    }

    /** With commas between the tags, or with the parameter repeated, as generated clients send a list. */
    private List<Tag> tags(String name) {
        return target.query().getOrDefault(name, List.of()).stream()
                .filter(tags -> !tags.isEmpty())
                .flatMap(tags -> Arrays.stream(tags.split(",", -1)))
                .map(InputChecks::tag)
                .toList();
    }

    public Precondition precondition() {
        return InputChecks.precondition(request.listHeader("If-Match"), request.listHeader("If-None-Match"));
    }

    /** An empty one is not taken for none, since the answer would look just as if the wait had been kept. */
    public @Nullable String waitFor() {
        String condition = parameter("wait_for");
        if (condition == null && target.query().containsKey("wait_for")) {
            throw badRequest("The parameter 'wait_for' is empty. Say what to wait for, or leave it out.");
        }
        return condition;
    }

    public boolean allowsPartial() {
        return flag("allow_partial");
    }

    public boolean flag(String name) {
        return switch (text(name)) {
            case "true" -> true;
            case "false", "" -> false;
            case String other -> throw badRequest(name + " must be true or false, not " + quote(other) + ".");
        };
    }

    public int limit() {
        String text = parameter("limit");
        if (text == null) {
            return DEFAULT_LIMIT;
        }
        int limit = text.matches("[0-9]{1,9}") ? Integer.parseInt(text) : 0;
        if (limit < 1 || limit > MAX_LIMIT) {
            throw badRequest("The limit must be a whole number from 1 to 10000, not " + quote(text) + ".");
        }
        return limit;
    }

    public Duration timeout() {
        String text = parameter("timeout");
        try {
            Duration timeout = text == null ? DEFAULT_TIMEOUT : Units.duration(text);
            return timeout.compareTo(MAX_TIMEOUT) < 0 ? timeout : MAX_TIMEOUT;
        } catch (IllegalArgumentException e) {
            throw badRequest("The timeout is " + e.getMessage() + ".");
        }
    }
}
