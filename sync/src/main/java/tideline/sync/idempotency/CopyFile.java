package tideline.sync.idempotency;

import java.util.List;
import java.util.Optional;
import tideline.base.disk.Disk;
import tideline.sync.commit.IdempotencyRecord;
import tideline.sync.commit.IdempotencyRecordFrames;
import tideline.sync.commit.IdempotencyRecordFrames.Frame;

/** The copies of one writer's latest idempotency records. */
record CopyFile(Disk disk, String name) {
    static CopyFile of(String writer, Disk disk) {
        return new CopyFile(disk, "receipts-of-" + writer + ".copies");
    }

    List<IdempotencyRecordCopy> read() {
        return latestIn(new IdempotencyRecordFrames(disk).read(name));
    }

    /** The one that was added last, whatever the wall clock said. */
    Optional<IdempotencyRecord> readLast() {
        return new IdempotencyRecordFrames(disk)
                .read(name).frames().reversed().stream()
                        .findFirst()
                        .map(frame -> IdempotencyRecordCopy.parse(frame.bytes()).idempotencyRecord());
    }

    /** Durably. */
    void add(List<IdempotencyRecordCopy> copies) {
        long sizeBytes;
        try (Disk.File file = disk.open(name)) {
            if (file.size() == 0) {
                disk.syncFolder();
            }
            file.write(file.size(), framed(copies));
            file.sync();
            sizeBytes = file.size();
        }
        if (sizeBytes > 2L * IdempotencyRecordCopy.KEPT_BYTES) {
            IdempotencyRecordFrames found = new IdempotencyRecordFrames(disk).read(name);
            // What cannot be read is kept until it would have given way anyhow.
            if (found.isWhole() || sizeBytes > 4L * IdempotencyRecordCopy.KEPT_BYTES) {
                disk.replace(name, framed(latestIn(found)));
            }
        }
    }

    private static List<IdempotencyRecordCopy> latestIn(IdempotencyRecordFrames found) {
        return IdempotencyRecordCopy.latestOf(found.frames().stream()
                .map(frame -> IdempotencyRecordCopy.parse(frame.bytes()))
                .toList());
    }

    private static byte[] framed(List<IdempotencyRecordCopy> copies) {
        return IdempotencyRecordFrames.framed(
                copies.stream().map(copy -> new Frame(copy.toBytes())).toList());
    }
}
