package tideline.sync.snapshot;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import tideline.base.disk.Disk;

/** Where the bytes of {@link SpooledChunks} wait for their takers. Each call may block. Chunks are read while others are added. */
sealed interface Spool {
    /** @param sizeBytes what it holds so far */
    boolean isFull(long sizeBytes);

    void write(long offset, byte[] chunk);

    byte[] read(long offset, int length);

    void delete();

    /** @param keepFreeBytes it is full once the disk has less room than this */
    record OnDisk(Disk disk, String name, Disk.File file, long keepFreeBytes) implements Spool {
        /** Left to itself, the kernel writes out gigabytes at once, and the log's next fsync waits behind them. */
        private static final long SYNC_EVERY_BYTES = 32 << 20;

        @Override
        public boolean isFull(long sizeBytes) {
            return disk.usableBytes() < keepFreeBytes;
        }

        @Override
        public void write(long offset, byte[] chunk) {
            file.write(offset, chunk);
            if (offset % SYNC_EVERY_BYTES + chunk.length >= SYNC_EVERY_BYTES) {
                file.sync();
            }
        }

        @Override
        public byte[] read(long offset, int length) {
            return file.read(offset, length);
        }

        @Override
        public void delete() {
            file.close();
            disk.delete(name);
        }
    }

    /** For a full disk, whose outbox may be unable to shrink until another depot has had a snapshot. */
    record OnHeap(Map<Long, byte[]> byOffset, long mostBytes) implements Spool {
        OnHeap(long mostBytes) {
            this(Collections.synchronizedMap(new HashMap<>()), mostBytes);
        }

        @Override
        public boolean isFull(long sizeBytes) {
            return sizeBytes >= mostBytes;
        }

        @Override
        public void write(long offset, byte[] chunk) {
            byOffset.put(offset, chunk);
        }

        @Override
        public byte[] read(long offset, int length) {
            return Objects.requireNonNull(byOffset.get(offset));
        }

        @Override
        public void delete() {
            byOffset.clear();
        }
    }
}
