package tideline.store.api;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;
import tideline.record.Key;
import tideline.record.entry.StoredRecord;
import tideline.record.merge.RecordState;
import tideline.record.range.RangeSet;
import tideline.record.range.RecordRange;
import tideline.record.range.Scope;

/**
 * The part of a view that lies within some ranges. Every read that a client makes goes through one. No range includes the
 * {@linkplain Key#isInternal internal} records, not even {@link RangeSet#ALL}. A cursor seeks from range to range, and never walks what lies between.
 */
public final class RangeView implements View {
    /** The ids in the last internal collection are ASCII. */
    private static final Key AFTER_USERS = new Key(Key.USERS, "~");

    /** A view can only start a cursor after an id. So a range's own first prefix, which may be an id, is a stretch apart. */
    private record Stretch(Supplier<RecordCursor> cursor, Predicate<Key> includes) {}

    private final View view;
    private final RangeSet ranges;

    /** Takes over the view. */
    public RangeView(View view, RangeSet ranges) {
        this.view = view;
        this.ranges = ranges;
    }

    /** The same test, for records and writes that do not come from a view. */
    public static boolean shows(RangeSet ranges, Key key) {
        return !Key.isInternal(key.collection()) && ranges.contains(key);
    }

    /** As {@link View#all}, for just some ranges, which here may include internal records. It is not for clients. */
    public static RecordCursor recordsWithin(View view, RangeSet ranges, @Nullable Key after) {
        return ranges.isAll()
                ? view.all(after)
                : new RangeView(view, ranges).new Stretches(ranges, after == null ? new Key("", "") : after);
    }

    @Override
    public RangeSet shownRanges() {
        return ranges;
    }

    @Override
    public Scope scope() {
        return view.scope();
    }

    @Override
    public ClockMap applied() {
        return view.applied();
    }

    @Override
    public KeyLayout layout() {
        return view.layout();
    }

    @Override
    public long step() {
        return view.step();
    }

    @Override
    public long highestStamp() {
        return view.highestStamp();
    }

    @Override
    public StoredRecord find(Key key) {
        return shows(ranges, key) ? view.find(key) : RecordState.EMPTY;
    }

    @Override
    public RecordCursor scan(String collection, String idPrefix, String afterId) {
        RangeSet wanted = RangeSet.of(RecordRange.ofPrefix(collection, idPrefix));
        RangeSet shown = Key.isInternal(collection) ? RangeSet.NONE : ranges.intersect(wanted);
        return shown.equals(wanted)
                ? view.scan(collection, idPrefix, afterId)
                : new Stretches(shown, new Key(collection, afterId));
    }

    @Override
    public RecordCursor all(@Nullable Key after) {
        Key start = after == null || Key.ORDER.compare(after, AFTER_USERS) < 0 ? AFTER_USERS : after;
        return ranges.isAll() ? view.all(start) : new Stretches(ranges, start);
    }

    @Override
    public void close() {
        view.close();
    }

    private final class Stretches implements RecordCursor {
        private final Queue<Stretch> left = new ArrayDeque<>();
        private @Nullable RecordCursor cursor;

        Stretches(RangeSet among, Key after) {
            for (RecordRange range : among.ranges()) {
                String collection = range.collection();
                var first = new Key(collection, range.firstPrefix());
                if (Key.ORDER.compare(after, first) < 0) {
                    left.add(new Stretch(() -> view.scan(collection, first.id(), ""), first::equals));
                    left.add(new Stretch(() -> view.scan(collection, "", first.id()), range::contains));
                } else if (collection.equals(after.collection())) {
                    left.add(new Stretch(() -> view.scan(collection, "", after.id()), range::contains));
                }
            }
        }

        @Override
        public boolean next() {
            while (left.peek() instanceof Stretch stretch) {
                RecordCursor open = cursor == null ? stretch.cursor().get() : cursor;
                cursor = open;
                if (open.next() && stretch.includes().test(open.key())) {
                    return true;
                }
                open.close();
                cursor = null;
                left.remove();
            }
            return false;
        }

        @Override
        public Key key() {
            return requireNonNull(cursor).key();
        }

        @Override
        public StoredRecord stored() {
            return requireNonNull(cursor).stored();
        }

        @Override
        public void suspend() {
            if (cursor != null) {
                cursor.suspend();
            }
        }

        @Override
        public void close() {
            left.clear();
            if (cursor != null) {
                cursor.close();
            }
        }
    }
}
