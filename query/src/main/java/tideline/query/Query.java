package tideline.query;

import static java.util.stream.Collectors.toSet;

import com.fasterxml.jackson.core.JsonToken;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.base.budget.Limit;
import tideline.query.SelectorParser.Scope;
import tideline.record.Key;

/**
 * What a client asks of one collection.
 *
 * @param projection null for whole records
 * @param after where the page before ended
 * @param count whether only the number of matches is wanted
 * @param anyConflict whether the selector looks at conflicting values too
 * @param regexSize of all the selector's patterns
 */
public record Query(
        String collection,
        Selector selector,
        Sort sort,
        @Nullable Projection projection,
        int limit,
        @Nullable Bookmark after,
        boolean count,
        boolean anyConflict,
        int regexSize) {

    private static final List<String> MEMBERS =
            List.of("collection", "selector", "sort", "fields", "limit", "bookmark", "count", "conflicts");
    private static final int DEFAULT_LIMIT = 100;
    private static final int MAX_LIMIT = 10_000;

    /** At worst this takes about a second for a megabyte. */
    private static final int QUICK_REGEX_SIZE = 64;

    /** The most that a sort value can be. */
    private static final int MAX_FIELD_BYTES = 1 << 20;

    /** Three characters can name a Unicode class, which compiles to a table of several kilobytes. */
    private static final int BYTES_PER_REGEX_CHAR = 2 << 10;

    /**
     * A member that is null counts as left out.
     *
     * @throws BadQueryException if this is not a query
     */
    public static Query parse(byte[] json) {
        InputNode whole = InputNode.parse(json, "the query");
        Map<String, InputNode> given = new HashMap<>();
        for (InputNode member : whole.members()) {
            member.require(MEMBERS.contains(member.name()), "leave this out. A query has " + MEMBERS + ".");
            if (member.token() != JsonToken.VALUE_NULL) {
                given.put(member.name(), member);
            }
        }
        if (!(given.get("collection") instanceof InputNode collection)) {
            throw whole.wrong("name a 'collection'.");
        }
        collection.require(Key.isCollection(collection.string()), "give a name that matches [a-z][a-z0-9_-]{0,63}.");
        Sort sort = new Sort(given.get("sort") instanceof InputNode node ? sortFields(node) : List.of());
        boolean anyConflict = given.get("conflicts") instanceof InputNode node && isAny(node);
        var selectors = new SelectorParser();
        return new Query(
                collection.string(),
                given.get("selector") instanceof InputNode node
                        ? selectors.parse(node, anyConflict ? Scope.ANY_CONFLICT : Scope.SHOWN_VALUES)
                        : new Selector.And(List.of()),
                sort,
                given.get("fields") instanceof InputNode node ? Projection.of(paths(node)) : null,
                given.get("limit") instanceof InputNode node ? limit(node) : DEFAULT_LIMIT,
                given.get("bookmark") instanceof InputNode node ? bookmark(node, sort) : null,
                given.get("count") instanceof InputNode node && node.truth(),
                anyConflict,
                selectors.regexSize());
    }

    /** Whether its patterns could take seconds over one long string. */
    public boolean mayBeSlow() {
        return regexSize > QUICK_REGEX_SIZE;
    }

    /** The most that its search keeps on the heap between one record and the next. */
    public long searchBytes() {
        long afterBytes =
                after != null && after.isHashed() ? (long) sort.fields().size() * MAX_FIELD_BYTES : 0;
        return (long) regexSize * BYTES_PER_REGEX_CHAR + (count ? 0 : afterBytes + TopKeys.mostBytes(sort, limit));
    }

    /** The top-level fields that the selector and the sort look at. */
    Set<String> fieldsRead() {
        return Stream.concat(selector.paths(), sort.fields().stream().map(Sort.By::path))
                .filter(path -> !path.isId())
                .map(FieldPath::field)
                .collect(toSet());
    }

    public static List<FieldPath> paths(InputNode list) {
        return list.elements().stream()
                .map(path -> FieldPath.parse(path.string(), path))
                .toList();
    }

    private static List<Sort.By> sortFields(InputNode list) {
        list.requireWithin(Limit.SORT_FIELDS, list.elements().size());
        // Ties are in order of id anyway, and nothing after the id can matter.
        return list.elements().stream().map(Query::sortField).toList().stream()
                .takeWhile(by -> !by.path().isId() || by.descending())
                .toList();
    }

    private static boolean isAny(InputNode conflicts) {
        conflicts.require(conflicts.string().equals("any"), "give \"any\", or leave this out.");
        return true;
    }

    private static Sort.By sortField(InputNode field) {
        if (field.token() == JsonToken.VALUE_STRING) {
            return new Sort.By(FieldPath.parse(field.string(), field), false);
        }
        field.require(field.isObject() && field.members().size() == 1, "give one field, as {\"severity\":\"desc\"}.");
        InputNode direction = field.members().getFirst();
        direction.require(List.of("asc", "desc").contains(direction.text()), "give \"asc\" or \"desc\".");
        return new Sort.By(
                FieldPath.parse(direction.name(), direction), direction.text().equals("desc"));
    }

    private static int limit(InputNode node) {
        boolean isWhole =
                node.token() == JsonToken.VALUE_NUMBER_INT && node.text().length() < 9;
        int limit = isWhole ? Integer.parseInt(node.text()) : 0;
        node.require(limit >= 1 && limit <= MAX_LIMIT, "give a whole number from 1 to 10000.");
        return limit;
    }

    private static Bookmark bookmark(InputNode node, Sort sort) {
        if (Bookmark.parse(node.string(), sort.fields().size()) instanceof Bookmark bookmark) {
            return bookmark;
        }
        throw node.wrong("give the bookmark of the page before, with the same sort.");
    }
}
