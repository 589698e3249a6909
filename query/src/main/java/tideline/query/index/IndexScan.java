package tideline.query.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tideline.base.budget.Thresholds;
import tideline.query.CandidateSource;
import tideline.query.Collation;
import tideline.query.CollectionScan;
import tideline.query.Document;
import tideline.query.FieldPath;
import tideline.query.Query;
import tideline.query.Selector;
import tideline.query.Sort;
import tideline.query.SortKey;
import tideline.query.TopKeys;
import tideline.query.ViewSource;
import tideline.query.index.SegmentEntries.Span;
import tideline.query.segment.BlockTableReader;
import tideline.query.segment.IndexSegment;
import tideline.query.segment.LiveSegment;
import tideline.query.segment.SegmentLevels;
import tideline.record.Key;
import tideline.record.range.RecordRange;
import tideline.store.api.View;

/**
 * Finds a query's matches through an index that shows the same instant as the view. It first visits the records whose
 * places say too little, and then walks the rest in order.
 */
final class IndexScan implements CandidateSource {
    /** An ordered walk stands in every segment at once, on a block of entries and one of rows. They share this much. */
    private static final int MAX_KEPT_BYTES = Thresholds.of(2 << 20, 1 << 10);

    private final Query query;
    private final IndexPlan plan;
    private final List<LiveSegment> segments;
    private final View view;
    private final ViewSource views;
    private final List<FieldPath> columns;

    /** The sort's first fields, as far as the index has them. */
    private final Sort knownSort;

    /** The conditions that the index can settle without the record, and whether they are all there are. */
    private final Selector onIndex;

    private final boolean settlesAll;
    private final boolean showsWholeCollection;

    /** The rows that were visited before the walk. */
    private final Map<IndexSegment, BitSet> visited = new HashMap<>();

    IndexScan(Query query, IndexPlan plan, SegmentLevels levels, View view, ViewSource views) {
        this.query = query;
        this.plan = plan;
        this.segments = levels.segments().toList();
        this.view = view;
        this.views = views;
        columns = plan.index().columns();
        Predicate<FieldPath> isKnown = path -> path.isId() || columns.contains(path);
        knownSort = new Sort(query.sort().fields().stream()
                .takeWhile(by -> isKnown.test(by.path()))
                .toList());
        onIndex = new Selector.And(query.selector()
                .conjuncts()
                .filter(condition -> condition.paths().allMatch(isKnown))
                // The id is in the row, which costs more to fetch than all the other conditions do to test.
                .sorted(Comparator.comparing(condition -> condition.paths().anyMatch(FieldPath::isId)))
                .toList());
        settlesAll = query.selector().paths().allMatch(isKnown);
        showsWholeCollection = view.shownRanges().contains(RecordRange.ofCollection(query.collection()));
    }

    @Override
    public void visitAll(Visitor visitor) {
        Consumer<Found> visit = found -> {
            if (settlesAll && found.isRegular()) {
                visitor.accept(SortKey.UNKNOWN);
            } else {
                read(found.entry(), visitor);
            }
        };
        visitListed(visit, visitor);
        forEach(segments, plan.spans(query, null), entry -> {
            if (isTrusted(entry) && matchOf(entry) instanceof Found found) {
                visit.accept(found);
            }
        });
    }

    @Override
    public void visitBest(TopKeys top, Visitor visitor) {
        visitListed(found -> offer(found, top, visitor), visitor);
        Comparator<SegmentEntries> byPlace = SegmentEntries::comparePlaces;
        Comparator<SegmentEntries> order = plan.order().descending() ? byPlace.reversed() : byPlace;
        var heads =
                new PriorityQueue<>(plan.order().isExact() ? order.thenComparing(SegmentEntries::compareIds) : order);
        List<Span> spans = plan.spans(query, top.after());
        int keptBytes = MAX_KEPT_BYTES / 2 / Math.max(1, segments.size());
        for (LiveSegment live : segments) {
            views.checkpoint();
            requeue(new SegmentEntries(live, spans, plan.order().descending(), keptBytes), heads);
        }
        for (SegmentEntries entry = heads.poll(); entry != null; entry = heads.poll()) {
            views.checkpoint();
            if (isTrusted(entry)) {
                if (top.cutoff() instanceof SortKey cutoff && isPast(entry, cutoff)) {
                    return;
                }
                if (matchOf(entry) instanceof Found found) {
                    offer(found, top, visitor);
                }
            }
            requeue(entry, heads);
        }
        // Records that lack the first column come last, and only the store knows them all. Offering a key twice is
        // harmless.
        if (!plan.listsEveryMatch()
                && !(top.cutoff() instanceof SortKey cutoff && cutoff.values().getFirst()[0] != Collation.MISSING)) {
            new CollectionScan(query, view, views).visitBest(top, visitor);
        }
    }

