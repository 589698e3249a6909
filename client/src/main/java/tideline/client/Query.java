package tideline.client;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which of a collection's records are wanted, and in what order.
 *
 * {@snippet :
 * Query.where(Map.of("line", 12, "severity", Map.of("$gte", 4))).descending("logged_at").atMost(50);
 * }
 *
 * @param fields the only parts of each body to return, or null for all
 * @param conflicts {@code "any"}, or null to select by the values that are shown
 * @param bookmark where a {@link Page} ended, or null to start at the first match
 */
public record Query(
        Json selector,
        List<Map<String, String>> sort,
        @Nullable List<String> fields,
        long limit,
        @Nullable String conflicts,
        @Nullable String bookmark) {
    public static final Query ALL = where(Map.of());

    /** @param selector a map or {@link Json}, in the form that MongoDB and CouchDB's Mango share */
    public static Query where(Object selector) {
        return new Query(Json.ofSelector(selector), List.of(), null, Long.MAX_VALUE, null, null);
    }

    /** Each further field breaks the ties of those before, and the id breaks the rest. */
    public Query ascending(String field) {
        return thenBy(Map.of(field, "asc"));
    }

    public Query descending(String field) {
        return thenBy(Map.of(field, "desc"));
    }

    public Query only(List<String> fields) {
        return new Query(selector, sort, List.copyOf(fields), limit, conflicts, bookmark);
    }

    public Query atMost(long limit) {
        return new Query(selector, sort, fields, limit, conflicts, bookmark);
    }

    /** Lets each field's conditions be met by the value that is shown, or by any one that conflicts with it. */
    public Query orAnyConflict() {
        return new Query(selector, sort, fields, limit, "any", bookmark);
    }

    /** Goes on after the page that had this bookmark, at any replica. */
    public Query following(@Nullable String bookmark) {
        return new Query(selector, sort, fields, limit, conflicts, bookmark);
    }

    private Query thenBy(Map<String, String> field) {
        return new Query(
                selector, Stream.concat(sort.stream(), Stream.of(field)).toList(), fields, limit, conflicts, bookmark);
    }
}
