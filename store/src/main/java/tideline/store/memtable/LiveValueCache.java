package tideline.store.memtable;

import static java.util.stream.Collectors.toSet;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tideline.base.budget.HeapShare;
import tideline.base.budget.Thresholds;
import tideline.base.budget.WeightedCache;
import tideline.clock.Stamps;
import tideline.clock.Tag;
import tideline.clock.WallTime;
import tideline.record.Edit;
import tideline.record.HistoryKeys;
import tideline.record.Key;
import tideline.record.Write;
import tideline.record.entry.StoredRecord;
import tideline.record.entry.TombstoneWatch;
import tideline.record.merge.RecordState;
import tideline.record.origin.LiveValueIndex;
import tideline.record.origin.RecordEdits;
import tideline.record.origin.StampChooser;
import tideline.record.origin.TooMuchToReplaceException;
import tideline.record.origin.UpdateExpander;
import tideline.record.origin.WritePreparer;
import tideline.record.range.Scope;
import tideline.record.update.UpdatedFields;
import tideline.store.api.Draft;
import tideline.store.api.RecordCursor;
import tideline.store.work.WorkerPool;

/**
 * Whose values stand in the records that this replica's clients write often. A {@code keep} write must know that, and
 * the records that are written most cost most to read. But the origin knows what its own writes did, so it need read
 * such a record again only once somebody else has written to it. For the thread that prepares writes.
 */
public final class LiveValueCache {
    /** A store at one instant. Several threads may read it at once. */
    public interface Records {
        StoredRecord find(Key key);

        /** As {@code View#scan}. */
        RecordCursor scan(String collection, String idPrefix, String afterId);

        Scope scope();

        long highestStamp();

        /** Rises with each change to the store. */
        long step();

        /** Whether it is certain that only one clock has written to a record since a {@link #step}. */
        boolean isWrittenOnlyBy(long clock, Key key, long sinceStep);
    }

    private static final int SEEN_KEYS = 1 << 14;

    /** Fewer are read sooner than another thread can be woken. */
    private static final int KEYS_TO_A_READER = 100;

    /** Each may take some tens of megabytes for a record of very many fields. */
    private static final int MOST_READERS = Math.clamp(HeapShare.REPLACED.bytes() / (30 << 20), 1, 8);

    /** Each reader may gather as much before any of it is counted, and a draft may be under way too. */
    private static final long MOST_LISTED_BYTES = HeapShare.REPLACED.bytes() / Math.max(4, 2 * MOST_READERS);

    /** Of ordinary priority, since a client is waiting. */
    private static final WorkerPool READERS = new WorkerPool(ForkJoinPool.commonPool(), MOST_READERS);

    /** Entries of this size take longer to merge again than their index does to keep. */
    private static final int COSTLY_BYTES = Thresholds.of(2 << 10, 200);

    private record Found(LiveValueIndex liveValues, boolean isCostly) {}

    /** @param step when it was last right. It has taken in every local write since. */
    private record Known(LiveValueIndex liveValues, long step, long sizeBytes) {}

    private final long maxBytes;
    private final long maxWorkBytes;
    private final WeightedCache<Key, Known> known;
    /** Hashes of recent keys. Most records are written once in a long while, and are not worth keeping. */
    private final int[] seen = new int[SEEN_KEYS];

    private final TombstoneWatch tombstones = new TombstoneWatch();
    private @Nullable Tag next;
    private StampChooser stamps = new StampChooser();
    private long stampedClock;

    /** @param maxWorkBytes the most that one commit may read, or list as replaced */
    public LiveValueCache(long maxBytes, long maxWorkBytes) {
        this.maxBytes = maxBytes;
        this.maxWorkBytes = maxWorkBytes;
        this.known = new WeightedCache<>(new LinkedHashMap<>(), maxBytes, Known::sizeBytes);
    }

    /** As {@code Store#prepare}. */
    public List<Write> prepare(Records view, List<Edit> edits, Tag first, WallTime now) {
        // Otherwise the last writes were never logged, or were a draft's, and what is known is not what they left.
        if (!first.equals(next)) {
            known.clear();
        }
        next = null;
        var reading = new Reading(view, first.clock());
        List<Write> writes;
        try {
            writes = WritePreparer.prepare(
                    edits,
                    first,
                    view.highestStamp(),
                    Math.min(maxWorkBytes, MOST_LISTED_BYTES),
                    reading::takeAll,
                    () -> stampsFor(view, edits, first.clock(), now));
        } catch (TooMuchToReplaceException _) {
            throw reading.work.refusal();
        }
        edits.forEach(edit -> known.remove(edit.key()));
        reading.kept.forEach(known::put);
        next = new Tag(first.clock(), first.tick() + writes.size());
        return writes;
    }

    /** For one commit. It gives up once it has read or made more than a commit may. */
    public UpdateExpander boundedExpander(UpdatedFields filter, Records view) {
        var work = new CommitWork(maxWorkBytes);
        Function<Key, StoredRecord> reader = key -> {
            StoredRecord held = view.find(key);
            work.add(key, held.sizeBytes());
            return held;
        };
        return new UpdateExpander(filter, reader, work::addMade);
    }

