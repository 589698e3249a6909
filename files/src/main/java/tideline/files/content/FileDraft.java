package tideline.files.content;

import java.security.MessageDigest;
import java.util.HexFormat;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.Checksums;
import tideline.base.disk.Disk;

/**
 * An upload on its way to the disk, whose name is not known until its last byte. Closing it deletes it, unless it has been
 * renamed, and so does the next start. It blocks, and is for one thread.
 */
public final class FileDraft implements AutoCloseable {
    public static final String SUFFIX = ".upload";

    /** One sync of gigabytes would hold up the log's, on the same disk. */
    public static final int SYNC_EVERY_BYTES = 16 << 20;

    private final Disk disk;
    private final String name;
    private final Disk.File file;
    private final MessageDigest wholeHash = Checksums.sha256();
    private final MessageDigest chunkHash = Checksums.sha256();
    private final ByteWriter hashList = new ByteWriter();
    private long sizeBytes;

    /** @param number differs from that of every other draft of this process */
    public FileDraft(Disk disk, long number) {
        this.disk = disk;
        name = number + SUFFIX;
        file = disk.open(name);
    }

    public String name() {
        return name;
    }

    public long sizeBytes() {
        return sizeBytes;
    }

    /** If the disk is full, nothing has changed, and the same bytes may be given again. */
    public void append(byte[] bytes) {
        file.write(sizeBytes, bytes);
        for (int at = 0; at < bytes.length; ) {
            int length = (int) Math.min(bytes.length - at, FileId.MAX_CHUNK_BYTES - sizeBytes % FileId.MAX_CHUNK_BYTES);
            chunkHash.update(bytes, at, length);
            at += length;
            sizeBytes += length;
            if (sizeBytes % FileId.MAX_CHUNK_BYTES == 0) {
                hashList.raw(chunkHash.digest());
            }
            if (sizeBytes % SYNC_EVERY_BYTES == 0) {
                file.sync();
            }
        }
        wholeHash.update(bytes);
    }

    /** Adds the list of hashes, and syncs. */
    public FileId finish() {
        int chunkBytes = FileId.chunkBytesFor(sizeBytes);
        if (chunkBytes < FileId.MAX_CHUNK_BYTES) {
            hashList.clear();
            for (long at = 0; at < sizeBytes; at += chunkBytes) {
                hashList.raw(Checksums.sha256().digest(file.read(at, (int) Math.min(chunkBytes, sizeBytes - at))));
            }
        } else if (sizeBytes % chunkBytes != 0) {
            hashList.raw(chunkHash.digest());
        }
        byte[] list = hashList.toBytes();
        file.write(sizeBytes, list);
        file.sync();
        HexFormat hex = HexFormat.of();
        return FileId.of(
                hex.formatHex(wholeHash.digest()),
                hex.formatHex(Checksums.sha256().digest(list)),
                sizeBytes);
    }

    @Override
    public void close() {
        try (file) {
            disk.delete(name);
        }
    }
}
