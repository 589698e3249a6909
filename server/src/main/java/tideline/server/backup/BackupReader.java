package tideline.server.backup;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteReader;
import tideline.clock.ClockMap;
import tideline.files.content.FileFolder;
import tideline.files.content.FileId;
import tideline.log.outbox.Parcel;

/** Reads what a {@link BackupWriter} wrote. */
public final class BackupReader {
    private static final int MOST_PART_BYTES = 64 << 20;

    private final InputStream in;
    private final Tap tap;
    private final CRC32 checksum = new CRC32();
    private final BackupHeader header;
    private ClockMap lastNeeds;
    private long filesRead;

    /** Is shown every byte that is read. */
    public interface Tap {
        void accept(byte[] bytes) throws IOException;
    }

    /** The bytes are not a whole, sound backup. */
    public static final class Unsound extends IOException {
        Unsound(String problem) {
            super(problem);
        }
    }

    public BackupReader(InputStream in, Tap tap) throws IOException {
        this.in = in;
        this.tap = tap;
        byte[] magic = in.readNBytes(BackupWriter.MAGIC.length);
        if (!Arrays.equals(magic, BackupWriter.MAGIC)) {
            throw new Unsound("this is not a Tideline backup");
        }
        tap.accept(magic);
        header = BackupHeader.readFrom(new ByteReader(part()));
        lastNeeds = header.map();
    }

    public BackupHeader header() {
        return header;
    }

    /** Null after the last. */
    public byte @Nullable [] nextChunk() throws IOException {
        byte[] chunk = part();
        return chunk.length == 0 ? null : chunk;
    }

    /**
     * Once the chunks have been read. Returns the files that lack some of their bytes.
     *
     * @param folder where to restore the files, or null only to check them
     * @param isSeed whether they are for another replica than the one that was saved
     */
    public List<FileId> readFiles(@Nullable FileFolder folder, boolean isSeed) throws IOException {
        return header.hasFiles() ? BackedUpFiles.read(this, folder, isSeed, () -> filesRead++) : List.of();
    }

    public long filesRead() {
        return filesRead;
    }

    /** Once the files have been read. Null after the last. */
    public @Nullable Parcel nextParcel() throws IOException {
        byte[] bytes = header.hasParcels() ? nextChunk() : null;
        if (bytes == null) {
            return null;
        }
        Parcel parcel = Parcel.readFrom(new ByteReader(bytes), lastNeeds);
        lastNeeds = parcel.needs();
        return parcel;
    }

    /** Checks the rest, from the first chunk on. Returns what {@link #readFiles} does. */
    public List<FileId> readToEnd() throws IOException {
        while (nextChunk() != null) {}
        List<FileId> damaged = readFiles(null, false);
        while (nextParcel() != null) {}
        return damaged;
    }

    byte[] part() throws IOException {
        ByteReader prefix = new ByteReader(exactly(2 * Integer.BYTES));
        int length = prefix.fixedInt();
        if (length >= 0 && length <= MOST_PART_BYTES) {
            byte[] bytes = exactly(length);
            checksum.update(bytes);
            if (prefix.fixedInt() == (int) checksum.getValue()) {
                return bytes;
            }
        }
        throw new Unsound("the backup is damaged: a checksum does not match");
    }

    private byte[] exactly(int length) throws IOException {
        byte[] bytes = in.readNBytes(length);
        if (bytes.length < length) {
            throw new Unsound("the backup ends too soon");
        }
        tap.accept(bytes);
        return bytes;
    }
}
