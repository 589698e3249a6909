package tideline.query.scan;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tideline.clock.ClockMap;
import tideline.record.Key;
import tideline.record.entry.StoredRecord;
import tideline.record.merge.RecordState;
import tideline.store.api.KeyLayout;
import tideline.store.api.RecordCursor;
import tideline.store.api.View;

/** Scans of a made-up store, which has a cut at every thousandth id whether or not there are records. */
@Timeout(60)
class ParallelScanTest implements RecordSink {
    private static final int PLACES = 6;
    private static final Executor THREADS = work -> Thread.ofPlatform().start(work);

    private final NavigableSet<Key> keys = new TreeSet<>(Key.ORDER);
    private final List<Key> read = new ArrayList<>();
    private final Semaphore places = new Semaphore(PLACES);
    private final AtomicInteger openCursors = new AtomicInteger();
    private final AtomicInteger cursorsOpened = new AtomicInteger();
    private IntSupplier mostPlaces = () -> 4;
    private int readAhead;
    private int wanted = Integer.MAX_VALUE;
    private int heapBytesForEach;
    private Key large = key(-1);
    private Key unreadable = key(-1);
    private Runnable checkpoint = () -> {};

    @AfterEach
    void nothingIsLeftInUse() {
        assertEquals(PLACES, places.availablePermits());
        assertEquals(0, openCursors.get());
    }

    @Test
    void helpersReadMostOfALongScanAndEachRecordComesOnceAndInOrder() {
        fill(0, 20_000);
        scan(100, 18_500, Runnable::run);

        assertEquals(range(101, 18_501), read);
        assertEquals(16_400, readAhead);
    }

    @Test
    void theReaderTakesOverAtALargeRecordOrAFullBatch() {
        fill(0, 10_000);
        large = key(4_100);
        heapBytesForEach = ScanHelpers.PART_BYTES / 512;
        scan(-1, 10_000, THREADS);

        assertEquals(range(0, 10_000), read);
        assertTrue(readAhead <= 8 * 512, "read ahead: " + readAhead);
    }

    @Test
    void aScanEndsThoughNoHelperEverRuns() {
        fill(0, 4_000);
        scan(-1, 4_000, _ -> {});

        assertEquals(range(0, 4_000), read);
    }

    @Test
    void aScanEndsThoughOthersHoldEveryPlace() {
        fill(0, 10_000);
        places.acquireUninterruptibly(PLACES);
        scan(-1, 10_000, THREADS);
        places.release(PLACES);

        assertEquals(range(0, 10_000), read);
    }

    @Test
    void noPartIsBegunWhileTheHelpersMustYield() {
        fill(0, 20_000);
        mostPlaces = () -> read.size() >= 3_000 && read.size() < 15_000 ? 0 : 4;
        scan(-1, 20_000, Runnable::run);

        assertEquals(range(0, 20_000), read);
        assertTrue(readAhead > 5_000 && readAhead < 10_000, "read ahead: " + readAhead);
    }

    @Test
    void itPassesOverStretchesThatTheViewDoesNotShow() {
        fill(0, 3_000);
        fill(900_000, 903_000);
        scan(-1, 999_999, Runnable::run);

        assertEquals(List.copyOf(keys), read);
        assertTrue(cursorsOpened.get() < 30, "cursors: " + cursorsOpened);
    }

    @Test
    void aFailureIsReportedOnlyOnceTheReaderGetsThatFar() {
        fill(0, 10_000);
        unreadable = key(5_500);
        wanted = 4_500;
        scan(-1, 10_000, THREADS);

        read.clear();
        wanted = Integer.MAX_VALUE;
        assertThrows(IllegalStateException.class, () -> scan(-1, 10_000, THREADS));
        assertEquals(range(0, 5_500), read);
    }

    @Test
    void aReaderThatIsEndedBetweenPartsStopsItsHelpers() {
        fill(0, 50_000);
        checkpoint = () -> {
            if (read.size() > 4_000) {
                throw new IllegalStateException("the client has gone");
            }
        };

        assertThrows(IllegalStateException.class, () -> scan(-1, 50_000, THREADS));
        assertTrue(read.size() < 6_000);
    }

    @Override
    public void accept(Key key, StoredRecord stored) {
        read.add(key);
    }

    @Override
    public boolean wantsMore() {
        return read.size() < wanted;
    }

    @Override
    public Batch newBatch() {
        List<Key> batch = new ArrayList<>();
        return new Batch() {
            @Override
            public void add(Key key, StoredRecord stored) {
                assertEquals(0, stored.sizeBytes());
                batch.add(key);
            }

            @Override
            public long heapBytes() {
                return (long) batch.size() * heapBytesForEach;
            }

            @Override
            public void deliver() {
                read.addAll(batch);
                readAhead += batch.size();
            }
        };
    }

    private void scan(int after, int last, Executor threads) {
        var view = new MadeUpView();
        var helpers = new ScanHelpers(view, threads, places, mostPlaces, checkpoint, _ -> {});
        new ParallelScan(view, helpers, null, key(after), key(last), this).run();
    }

    private void fill(int from, int until) {
        keys.addAll(range(from, until));
    }

    private static List<Key> range(int from, int until) {
        return IntStream.range(from, until).mapToObj(ParallelScanTest::key).toList();
    }

    private static Key key(int number) {
        return new Key("c", Integer.toString(2_000_000 + number));
    }

    private final class MadeUpView implements View, KeyLayout {
        @Override
        public KeyLayout layout() {
            return this;
        }

        @Override
        public List<Key> cutsAfter(Key after, long everyBytes, int count) {
            int first = (Integer.parseInt(after.id()) - 2_000_000) / 1_000 + 1;
            return IntStream.range(first, first + count)
                    .mapToObj(i -> key(1_000 * i))
                    .toList();
        }

        @Override
        public RecordCursor all(@Nullable Key after) {
            openCursors.incrementAndGet();
            cursorsOpened.incrementAndGet();
            Iterator<Key> rest = keys.tailSet(after, false).iterator();
            return new RecordCursor() {
                private Key key;

                @Override
                public boolean next() {
                    key = rest.hasNext() ? rest.next() : null;
                    if (unreadable.equals(key)) {
                        throw new IllegalStateException("it is damaged");
                    }
                    return key != null;
                }

                @Override
                public Key key() {
                    return key;
                }

                @Override
                public StoredRecord stored() {
                    return key.equals(large) ? new RecordState(new byte[100_000]) : RecordState.EMPTY;
                }

                @Override
                public void suspend() {}

                @Override
                public void close() {
                    openCursors.decrementAndGet();
                }
            };
        }

        @Override
        public RecordCursor scan(String collection, String idPrefix, String afterId) {
            throw new UnsupportedOperationException();
        }

        @Override
        public StoredRecord find(Key key) {
            throw new UnsupportedOperationException();
        }

        @Override
        public ClockMap applied() {
            return ClockMap.EMPTY;
        }

        @Override
        public long step() {
            return 0;
        }

        @Override
        public long highestStamp() {
            return 0;
        }

        @Override
        public void close() {}
    }
}