    /** @param isRegular whether {@link #onIndex} is known to hold. If not, only the sort's values are to be trusted */
    private record Found(SegmentEntries entry, Document document, boolean isRegular) {}

    private void visitListed(Consumer<Found> visit, Visitor visitor) {
        if (query.anyConflict()) {
            FieldRow row = new FieldIndexer(plan.index()).newRow();
            forEachOnce(segments, plan.conflictedSpans(), entry -> {
                row.clear();
                row.read(entry.row());
                Document document = IndexedDocument.ofRow(columns, () -> idOf(entry), row);
                if (document == null) {
                    read(entry, visitor);
                } else if (onIndex.matches(document) && isShown(entry)) {
                    visit.accept(new Found(entry, document, true));
                }
            });
        }
        List<LiveSegment> unordered = segments.stream()
                .filter(live -> IndexEntry.hasUnorderedRecords(live.segment()))
                .toList();
        forEachOnce(unordered, plan.unorderedSpans(), entry -> read(entry, visitor));
    }

    /** False for an entry whose place means nothing to this query, or whose record has been visited. */
    private boolean isTrusted(SegmentEntries entry) {
        return entry.regularFrom() <= plan.trustedFrom()
                && !(visited.get(entry.segment()) instanceof BitSet rows && rows.get(entry.rowNumber()));
    }

    /** Null if the entry shows that its record does not match. */
    private @Nullable Found matchOf(SegmentEntries entry) {
        Document document = documentOf(entry);
        boolean isRegular = entry.regularFrom() == 0;
        return (!isRegular || onIndex.matches(document)) && isShown(entry)
                ? new Found(entry, document, isRegular)
                : null;
    }

    /** A match may be counted without its record being read, so the view's ranges must be applied here too. */
    private boolean isShown(SegmentEntries entry) {
        if (showsWholeCollection) {
            return true;
        }
        BlockTableReader row = entry.row();
        return view.shownRanges().contains(row.key(), 0, row.keySize());
    }

    private void offer(Found found, TopKeys top, Visitor visitor) {
        SortKey known = knownSort.keyOf(found.document(), idOf(found.entry()));
        boolean isWhole = known.values().size() == query.sort().fields().size();
        if (isWhole && !top.wants(known)) {
            return;
        }
        if (isWhole && settlesAll && found.isRegular()) {
            visitor.accept(known);
        } else {
            read(found.entry(), visitor);
        }
    }

    /** Whether neither this entry nor any later one can come before the cutoff. */
    private boolean isPast(SegmentEntries entry, SortKey cutoff) {
        List<byte[]> values = knownSort.valuesOf(documentOf(entry));
        int order = query.sort().compareFirst(plan.order().sortFields(), values, cutoff.values());
        return order > 0 || (order == 0 && plan.order().isExact() && Collation.compare(idOf(entry), cutoff.id()) >= 0);
    }

    private void read(SegmentEntries entry, Visitor visitor) {
        var key = new Key(query.collection(), new String(idOf(entry), UTF_8));
        visitor.check(key, view.find(key));
    }

    private void forEachOnce(List<LiveSegment> among, List<Span> spans, Consumer<SegmentEntries> visit) {
        forEach(among, spans, entry -> {
            BitSet rows = visited.computeIfAbsent(entry.segment(), _ -> new BitSet());
            if (!rows.get(entry.rowNumber())) {
                rows.set(entry.rowNumber());
                visit.accept(entry);
            }
        });
    }

    private void forEach(List<LiveSegment> among, List<Span> spans, Consumer<SegmentEntries> visit) {
        for (LiveSegment live : among) {
            views.checkpoint();
            for (var entries = new SegmentEntries(live, spans, false, Integer.MAX_VALUE);
                    entries.next();
                    views.checkpoint()) {
                visit.accept(entries);
            }
        }
    }

    private Document documentOf(SegmentEntries entry) {
        return IndexedDocument.ofEntry(columns, () -> idOf(entry), entry.values(columns.size()));
    }

    private byte[] idOf(SegmentEntries entry) {
        BlockTableReader row = entry.row();
        return Arrays.copyOfRange(row.key(), query.collection().length() + 1, row.keySize());
    }

    private static void requeue(SegmentEntries entries, PriorityQueue<SegmentEntries> heads) {
        if (entries.next()) {
            heads.add(entries);
        }
    }
}
