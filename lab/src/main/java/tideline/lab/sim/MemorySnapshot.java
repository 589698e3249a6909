package tideline.lab.sim;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import tideline.clock.ByteReader;
import tideline.clock.ByteWriter;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Coverage;
import tideline.clock.Lineage;
import tideline.clock.MalformedException;
import tideline.record.Key;
import tideline.record.merge.RecordState;
import tideline.store.SnapshotInstaller;
import tideline.store.SnapshotReader;

/**
 * The snapshots of a {@link MemoryStore}: a header, then a chunk for each record, so that a small store still makes a
 * transfer long enough to be cut. Each chunk names its snapshot and its place, and one out of turn is refused.
 */
final class MemorySnapshot {
    private MemorySnapshot() {}

    static final class Reader implements SnapshotReader {
        private final ClockMap map;
        private final Queue<byte[]> chunks = new ArrayDeque<>();
        private final Runnable onClose;
        private boolean closed;

        Reader(Contents contents, ClockMap base, Lineage lineage, Runnable onClose) {
            this.map = contents.applied();
            this.onClose = onClose;
            Coverage held = new Coverage(lineage, base);
            SortedMap<Key, RecordState> lacking = new TreeMap<>(contents.records());
            lacking.replaceAll((_, state) -> state.lacking(held));
            lacking.values().removeIf(RecordState::isEmpty);

            int id = 31 * contents.writes().hashCode() + base.hashCode();
            ByteWriter header = new ByteWriter().fixedInt(id).varLong(0).varLong(lacking.size());
            header.list(held.clocksMissing(map), Clock::writeTo);
            base.writeTo(header);
            map.writeTo(header);
            header.fixedLong(contents.highestStamp()).sized(contents.writes().toBytes());
            chunks.add(header.toBytes());
            lacking.forEach((key, state) -> chunks.add(new ByteWriter()
                    .fixedInt(id)
                    .varLong(chunks.size())
                    .string(key.collection())
                    .string(key.id())
                    .sized(state.bytes())
                    .toBytes()));
        }

        @Override
        public ClockMap map() {
            return map;
        }

        @Override
        public byte @Nullable [] nextChunk() {
            Violation.unless(!closed, "a snapshot is read after it was closed");
            return chunks.poll();
        }

        @Override
        public void close() {
            if (!closed) {
                closed = true;
                onClose.run();
            }
        }
    }

    static final class Installer implements SnapshotInstaller {
        private record Header(int id, long records, ClockMap base, long highestStamp, WriteSet writes) {}

        private final ClockMap map;
        private final Lineage lineage;
        private final Runnable touchDisk;
        private final BiConsumer<Contents, ClockMap> install;
        private final Runnable onClose;
        private final SortedMap<Key, RecordState> records = new TreeMap<>(Contents.KEY_ORDER);
        private @Nullable Header header;
        private boolean closed;

        Installer(
                ClockMap map,
                Lineage lineage,
                Runnable touchDisk,
                BiConsumer<Contents, ClockMap> install,
                Runnable onClose) {
            this.map = map;
            this.lineage = lineage;
            this.touchDisk = touchDisk;
            this.install = install;
            this.onClose = onClose;
        }

        @Override
        public void add(byte[] chunk) {
            Violation.unless(!closed, "a chunk is staged after its installer was closed");
            touchDisk.run();
            ByteReader in = new ByteReader(chunk);
            int id = in.fixedInt();
            MalformedException.unless(in.varLong() == (header == null ? 0 : records.size() + 1), "chunk out of turn");
            if (header == null) {
                long count = in.varLong();
                in.list(Clock::readFrom).forEach(lineage::add);
                ClockMap base = ClockMap.readFrom(in);
                MalformedException.unless(ClockMap.readFrom(in).equals(map), "snapshot has another map");
                header = new Header(id, count, base, in.fixedLong(), WriteSet.fromBytes(in.sized()));
            } else {
                MalformedException.unless(id == header.id(), "chunk of another snapshot");
                records.put(new Key(in.string(), in.string()), new RecordState(in.sized()));
            }
            in.expectEnd();
        }

        @Override
        public void install() {
            Violation.unless(!closed, "a snapshot is installed after its installer was closed");
            if (header == null || header.records() != records.size()) {
                throw new MalformedException("snapshot is incomplete");
            }
            touchDisk.run();
            install.accept(new Contents(records, map, header.highestStamp(), header.writes()), header.base());
        }

        @Override
        public void close() {
            if (!closed) {
                closed = true;
                onClose.run();
            }
        }
    }
}
