package tideline.query;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.record.Key;
import tideline.record.Merged;
import tideline.record.range.RangeSet;
import tideline.store.api.RecordCursor;
import tideline.store.api.View;
import tideline.store.row.RowKeys;

/** Finds a query's matches by reading its collection in order of id, or as much of it as conditions on the id leave. */
public record CollectionScan(Query query, View view) implements CandidateSource {
    /** Whether the selector names its records one by one, which no index can beat. */
    public static boolean isListOfIds(Query query) {
        return listedIds(query).isPresent();
    }

    public static boolean isBoundedById(Query query) {
        return isListOfIds(query)
                || bounds(query, true).findAny().isPresent()
                || bounds(query, false).findAny().isPresent();
    }

    /** Whether the conditions on the id keep every match within some ranges. */
    public static boolean staysWithin(Query query, RangeSet ranges) {
        Optional<List<String>> listed = listedIds(query);
        if (listed.isPresent()) {
            return listed.get().stream().allMatch(id -> ranges.contains(new Key(query.collection(), id)));
        }
        return ranges.isAll()
                || ranges.ranges().stream()
                        .anyMatch(range ->
                                idBounds(query, true).anyMatch(lower -> compare(query, lower, range.fromKey()) >= 0)
                                        && idBounds(query, false)
                                                .anyMatch(upper -> compare(query, upper, range.untilKey())
                                                        < (upper.inclusive() ? 0 : 1)));
    }

    @Override
    public void visitAll(Visitor visitor) {
        visit(null, () -> true, visitor);
    }

    @Override
    public void visitBest(TopKeys top, Visitor visitor) {
        if (query.sort().fields().isEmpty()) {
            visit(top.after() instanceof SortKey after ? after.idText() : null, () -> top.cutoff() == null, visitor);
        } else {
            visitAll(visitor);
        }
    }

    private void visit(@Nullable String afterId, BooleanSupplier wantsMore, Visitor visitor) {
        Optional<List<String>> listed = listedIds(query);
        if (listed.isPresent()) {
            listed.get().stream().takeWhile(_ -> wantsMore.getAsBoolean()).forEach(id -> read(id, visitor));
            return;
        }
        byte[] last = bounds(query, false).min(Collation::compare).orElse(null);
        String first = Stream.concat(
                        bounds(query, true),
                        Stream.ofNullable(afterId).map(id -> JsonValue.of(id).key()))
                .max(Collation::compare)
                .map(Collation::textOf)
                .orElse("");
        if (!first.isEmpty()) {
            read(first, visitor);
        }
        try (RecordCursor records = view.scan(query.collection(), "", first)) {
            while (wantsMore.getAsBoolean()
                    && records.next()
                    && (last == null
                            || Collation.compare(
                                            JsonValue.of(records.key().id()).key(), last)
                                    <= 0)) {
                if (records.record() instanceof Merged record) {
                    visitor.check(record);
                }
            }
        }
    }

    private void read(String id, Visitor visitor) {
        if (view.get(new Key(query.collection(), id)) instanceof Merged record) {
            visitor.check(record);
        }
    }

    /** They may let in more than the conditions do, which are checked anyway. */
    private static Stream<byte[]> bounds(Query query, boolean areLower) {
        return idBounds(query, areLower).map(Selector.Beyond::bound);
    }

    private static int compare(Query query, Selector.Beyond onId, byte[] key) {
        String id = Objects.requireNonNullElse(Collation.textOf(onId.bound()), "");
        return Arrays.compareUnsigned(RowKeys.of(query.collection(), id), key);
    }

    private static Stream<Selector.Beyond> idBounds(Query query, boolean areLower) {
        return query.selector()
                .conjuncts()
                .flatMap(condition -> condition instanceof Selector.Beyond beyond
                                && beyond.path().isId()
                                && beyond.above() == areLower
                        ? Stream.of(beyond)
                        : Stream.empty());
    }

    /** In order. */
    private static Optional<List<String>> listedIds(Query query) {
        return query.selector()
                .conjuncts()
                .flatMap(condition -> condition instanceof Selector.OneOf(var path, var keys) && path.isId()
                        ? Stream.of(keys)
                        : Stream.empty())
                .findFirst()
                .map(keys -> keys.stream()
                        .map(Collation::textOf)
                        .filter(Objects::nonNull)
                        .toList());
    }
}
