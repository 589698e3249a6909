package tideline.server.api.call;

import static java.util.stream.Collectors.joining;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tideline.record.Edit;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Precondition;
import tideline.record.range.RangeSet;
import tideline.record.range.Scope;
import tideline.server.api.auth.Authorisation;
import tideline.server.api.json.ScopeHeader;
import tideline.server.http.Problem;
import tideline.store.api.Store;

/**
 * Holds one request against the replica's scope, once its {@link Authorisation} has passed it. A record outside the scope
 * is not in the store, so a read that went on would say that it does not exist.
 */
public final class ScopeCheck {
    private static final int MOST_RANGES_IN_A_DETAIL = 8;
    private static final String ASK_A_DEPOT = "Ask a depot.";

    private final Scope scope;
    private final Authorisation authorisation;
    private final Set<Key> updated = new HashSet<>();
    private boolean hasWrittenOutside;

    public ScopeCheck(Store store, Authorisation authorisation) {
        this.scope = store.scope();
        this.authorisation = authorisation;
    }

    public void require(Key key) {
        require(key, ASK_A_DEPOT);
    }

    /** @param advice what the client can do instead, as whole sentences */
    public void require(Key key, String advice) {
        if (!scope.contains(key)) {
            throw refusal(Problem.quote(key.collection() + "/" + key.id()), advice);
        }
    }

    public RangeSet heldPartOf(RangeSet ranges) {
        return ranges.intersect(scope.stored());
    }

    public void require(RangeSet ranges) {
        if (!scope.stored().contains(ranges)) {
            throw refusal("all of those records", ASK_A_DEPOT);
        }
    }

    /**
     * Returns the ranges if the scope has them, and otherwise the part that it has. That is never empty, since an empty page
     * would say that no such record exists.
     *
     * @param takesPart whether the request will take an answer for only that part
     */
    RangeSet narrow(RangeSet ranges, Predicate<RangeSet> takesPart) {
        if (scope.stored().contains(ranges)) {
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
        return part;
    }

    /** For a record to which the request sends update operators. Its edit alone would not tell {@code $set} from a patch. */
    public void noteUpdate(Key key) {
        updated.add(key);
    }

    /** Refuses them all if one is outside the scope and would not do what it says without its record. */
    public void requireWritable(List<Edit> edits) {
        if (!scope.isAll()) {
            for (Edit edit : edits) {
                if (needOf(edit) instanceof String advice) {
                    require(edit.key(), advice);
                }
            }
        }
    }

    public void noteSaved(List<Edit> edits) {
        hasWrittenOutside |= edits.stream().anyMatch(edit -> !scope.contains(edit.key()));
    }

    public boolean hasWrittenOutside() {
        return hasWrittenOutside;
    }

    /** Why an edit needs its record, and the way out. Null if it does not. */
    private @Nullable String needOf(Edit edit) {
        if (!(edit.precondition() instanceof Precondition.None)) {
            return "It cannot check a condition on that record. Send this to a depot.";
        }
        if (!edit.resolves().isEmpty()) {
            return "It cannot resolve that record's conflicts. Send this to a depot.";
        }
        if (updated.contains(edit.key())) {
            return "It cannot update that record, whose counters and sets it has not seen. Send this to a depot.";
        }
        boolean removes = edit.op() == Op.DELETE || edit.fields().stream().anyMatch(field -> field.json() == null);
        // A salvaged line lists what it removes.
        if (removes && edit.merge() == Merge.KEEP && edit.salvaged() == null) {
            return "With merge=keep it can remove only values that it has seen. Use merge=latest, or send this to a depot.";
        }
        return null;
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
