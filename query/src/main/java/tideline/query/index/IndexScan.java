package tideline.query.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import tideline.clock.ByteWriter;
import tideline.query.Candidates;
import tideline.query.FieldPath;
import tideline.query.Query;
import tideline.query.Selector;
import tideline.query.Sort;
import tideline.query.SortKey;
import tideline.query.TopKeys;
import tideline.query.Value;
import tideline.query.index.IndexPlan.Range;
import tideline.record.Key;
import tideline.record.Merged;
import tideline.store.View;

/** Finds a query's matches through an index that shows the same instant as the view. */
final class IndexScan implements Candidates {
    private final Query query;
    private final IndexPlan plan;
    private final IndexCursor cursor;
    private final View view;
    private final Runnable eachEntry;
    private final List<FieldPath> fields;

    /** Where in an entry each field of the sort is, or -1. */
    private final int[] sortPlaces;

    /** From this field on, the walk relies on an entry's values being its record's only ones. */
    private final int trustedFrom;

    /** The conditions that an entry can settle without its record, and whether they are all there are. */
    private final Selector onEntries;

    private final boolean settlesAll;

    /** @param eachEntry lets a long walk pause or end, though it may read no record */
    IndexScan(Query query, IndexPlan plan, IndexCursor cursor, View view, Runnable eachEntry) {
        this.query = query;
        this.plan = plan;
        this.cursor = cursor;
        this.view = view;
        this.eachEntry = eachEntry;
        fields = plan.index().definition().fields();
        sortPlaces = query.sort().fields().stream()
                .map(Sort.By::path)
                .mapToInt(fields::indexOf)
                .toArray();
        trustedFrom = Arrays.stream(sortPlaces)
                .filter(place -> place >= 0)
                .reduce(plan.equal().size(), Math::min);
        onEntries = new Selector.And(query.selector()
                .conjuncts()
                .filter(condition -> condition.paths().allMatch(fields::contains))
                .toList());
        settlesAll = query.selector().paths().allMatch(fields::contains);
    }

    @Override
    public void visitAll(Visitor visitor) {
        visitIrregular(visitor);
        walk(ranges(), entry -> {
            visit(entry, new SortKey(List.of(), entry.id()), true, visitor);
            return true;
        });
    }

    @Override
    public void visitBest(TopKeys top, Visitor visitor) {
        visitIrregular(visitor);
        walk(top.after() instanceof SortKey after ? rangesAfter(after) : ranges(), entry -> {
            SortKey known = knownKey(entry);
            boolean isWhole = known.values().size() == sortPlaces.length;
            if (top.cutoff() instanceof SortKey cutoff && isPast(known, cutoff)) {
                return false;
            }
            if (!isWhole || top.wants(known)) {
                visit(entry, known, isWhole, visitor);
            }
            return true;
        });
    }

    private void visit(IndexEntry entry, SortKey known, boolean isKeyEnough, Visitor visitor) {
        boolean isRegular = entry.regularFrom() == 0;
        if (isRegular
                && !onEntries.matches(
                        path -> List.of(new Value.Scalar(entry.values().get(fields.indexOf(path)))))) {
            return;
        }
        if (isRegular && settlesAll && isKeyEnough) {
            visitor.accept(known);
        } else {
            read(entry, visitor);
        }
    }

    private void read(IndexEntry entry, Visitor visitor) {
        if (view.get(new Key(query.collection(), new String(entry.id(), UTF_8))) instanceof Merged record) {
            visitor.check(record);
        }
    }

    /** The records that the walk passes over, since their places in it mean nothing. */
    private void visitIrregular(Visitor visitor) {
        byte[] unlisted = start(0).raw(IndexEntry.UNLISTED).toBytes();
        byte[] irregular = start(trustedFrom).raw(IndexEntry.IRREGULAR).toBytes();
        for (byte[] list : trustedFrom < fields.size() ? List.of(unlisted, irregular) : List.of(unlisted)) {
            cursor.ascend(list, IndexFiles.endOf(list), (key, layout) -> {
                read(IndexEntry.parse(key, IndexFiles.PREFIX_BYTES, layout), visitor);
                return true;
            });
        }
    }

    private void walk(List<Range> ranges, Predicate<IndexEntry> goOn) {
        BiPredicate<byte[], byte[]> visitor = (key, layout) -> {
            eachEntry.run();
            IndexEntry entry = IndexEntry.parse(key, IndexFiles.PREFIX_BYTES, layout);
            return entry.regularFrom() > trustedFrom || goOn.test(entry);
        };
        boolean descending = plan.order().descending();
        for (Range range : descending ? ranges.reversed() : ranges) {
            byte[] from = start(plan.equal().size()).raw(range.from()).toBytes();
            byte[] until = start(plan.equal().size()).raw(range.until()).toBytes();
            if (!(descending ? cursor.descend(from, until, visitor) : cursor.ascend(from, until, visitor))) {
                return;
            }
        }
    }

    private List<Range> ranges() {
        return plan.ranges() instanceof List<Range> given ? given : List.of(everything());
    }

    /** Leaves out the entries that come before a bookmark. */
    private List<Range> rangesAfter(SortKey after) {
        ByteWriter place = new ByteWriter();
        for (int i = 0; i < plan.order().sortFields(); i++) {
            if (sortPlaces[i] >= plan.equal().size()) {
                place.raw(after.values().get(i));
            } else if (!Arrays.equals(after.values().get(i), plan.equal().get(sortPlaces[i]))) {
                return ranges();
            }
        }
        Range rest = plan.order().descending()
                ? new Range(everything().from(), IndexFiles.endOf(place.toBytes()))
                : new Range(
                        (plan.order().isExact() ? place.raw(after.id()) : place).toBytes(),
                        everything().until());
        return IndexPlan.within(ranges(), rest);
    }

    /** As much of the start of a record's sort key as its entry has. */
    private SortKey knownKey(IndexEntry entry) {
        List<byte[]> values = new ArrayList<>(sortPlaces.length);
        while (values.size() < sortPlaces.length && sortPlaces[values.size()] >= 0) {
            values.add(entry.values().get(sortPlaces[values.size()]));
        }
        return new SortKey(values, entry.id());
    }

    /** Whether neither this entry nor any later one can come before the cutoff. */
    private boolean isPast(SortKey known, SortKey cutoff) {
        return plan.order().isExact()
                ? query.sort().compare(known, cutoff) >= 0
                : query.sort().compareFirst(plan.order().sortFields(), known.values(), cutoff.values()) > 0;
    }

    private ByteWriter start(int fixedFields) {
        ByteWriter out = IndexFiles.prefix(IndexFiles.ENTRIES, plan.index().id());
        plan.equal().subList(0, fixedFields).forEach(out::raw);
        return out;
    }

    private static Range everything() {
        return new Range(new byte[0], IndexFiles.endOf(new byte[0]));
    }
}