    /** As {@code Store#isSpent}. */
    public boolean isSpent(Tag first) {
        return (first.clock() == stampedClock && stamps.isSpent()) || tombstones.reaches(first);
    }

    /** To be shown all that comes from peers, on any thread. */
    public TombstoneWatch tombstones() {
        return tombstones;
    }

    /** If the work fails, no write has the stamps that it took, so they are given again. */
    Draft.@Nullable Finished takingBackStampsOnFailure(Supplier<Draft.@Nullable Finished> work) {
        StampChooser before = stamps.copy();
        long clockBefore = stampedClock;
        try {
            return work.get();
        } catch (RuntimeException e) {
            stamps = before;
            stampedClock = clockBefore;
            throw e;
        }
    }

    long[] stampsFor(Records view, List<Edit> edits, long clock, WallTime now) {
        next = null;
        stamps = clock == stampedClock ? stamps : new StampChooser();
        stampedClock = clock;
        tombstones.watch(clock);
        long highestStamp = view.highestStamp();
        if (!now.isFarBehind(highestStamp)) {
            return stamps.outrankingAll(edits.size(), highestStamp, now.millis());
        }
        // No stamp is right for a record that cannot be read: a low one may be lost, and a high one hides later writes.
        Map<Key, Long> highest = new ConcurrentHashMap<>();
        forEach(
                edits.stream().map(Edit::key).distinct().toList(),
                key -> highest.put(key, view.find(key).highestStamp()));
        for (int i = 0; i + 1 < edits.size(); i++) {
            Key key = edits.get(i).key();
            if (HistoryKeys.isUnplaced(key)) {
                long known = Math.max(
                        Objects.requireNonNull(highest.get(key)),
                        Objects.requireNonNull(highest.get(edits.get(i + 1).key())));
                highest.merge(key, lastInHistory(view, key, Stamps.next(known, now.millis()) - 1), Math::max);
            }
        }
        return stamps.outrankingEach(
                edits,
                edit -> Math.max(
                        Objects.requireNonNull(highest.get(edit.key())),
                        Math.min(edit.unheld().highestStamp(), highestStamp)),
                now);
    }

    /** A history keeps the stamps that its record forgets when it is deleted. */
    private static long lastInHistory(Records view, Key unplaced, long above) {
        return HistoryKeys.lastStamp(unplaced, above, (prefix, afterId) -> {
            try (RecordCursor entries = view.scan(Key.HISTORY, prefix, afterId)) {
                return entries.next();
            }
        });
    }

    /** Many are read on several threads, since each may have to wait for the disk. */
    static <T> void forEach(List<T> records, Consumer<T> task) {
        int readers = Math.clamp(records.size() / KEYS_TO_A_READER, 1, MOST_READERS);
        if (readers == 1) {
            records.forEach(task);
        } else {
            READERS.forEach(records, readers, task);
        }
    }

    /** What one commit learns of its records. */
    private final class Reading {
        private final Records view;
        private final long clock;
        private final CommitWork work = new CommitWork(maxWorkBytes);
        private final Map<Key, Known> kept = new ConcurrentHashMap<>();
        private final AtomicLong keptBytes = new AtomicLong();

        Reading(Records view, long clock) {
            this.view = view;
            this.clock = clock;
        }

        void takeAll(List<RecordEdits> records) {
            Set<Key> recurring = records.stream()
                    .map(RecordEdits::key)
                    // What a write outside the scope replaces must not depend on what happens to be kept here.
                    .filter(key -> view.scope().contains(key) && recurs(key))
                    .collect(toSet());
            forEach(records, record -> take(record, recurring.contains(record.key())));
        }

        private void take(RecordEdits record, boolean recurs) {
            if (record.isWide()) {
                record.takeInParts(read(record));
                return;
            }
            Found found = find(record);
            LiveValueIndex liveValues = found.liveValues();
            record.takeInto(liveValues);
            long bytes = liveValues.sizeBytes();
            if ((found.isCostly() || recurs) && liveValues.isComplete() && reserve(keptBytes, bytes)) {
                kept.put(record.key(), new Known(liveValues, view.step(), bytes));
            }
        }

        private Found find(RecordEdits record) {
            Known last = known.get(record.key());
            if (last != null && !record.hasDelete() && view.isWrittenOnlyBy(clock, record.key(), last.step())) {
                work.add(record, 0);
                return new Found(last.liveValues(), true);
            }
            StoredRecord held = read(record);
            boolean isCostly = held instanceof RecordState state && state.bytes().length >= COSTLY_BYTES;
            return new Found(record.liveValuesIn(held), isCostly);
        }

        private StoredRecord read(RecordEdits record) {
            StoredRecord held = view.find(record.key());
            work.add(record, held.sizeBytes());
            return held;
        }
    }

    private boolean recurs(Key key) {
        int hash = key.hashCode();
        int slot = (hash * 0x9e3779b9) >>> Integer.numberOfLeadingZeros(SEEN_KEYS - 1);
        boolean wasSeen = seen[slot] == hash;
        seen[slot] = hash;
        return wasSeen;
    }

    private boolean reserve(AtomicLong keptBytes, long bytes) {
        return keptBytes.getAndUpdate(sum -> sum + bytes <= maxBytes ? sum + bytes : sum) + bytes <= maxBytes;
    }
}
