package tideline.server.api.call;

import static java.util.stream.Collectors.joining;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import tideline.record.Edit;
import tideline.record.Key;
import tideline.record.range.RangeSet;
import tideline.record.range.Scope;
import tideline.server.api.auth.Authorisation;
import tideline.server.api.json.ScopeHeader;
import tideline.server.http.Problem;

/**
 * Holds one request against the replica's scope, once its {@link Authorisation} has passed it. A record outside the scope
 * is not in the store, so a read that went on would say that it does not exist.
 */
public final class ScopeCheck {
    private static final int MOST_RANGES_IN_A_DETAIL = 8;
    private static final String ASK_A_DEPOT = "Ask a depot.";

    private final Supplier<Holdings> status;
    private final Scope scope;
    private final Authorisation authorisation;
    private final Set<Key> updated = new HashSet<>();
    private Predicate<Scope> isEnough = _ -> true;
    private boolean isWaitAhead;
    private boolean hasWrittenOutside;

    public ScopeCheck(Supplier<Holdings> status, Authorisation authorisation) {
        this.status = status;
        this.scope = status.get().wanted();
        this.authorisation = authorisation;
    }

    /** Until {@link #endWait}, a range that has yet to be fetched is no reason to refuse the request. */
    public void expectWait() {
        isWaitAhead = true;
    }

    public boolean isChanging() {
        return status.get().isChanging();
    }

    public void endWait() {
        isWaitAhead = false;
        requireFetched(isEnough);
    }

    public void require(Key key) {
        require(key, ASK_A_DEPOT);
    }

    /** @param advice what the client can do instead, as whole sentences */
    public void require(Key key, String advice) {
        if (!scope.contains(key)) {
            throw refusalOf(key, advice);
        }
        requireFetched(held -> held.contains(key));
    }

    public RangeSet heldPartOf(RangeSet ranges) {
        return ranges.intersect(scope.stored());
    }

    public void require(RangeSet ranges) {
        if (!scope.stored().contains(ranges)) {
            throw refusal("all of those records", ASK_A_DEPOT);
        }
        requireFetched(held -> held.stored().contains(ranges));
    }

    /**
     * Returns the ranges if the scope has them, and otherwise the part that it has. That is never empty, since an empty page
     * would say that no such record exists.
     *
     * @param takesPart whether the request will take an answer for only that part
     * @param takesKeptPart the same, for the part that is held while the scope is being widened
     */
    RangeSet narrow(RangeSet ranges, Predicate<RangeSet> takesPart, Predicate<RangeSet> takesKeptPart) {
        Holdings now = status.get();
        Scope held = now.held();
        // Only while it takes a restart for more to be held. That ends every stream, whose ranges are fixed as it
        // opens.
        if (now.isChanging() && held.equals(now.filling()) && !held.stored().contains(ranges)) {
            RangeSet kept = ranges.intersect(held.chosen());
            if (!kept.isEmpty() && takesKeptPart.test(kept)) {
                return kept;
            }
        }
        if (scope.stored().contains(ranges)) {
            require(ranges);
            return ranges;
        }
        RangeSet part = ranges.intersect(scope.chosen());
        if (part.isEmpty()) {
            throw refusal("any of those records", ASK_A_DEPOT);
        }
        if (!takesPart.test(part)) {
            throw refusal(
                    "all of those records", "Ask a depot, or narrow the read with within=scope (--within-scope).");
        }
        require(part);
        return part;
    }

    /** For a record to which the request sends update operators. Its edit alone would not tell {@code $set} from a patch. */
    public void noteUpdate(Key key) {
        updated.add(key);
    }

    public boolean isUpdated(Key key) {
        return updated.contains(key);
    }

    public Holdings holdings() {
        return status.get();
    }

    /** For a record that is not held, and that the request needs. */
    public Problem refusalOf(Key key, String advice) {
        return scope.contains(key) ? notFetched() : refusal(Problem.quote(key.collection() + "/" + key.id()), advice);
    }

    public void noteSaved(List<Edit> edits) {
        Scope held = status.get().held();
        hasWrittenOutside |= edits.stream().anyMatch(edit -> !held.contains(edit.key()));
    }

    public boolean hasWrittenOutside() {
        return hasWrittenOutside;
    }

    /** What is held only grows while a replica runs, so a request that has passed this need not ask again. */
    private void requireFetched(Predicate<Scope> test) {
        if (isWaitAhead) {
            isEnough = isEnough.and(test);
        } else if (!test.test(status.get().held())) {
            throw notFetched();
        }
    }

    public static Problem notFetched() {
        return Problem.unavailable("This replica has yet to fetch that part of its new scope, and nothing was changed."
                + " Wait until it is current, or ask a depot.");
    }

    /** It names only the part of the scope that the caller may read. */
    private Problem refusal(String lacking, String advice) {
        RangeSet named =
                scope.chosen().intersect(authorisation.caller().rights().readable());
        List<String> texts = named.texts();
        String listed = texts.stream().limit(MOST_RANGES_IN_A_DETAIL).collect(joining(", "))
                + (texts.size() > MOST_RANGES_IN_A_DETAIL ? ", ..." : "");
        return new Problem(
                Problem.OUT_OF_SCOPE,
                "This replica does not hold %s, and nothing was changed. Its scope is [%s]. %s"
                        .formatted(lacking, listed, advice),
                Map.of(ScopeHeader.NAME, ScopeHeader.valueOf(named)));
    }
}
