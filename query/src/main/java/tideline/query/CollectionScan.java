package tideline.query;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.query.scan.ParallelScan;
import tideline.query.scan.ScanHelpers;
import tideline.record.Key;
import tideline.record.range.RangeSet;
import tideline.store.api.View;
import tideline.store.row.RowKeys;

/** Finds a query's matches by reading its collection in order of id, or as much of it as conditions on the id leave. */
public record CollectionScan(Query query, View view, ViewSource views) implements CandidateSource {
    /** A backward scan reads ever longer stretches from the end, each forwards. Beyond this many records it reads all the rest. */
    private static final int LONGEST_STRETCH = 50_000;

    private static final int STRETCH_GROWTH = 4;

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
        visit(new MatchSink(visitor, null), null);
    }

    @Override
    public void visitBest(TopKeys top, Visitor visitor) {
        String afterId = top.after() instanceof SortKey after ? after.idText() : null;
        if (query.sort().fields().isEmpty()) {
            visit(new MatchSink(visitor, top), afterId);
        } else if (query.sort().fields().getFirst().path().isId() && !isListOfIds(query)) {
            visitBackwards(top, visitor, afterId);
        } else {
            visitAll(visitor);
        }
    }

    private void visit(MatchSink sink, @Nullable String afterId) {
        Optional<List<String>> listed = listedIds(query);
        if (listed.isPresent()) {
            listed.get().stream().takeWhile(_ -> sink.wantsMore()).forEach(id -> read(id, sink));
        } else if (lastId(null) instanceof String last) {
            String first = firstId(afterId);
            read(first, sink);
            scan(first, last, sink);
        }
    }

    private void visitBackwards(TopKeys top, Visitor visitor, @Nullable String beforeId) {
        var sink = new MatchSink(visitor, null);
        Key first = keyOf(firstId(null));
        String last = lastId(beforeId);
        for (int records = query.limit() + 2; last != null && top.cutoff() == null; records *= STRETCH_GROWTH) {
            String start = records > LONGEST_STRETCH ? "" : view.layout().idBefore(keyOf(last), records);
            if (Key.ORDER.compare(keyOf(start), first) <= 0) {
                read(first.id(), sink);
                scan(first.id(), last, sink);
                return;
            }
            scan(start, last, sink);
            last = start;
        }
    }

    private void scan(String afterId, String lastId, MatchSink sink) {
        // A helper cannot give up within a record.
        ScanHelpers helpers = query.mayBeSlow() ? null : views.helpers();
        new ParallelScan(view, helpers, query.collection(), keyOf(afterId), keyOf(lastId), sink).run();
    }

    private void read(String id, MatchSink sink) {
        if (!id.isEmpty()) {
            sink.accept(keyOf(id), view.find(keyOf(id)));
        }
    }

    private Key keyOf(String id) {
        return new Key(query.collection(), id);
    }

    /** No match comes before this id. */
    private String firstId(@Nullable String notBefore) {
        return bounds(true, notBefore)
                .max(Collation::compare)
                .map(Collation::textOf)
                .orElse("");
    }

    /** No match comes after this id. Null if a bound is no string, and so matches no id. */
    private @Nullable String lastId(@Nullable String notAfter) {
        byte[] bound = bounds(false, notAfter)
                .min(Collation::compare)
                .orElseGet(() -> JsonValue.of(Key.LAST_ID).key());
        return bound[0] == Collation.STRING ? Objects.requireNonNullElse(Collation.textOf(bound), Key.LAST_ID) : null;
    }

    private Stream<byte[]> bounds(boolean areLower, @Nullable String id) {
        return Stream.concat(
                bounds(query, areLower),
                Stream.ofNullable(id).map(text -> JsonValue.of(text).key()));
    }

    /** They may let in more than the conditions do, which are checked anyway. */
    private static Stream<byte[]> bounds(Query query, boolean areLower) {
        return idBounds(query, areLower).map(Selector.Beyond::bound);
    }

    private static int compare(Query query, Selector.Beyond onId, byte[] key) {
        // A string that no id can equal, such as one with half a surrogate pair, still has ids on both sides of it.
        boolean mayBeAnywhere = !onId.above() && onId.bound()[0] == Collation.STRING;
        String id = Objects.requireNonNullElse(Collation.textOf(onId.bound()), mayBeAnywhere ? Key.LAST_ID : "");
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
