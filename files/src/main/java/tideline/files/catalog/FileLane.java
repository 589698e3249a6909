package tideline.files.catalog;

import java.util.BitSet;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import tideline.base.disk.Disk;
import tideline.base.disk.DiskFullException;
import tideline.files.content.CopyKind;
import tideline.files.content.CopyName;
import tideline.files.content.FileChunks;
import tideline.files.content.FileDraft;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;

/**
 * The disk's side of the {@link FileCatalog}. Its work is done and reported in order, so a read never meets a rename. A
 * failure costs only the work that met it, whose callback is given false.
 *
 * @param keepFreeBytes the room that is left for records
 */
record FileLane(Environment env, Disk disk, long keepFreeBytes) {
    void read(LocalCopy copy, int chunk, Consumer<Optional<byte[]>> then) {
        env.loop()
                .offload(Lane.FILES, () -> Optional.ofNullable(FileChunks.read(disk, copy.nameOnDisk(), chunk)), then);
    }

    void check(LocalCopy copy, int first, int last, Consumer<BitSet> then) {
        env.loop().offload(Lane.FILES, () -> FileChunks.soundAmong(disk, copy.nameOnDisk(), first, last), then);
    }

    void write(LocalCopy copy, int chunk, byte[] bytes, Consumer<Boolean> then) {
        Runnable work = () -> {
            if (copy.kindOnDisk.isDisposable() && spareBytes() < bytes.length) {
                throw new DiskFullException("the rest of the disk is for records");
            }
            try (Disk.File file = disk.open(copy.nameOnDisk().toString())) {
                long offset = copy.id().offsetOf(chunk);
                file.write(offset, bytes);
                if ((offset + bytes.length) % FileDraft.SYNC_EVERY_BYTES == 0) {
                    file.sync();
                }
            }
        };
        run(work, then);
    }

    /** Makes the copy and its new kind durable. */
    void complete(LocalCopy copy, CopyKind kind, Consumer<Boolean> then) {
        Runnable work = () -> {
            try (Disk.File file = disk.open(copy.nameOnDisk().toString())) {
                file.sync();
            }
            renameNow(copy, kind);
            disk.syncFolder();
        };
        run(work, then);
    }

    /** Puts a finished upload in the copy's place, durably. */
    void install(String draft, LocalCopy copy, Consumer<Boolean> then) {
        Runnable work = () -> {
            disk.rename(draft, copy.nameOnDisk().toString());
            renameNow(copy, CopyKind.UNSENT);
            disk.syncFolder();
        };
        run(work, then);
    }

    /** A crash may undo this, or a deletion, and the work that led to it is then done again. */
    void rename(LocalCopy copy, CopyKind kind) {
        Runnable work = () -> {
            if (kind == CopyKind.DAMAGED) {
                // The damage may be that somebody has deleted it.
                disk.open(copy.nameOnDisk().toString()).close();
            }
            renameNow(copy, kind);
        };
        run(work, _ -> {});
    }

    void delete(LocalCopy copy) {
        run(() -> disk.delete(copy.nameOnDisk().toString()), _ -> {});
    }

    /** Negative if less is free than records should have. */
    void measureSpareBytes(LongConsumer then) {
        env.loop().offload(Lane.FILES, this::spareBytes, then::accept);
    }

    private long spareBytes() {
        return disk.usableBytes() - keepFreeBytes;
    }

    private void renameNow(LocalCopy copy, CopyKind kind) {
        if (kind != copy.kindOnDisk) {
            disk.rename(copy.nameOnDisk().toString(), new CopyName(copy.id(), kind).toString());
            copy.kindOnDisk = kind;
        }
    }

    private void run(Runnable work, Consumer<Boolean> then) {
        env.runRetryable(Lane.FILES, "storing a file", work, then);
    }
}
