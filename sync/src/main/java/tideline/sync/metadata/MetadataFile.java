package tideline.sync.metadata;

import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.disk.ChecksummedFile;
import tideline.base.disk.Disk;
import tideline.base.disk.DiskFullException;
import tideline.sync.host.DiskRoom;

/**
 * Saves the metadata even on a full disk, where a replica learns of backlogs and can take none of them. The room is a file
 * that is made beforehand, whose two halves are then overwritten in turn. For one thread at a time.
 *
 * <p>A half is {@code length:4 CRC-32C:4 base:4 number metadata}. It counts only beside the metadata whose checksum is its base.
 */
public final class MetadataFile {
    private static final String NAME = "memo-room";
    private static final int SECTOR_BYTES = 4096;

    /** With less, it is not made anew, since the log needs what there is. */
    private static final int LEAST_FREE_BYTES = 4 << 20;

    private record Kept(int number, byte[] metadata) {}

    private final Disk disk;
    private final EncodedRoster roster = new EncodedRoster();
    private boolean mayBeInUse = true;

    /** By this boot. */
    private int reservedBytes;

    MetadataFile(Disk disk) {
        this.disk = disk;
    }

    /** What was saved after this metadata for lack of room, or else the metadata itself. */
    static byte[] latest(Disk disk, byte[] metadata) {
        return newest(disk.readIfAble(NAME), metadata).map(Kept::metadata).orElse(metadata);
    }

    /** Null if the metadata is missing or damaged. */
    public static @Nullable ReplicaMetadata load(Disk disk) {
        byte[] metadata = disk.readIfAble(ReplicaMetadata.FILE);
        return metadata == null || MetadataFormats.parse(metadata) == null
                ? null
                : MetadataFormats.parse(latest(disk, metadata));
    }

    /** @param spareBytes how much larger a later one may be */
    void save(ReplicaMetadata metadata, int spareBytes) {
        try {
            save(metadata.toBytes(roster), spareBytes);
        } catch (UncheckedIOException failure) {
            // The save still counts as failed, since an fsync that follows a failed one proves little.
            keepsAfterFailure(metadata.toBytes(roster));
            throw failure;
        }
    }

    void save(byte[] metadata, int spareBytes) {
        try {
            disk.replace(ReplicaMetadata.FILE, metadata);
        } catch (DiskFullException full) {
            if (!keep(metadata)) {
                throw full;
            }
            return;
        }
        int wantedBytes = 2 * Math.ceilDiv(metadata.length + spareBytes, SECTOR_BYTES) * SECTOR_BYTES;
        if (mayBeInUse || reservedBytes < wantedBytes) {
            mayBeInUse = !DiskRoom.suffices(() -> clear(wantedBytes));
        }
    }

    private boolean keepsAfterFailure(byte[] metadata) {
        try {
            // The room counts only beside the metadata that it was written for.
            disk.syncFolder();
            return keep(metadata);
        } catch (UncheckedIOException | DiskFullException _) {
            return false;
        }
    }

    private boolean keep(byte[] metadata) {
        byte[] room = disk.readIfAble(NAME);
        if (room == null
                || !(disk.readIfAble(ReplicaMetadata.FILE) instanceof byte[] base)
                || base.length < Integer.BYTES) {
            return false;
        }
        int number = newest(room, base).map(Kept::number).orElse(0) + 1;
        byte[] body = ChecksummedFile.toBytes(
                new ByteWriter().raw(base, 0, Integer.BYTES).varLong(number).raw(metadata));
        byte[] half = new ByteWriter().fixedInt(body.length).raw(body).toBytes();
        if (half.length > halfBytes(room)) {
            return false;
        }
        mayBeInUse = true;
        try (Disk.File file = disk.open(NAME)) {
            file.write((long) (number % 2) * halfBytes(room), half);
            file.sync();
        }
        return true;
    }

    /** A later metadata may have the same bytes as the base had. */
    private void clear(int wantedBytes) {
        if (disk.usableBytes() >= LEAST_FREE_BYTES) {
            // Always a new file, since one that was copied here, or that a snapshot shares, may not be overwritten.
            disk.reserve(NAME, wantedBytes);
            reservedBytes = wantedBytes;
        } else if (disk.readIfAble(NAME) instanceof byte[] room && !Arrays.equals(room, new byte[room.length])) {
            try (Disk.File file = disk.open(NAME)) {
                file.write(0, new byte[room.length]);
                file.sync();
            }
        }
    }

    private static Optional<Kept> newest(byte @Nullable [] room, byte[] base) {
        if (room == null || halfBytes(room) == 0) {
            return Optional.empty();
        }
        return IntStream.of(0, halfBytes(room))
                .mapToObj(at -> parse(new ByteReader(Arrays.copyOfRange(room, at, at + halfBytes(room))), base))
                .flatMap(Optional::stream)
                .max(Comparator.comparingInt(Kept::number));
    }

    private static Optional<Kept> parse(ByteReader half, byte[] base) {
        int length = half.fixedInt();
        return ChecksummedFile.parse(length < 0 || length > half.remaining() ? null : half.raw(length), in -> in)
                .filter(in -> in.fixedInt() == new ByteReader(base).fixedInt())
                .map(in -> new Kept((int) in.varLong(), in.raw(in.remaining())));
    }

    private static int halfBytes(byte[] room) {
        return room.length / 2 / SECTOR_BYTES * SECTOR_BYTES;
    }
}
