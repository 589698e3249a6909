package tideline.files.content;

import java.security.MessageDigest;
import java.util.HexFormat;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.Checksums;

/** Works out a file's id as its bytes pass, and keeps none of them. It is for one thread. */
public final class FileHasher {
    private final int chunkBytes;
    private final MessageDigest wholeHash = Checksums.sha256();
    private final MessageDigest chunkHash = Checksums.sha256();
    private final ByteWriter hashList = new ByteWriter();
    private long sizeBytes;

    /** @param expectedBytes sets the size of the chunks, so the id is right only for a file that has chunks of that size */
    public FileHasher(long expectedBytes) {
        chunkBytes = FileId.chunkBytesFor(expectedBytes);
    }

    public long sizeBytes() {
        return sizeBytes;
    }

    public void append(byte[] bytes) {
        for (int at = 0; at < bytes.length; ) {
            int length = (int) Math.min(bytes.length - at, chunkBytes - sizeBytes % chunkBytes);
            chunkHash.update(bytes, at, length);
            at += length;
            sizeBytes += length;
            if (sizeBytes % chunkBytes == 0) {
                hashList.raw(chunkHash.digest());
            }
        }
        wholeHash.update(bytes);
    }

    /** Once, after the last byte. */
    public FileId finish() {
        if (sizeBytes % chunkBytes != 0) {
            hashList.raw(chunkHash.digest());
        }
        HexFormat hex = HexFormat.of();
        return FileId.of(
                hex.formatHex(wholeHash.digest()),
                hex.formatHex(Checksums.sha256().digest(hashList())),
                sizeBytes);
    }

    /** Whole only after {@link #finish}. */
    public byte[] hashList() {
        return hashList.toBytes();
    }
}
