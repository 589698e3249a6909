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
 * Saves the memo even on a full disk, where a replica learns of backlogs and can take none of them. The room is a file
 * that is made beforehand, whose two halves are then overwritten in turn. For one thread at a time.
 *
 * <p>A half is {@code length:4 CRC-32C:4 base:4 number memo}. It counts only beside the memo whose checksum is its base.
 */
final class MemoRoom {
    private static final String NAME = "memo-room";
    private static final int SECTOR_BYTES = 4096;

    /** With less, it is not made anew, since the log needs what there is. */
    private static final int LEAST_FREE_BYTES = 4 << 20;

    private record Kept(int number, byte[] memo) {}

    private final Disk disk;
    private final EncodedRoster roster = new EncodedRoster();
    private boolean mayBeInUse = true;

    /** By this run. */
    private int reservedBytes;

    MemoRoom(Disk disk) {
        this.disk = disk;
    }

    /** What was saved after this memo for lack of room, or else the memo itself. */
    static byte[] latest(Disk disk, byte[] memo) {
        return newest(disk.readIfAble(NAME), memo).map(Kept::memo).orElse(memo);
    }

    /** Null if the memo is missing or damaged. */
    static @Nullable ReplicaMetadata load(Disk disk) {
        byte[] memo = disk.readIfAble(ReplicaMetadata.FILE);
        return memo == null || MetadataFormats.parse(memo) == null ? null : MetadataFormats.parse(latest(disk, memo));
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

    void save(byte[] memo, int spareBytes) {
        try {
            disk.replace(ReplicaMetadata.FILE, memo);
        } catch (DiskFullException full) {
            if (!keep(memo)) {
                throw full;
            }
            return;
        }
        int wantedBytes = 2 * Math.ceilDiv(memo.length + spareBytes, SECTOR_BYTES) * SECTOR_BYTES;
        if (mayBeInUse || reservedBytes < wantedBytes) {
            mayBeInUse = !DiskRoom.suffices(() -> clear(wantedBytes));
        }
    }

    private boolean keepsAfterFailure(byte[] memo) {
        try {
            // The room counts only beside the memo that it was written for.
            disk.syncFolder();
            return keep(memo);
        } catch (UncheckedIOException | DiskFullException _) {
            return false;
        }
    }

    private boolean keep(byte[] memo) {
        byte[] room = disk.readIfAble(NAME);
        if (room == null
                || !(disk.readIfAble(ReplicaMetadata.FILE) instanceof byte[] base)
                || base.length < Integer.BYTES) {
            return false;
        }
        int number = newest(room, base).map(Kept::number).orElse(0) + 1;
        byte[] body = ChecksummedFile.toBytes(
                new ByteWriter().raw(base, 0, Integer.BYTES).varLong(number).raw(memo));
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

    /** A later memo may have the same bytes as the base had. */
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
