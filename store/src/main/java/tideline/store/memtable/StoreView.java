package tideline.store.memtable;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;
import tideline.record.Key;
import tideline.record.entry.EntrySource;
import tideline.record.entry.StoredRecord;
import tideline.record.merge.RecordState;
import tideline.record.range.Scope;
import tideline.store.api.KeyLayout;
import tideline.store.api.RecordCursor;
import tideline.store.memtable.HotRecordCache.Known;
import tideline.store.rocks.DiskCursor;
import tideline.store.rocks.DiskView;
import tideline.store.rocks.ReadOverhead;
import tideline.store.row.KeyRange;
import tideline.store.row.MergedCursor;
import tideline.store.row.OperandList;
import tideline.store.row.RowCursor;
import tideline.store.row.RowKeys;
import tideline.store.row.SortedRun;
import tideline.store.snapshot.RowSource;

/** Reads the disk and the runs on the heap as one. Owns a share of the disk view. */
public final class StoreView implements RowSource, LiveValueCache.Records {
    private final StoreState contents;
    private final DiskView disk;
    private final HotRecordCache hot;
    private final Collection<DiskCursor> cursors = new ConcurrentLinkedQueue<>();
    private ReadOverhead overhead = ReadOverhead.IGNORED;
    private boolean closed;

    public StoreView(StoreState contents, HotRecordCache hot) {
        this.contents = contents;
        this.disk = contents.disk().rows();
        this.hot = hot;
    }

    /** Before the first read. */
    public StoreView chargedTo(ReadOverhead account) {
        overhead = account;
        return this;
    }

    @Override
    public Scope scope() {
        return contents.applied().scope();
    }

    @Override
    public ClockMap applied() {
        return contents.applied().map();
    }

    @Override
    public StoredRecord find(Key key) {
        requireOpen();
        byte[] rowKey = RowKeys.of(key);
        Known start = hot.startFor(key, contents);
        OperandList operands = new OperandList();
        if (start == null) {
            overhead.noteLookUp();
            disk.row(rowKey).sources(rowKey, disk).forEach(operands::add);
        } else {
            operands.add(EntrySource.of(ByteBuffer.wrap(start.state().bytes())));
        }
        SortedRun.appendStates(contents.runsAfter(start == null ? 0 : start.step()), rowKey, operands);
        StoredRecord found = operands.toRecord();
        return found instanceof RecordState state ? hot.offer(key, state, contents.step(), start) : found;
    }

    @Override
    public RecordCursor scan(String collection, String idPrefix, String afterId) {
        byte[] prefix = RowKeys.of(collection, idPrefix);
        byte[] after = RowKeys.after(new Key(collection, afterId));
        return new Records(Arrays.compareUnsigned(after, prefix) > 0 && !afterId.isEmpty() ? after : prefix, prefix);
    }

    @Override
    public RecordCursor all(@Nullable Key after) {
        return new Records(after == null ? RowKeys.first() : RowKeys.after(after), new byte[0]);
    }

    @Override
    public void close() {
        if (!closed) {
            closed = true;
            cursors.forEach(this::close);
            disk.release();
        }
    }

    @Override
    public long highestStamp() {
        return contents.applied().highestStamp();
    }

    @Override
    public ClockMap reclaimed() {
        return contents.applied().reclaimProgress().map();
    }

    @Override
    public List<KeyRange> ranges(long bytes) {
        long unflushedBytes =
                contents.runs().stream().mapToLong(SortedRun::sizeBytes).sum();
        // New ids often sort together, and the files know nothing of them yet.
        Stream<byte[]> amongRuns =
                KeyRange.split(contents.runs(), 1 + (int) (unflushedBytes / bytes), new Random(step())).stream()
                        .map(KeyRange::from);
        return KeyRange.between(Stream.concat(disk.cuts(bytes).stream(), amongRuns)
                .sorted(Arrays::compareUnsigned)
                .toList());
    }

    @Override
    public long storedBytes(KeyRange range) {
        return disk.bytesIn(range)
                + contents.runs().stream().mapToLong(run -> run.bytesIn(range)).sum();
    }

    @Override
    public <T> T read(KeyRange range, Function<RowCursor, T> reader) {
        requireOpen();
        try (DiskCursor onDisk = disk.cursor(range)) {
            return reader.apply(withRuns(onDisk, range));
        }
    }

    @Override
    public KeyLayout layout() {
        return new StoreLayout(disk, contents.runs());
    }

    @Override
    public long step() {
        return contents.step();
    }

    @Override
    public boolean isWrittenOnlyBy(long clock, Key key, long sinceStep) {
        if (sinceStep < contents.disk().step()) {
            return false;
        }
        OperandList newer = new OperandList();
        SortedRun.appendStates(contents.runsAfter(sinceStep), RowKeys.of(key), newer);
        return newer.toRecord() instanceof RecordState state && state.isAllBy(clock);
    }

    private RowCursor withRuns(RowCursor onDisk, KeyRange range) {
        List<SortedRun> runs = contents.runs();
        List<RowCursor> inputs = new ArrayList<>(List.of(onDisk));
        inputs.addAll(range.cursorsIn(runs));
        return runs.isEmpty() ? onDisk : new MergedCursor(inputs);
    }

    private void close(DiskCursor cursor) {
        overhead.noteScan(cursor.steps());
        cursor.close();
    }

    private void requireOpen() {
        if (closed) {
            throw new IllegalStateException("the view is closed");
        }
    }

    /** A cursor over all rows, and the part of it that holds native memory. */
    private record OpenRows(RowCursor rows, DiskCursor onDisk) {}

    /** The rows whose keys start with a prefix. It takes memory only between a step and a suspension. */
    private final class Records implements RecordCursor {
        private final byte[] prefix;
        private byte[] from;
        private @Nullable OpenRows open;
        private boolean ended;

        Records(byte[] from, byte[] prefix) {
            this.from = from;
            this.prefix = prefix;
        }

        @Override
        public boolean next() {
            requireOpen();
            if (ended) {
                return false;
            }
            if (open == null) {
                KeyRange rest = new KeyRange(from, until());
                DiskCursor onDisk = disk.cursor(rest);
                cursors.add(onDisk);
                open = new OpenRows(withRuns(onDisk, rest), onDisk);
            }
            if (!open.rows().next() || !open.rows().keyStartsWith(prefix)) {
                close();
            }
            return !ended;
        }

        @Override
        public Key key() {
            return row().key();
        }

        @Override
        public StoredRecord stored() {
            return row().state();
        }

        @Override
        public void suspend() {
            if (open != null) {
                from = RowKeys.after(key());
                release();
            }
        }

        @Override
        public void close() {
            ended = true;
            release();
        }

        /** UTF-8 has no byte so high that this could overflow. */
        private byte @Nullable [] until() {
            if (prefix.length == 0) {
                return null;
            }
            byte[] until = prefix.clone();
            until[until.length - 1]++;
            return until;
        }

        private RowCursor row() {
            return Objects.requireNonNull(open, "the cursor is not at a key").rows();
        }

        private void release() {
            if (open != null) {
                cursors.remove(open.onDisk());
                StoreView.this.close(open.onDisk());
                open = null;
            }
        }
    }
}
