package tideline.sync.receipts;

import java.util.List;
import java.util.Optional;
import tideline.base.disk.Disk;
import tideline.sync.commit.Receipt;
import tideline.sync.commit.ReceiptFrames;
import tideline.sync.commit.ReceiptFrames.Frame;

/** The copies of one writer's latest receipts. */
record CopyFile(Disk disk, String name) {
    static CopyFile of(String writer, Disk disk) {
        return new CopyFile(disk, "receipts-of-" + writer + ".copies");
    }

    List<ReceiptCopy> read() {
        return latestIn(new ReceiptFrames(disk).read(name));
    }

    /** The one that was added last, whatever the wall clock said. */
    Optional<Receipt> readLast() {
        return new ReceiptFrames(disk)
                .read(name).frames().reversed().stream()
                        .findFirst()
                        .map(frame -> ReceiptCopy.parse(frame.bytes()).receipt());
    }

    /** Durably. */
    void add(List<ReceiptCopy> copies) {
        long sizeBytes;
        try (Disk.File file = disk.open(name)) {
            if (file.size() == 0) {
                disk.syncFolder();
            }
            file.write(file.size(), framed(copies));
            file.sync();
            sizeBytes = file.size();
        }
        if (sizeBytes > 2L * ReceiptCopy.KEPT_BYTES) {
            ReceiptFrames found = new ReceiptFrames(disk).read(name);
            // What cannot be read is kept until it would have given way anyhow.
            if (found.isWhole() || sizeBytes > 4L * ReceiptCopy.KEPT_BYTES) {
                disk.replace(name, framed(latestIn(found)));
            }
        }
    }

    private static List<ReceiptCopy> latestIn(ReceiptFrames found) {
        return ReceiptCopy.latestOf(found.frames().stream()
                .map(frame -> ReceiptCopy.parse(frame.bytes()))
                .toList());
    }

    private static byte[] framed(List<ReceiptCopy> copies) {
        return ReceiptFrames.framed(
                copies.stream().map(copy -> new Frame(copy.toBytes())).toList());
    }
}
