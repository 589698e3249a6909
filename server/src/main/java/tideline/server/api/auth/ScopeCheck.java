package tideline.server.api.auth;

import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.query.index.IndexDefinition;
import tideline.record.Key;
import tideline.record.range.RangeSet;
import tideline.record.range.RecordRange;
import tideline.server.api.json.ScopeHeader;
import tideline.server.http.Problem;
import tideline.sync.model.ScopeState;

/**
 * Holds one request against the replica's scope, as {@link Authorisation} does against the caller's rights. A scope can
 * change while a request waits or streams, so this notes what the request needs, and is asked again whenever the rights are.
 */
public final class ScopeCheck {
    /** Every replica holds all of these unless it has a grant, and clients may read them. */
    private static final RangeSet INDEXES = RangeSet.of(RecordRange.ofCollection(IndexDefinition.COLLECTION));

    private final Supplier<ScopeState> scopes;
    private final Supplier<RangeSet> readable;
    private RangeSet needed = RangeSet.NONE;
    private @Nullable Key neededKey;
    private @Nullable RangeSet narrowedTo;
    private boolean hasChosenRanges;
    private boolean couldBeNarrowed;
    private boolean isStream;
    private @Nullable String waitAhead;
    private boolean hasWrittenOutside;

    /** @param readable by the caller, who is told of no other part of the scope */
    ScopeCheck(Supplier<ScopeState> scopes, Supplier<RangeSet> readable) {
        this.scopes = scopes;
        this.readable = readable;
    }

    /** Until {@link #endWait}, a range that is being fetched is no reason to refuse the request. */
    public void expectWait(@Nullable String waitFor) {
        waitAhead = waitFor;
    }

    public void endWait() {
        waitAhead = null;
        check();
    }

    /**
     * Requires some ranges, or the part of them that the scope has, and returns what it required.
     *
     * @param mayNarrowTo whether the request will take an answer for only such a part
     */
    public RangeSet requireHeld(RangeSet wanted, Predicate<RangeSet> mayNarrowTo) {
        ScopeState scope = scopes.get();
        RangeSet held = "current".equals(waitAhead) ? scope.held().union(scope.target()) : scope.held();
        narrowedTo = held;
        couldBeNarrowed = !wanted.intersect(scope.target()).isEmpty();
        RangeSet covered = held.union(indexes()).contains(wanted)
                ? wanted
                : Stream.of(held, scope.target())
                        .map(wanted::intersect)
                        .filter(part -> !part.isEmpty() && mayNarrowTo.test(part))
                        .findFirst()
                        .orElse(wanted);
        requireHeld(covered);
        hasChosenRanges = true;
        return covered;
    }

    public void requireHeld(Key key) {
        neededKey = key;
        check();
    }

    public void requireHeld(RangeSet ranges) {
        needed = needed.isEmpty() ? ranges : needed.union(ranges);
        check();
    }

    /** The ranges that the request reads, or none. */
    RangeSet needed() {
        return needed;
    }

    public RangeSet granted() {
        return scopes.get().granted();
    }

    public void requireGranted(Key key) {
        if (!scopes.get().granted().contains(key)) {
            throw new Problem(
                    403,
                    "Nothing was saved, because " + Authorisation.quote(key)
                            + " is outside the grant in this replica's certificate.");
        }
    }

    public void noteWritten(Key key) {
        hasWrittenOutside |= !holds(scopes.get().held(), key);
    }

    public boolean hasWrittenOutside() {
        return hasWrittenOutside;
    }

    /** The scope by which the request's ranges were chosen. */
    public RangeSet held() {
        return narrowedTo == null ? scopes.get().held() : narrowedTo;
    }

    /** What the replica holds of the caller's ranges. */
    public RangeSet heldAndReadable() {
        return scopes.get().held().intersect(readable.get());
    }

    /** A stream that was narrowed would go on leaving out the ranges that the replica has gained. */
    void endWhenChanged() {
        isStream = true;
    }

    void check() {
        ScopeState scope = scopes.get();
        RangeSet held = scope.held();
        if (isStream && narrowedTo != null && !narrowedTo.equals(held)) {
            throw changed();
        }
        if (neededKey != null && !holds(held, neededKey)) {
            if (!scope.target().contains(neededKey)) {
                throw outOfScope(scope, Authorisation.quote(neededKey), "Ask a depot.");
            }
            refuseUnlessWaiting();
        }
        if (!held.contains(needed) && !held.union(indexes()).contains(needed)) {
            if (!scope.target().union(indexes()).contains(needed)) {
                // Asking again may narrow the request to the new scope.
                throw hasChosenRanges
                        ? changed()
                        : outOfScope(
                                scope,
                                "all of those records",
                                couldBeNarrowed
                                        ? "Ask a depot, or narrow the read with within=scope (--within-scope)."
                                        : "Ask a depot.");
            }
            refuseUnlessWaiting();
        }
    }

    /** For a read whose view turned out to lack what was held when the request was checked. */
    public static Problem changed() {
        return Problem.unavailable("This replica's scope has just changed, and nothing was saved. Ask again.");
    }

    /** The holder of a grant knows only some users, and so cannot list them. */
    public Problem lacksUsers() {
        return outOfScope(scopes.get(), "all of the users", "Ask a depot.");
    }

    private RangeSet indexes() {
        return scopes.get().granted().isAll() ? INDEXES : RangeSet.NONE;
    }

    private boolean holds(RangeSet held, Key key) {
        return held.contains(key) || indexes().contains(key);
    }

    private void refuseUnlessWaiting() {
        if (waitAhead == null) {
            throw Problem.unavailable("This replica is still fetching that part of its scope, and nothing was changed."
                    + " Wait until it is current, or ask a depot.");
        }
    }

    private Problem outOfScope(ScopeState scope, String lacking, String advice) {
        RangeSet named = scope.held().intersect(readable.get());
        return new Problem(
                Problem.OUT_OF_SCOPE,
                "This replica does not hold %s, and nothing was changed. Its scope is [%s]. %s"
                        .formatted(lacking, named, advice),
                Map.of(ScopeHeader.NAME, ScopeHeader.valueOf(named)));
    }
}
