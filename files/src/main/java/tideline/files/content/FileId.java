package tideline.files.content;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.Checksums;

/**
 * Names a file's contents by their SHA-256, their root and their size. All three count, so a peer that lies about one of
 * them only makes another file, and cannot spoil this one.
 *
 * <p>Chunk 0 is the list of the SHA-256 hashes of the other chunks, and the root is the SHA-256 of that list. The contents
 * are chunks 1 and up.
 */
public final class FileId implements Comparable<FileId> {
    public static final long MAX_BYTES = 4L << 30;
    public static final int GROUPS = 1 << 12;
    public static final int HASH_BYTES = 32;
    public static final int HASH_LIST = 0;
    public static final int MAX_CHUNK_BYTES = 256 << 10;

    private static final int MIN_CHUNK_BYTES = 1 << 10;
    private static final HexFormat HEX = HexFormat.of();

    private final byte[] hashAndRoot;

    private final long sizeBytes;

    private FileId(byte[] hashAndRoot, long sizeBytes) {
        this.hashAndRoot = hashAndRoot;
        this.sizeBytes = sizeBytes;
    }

    static FileId of(String hashHex, String rootHex, long sizeBytes) {
        return new FileId(HEX.parseHex(hashHex + rootHex), sizeBytes);
    }

    /** A small file has a few chunks too, so that it can be repaired from two damaged copies. */
    static int chunkBytesFor(long sizeBytes) {
        return Math.clamp(Long.highestOneBit(sizeBytes / 4), MIN_CHUNK_BYTES, MAX_CHUNK_BYTES);
    }

    public String hashHex() {
        return HEX.formatHex(hashAndRoot, 0, HASH_BYTES);
    }

    public String rootHex() {
        return HEX.formatHex(hashAndRoot, HASH_BYTES, 2 * HASH_BYTES);
    }

    byte[] root() {
        return Arrays.copyOfRange(hashAndRoot, HASH_BYTES, 2 * HASH_BYTES);
    }

    /** The first 64 bits of the hash. */
    public long shortHash() {
        return ByteBuffer.wrap(hashAndRoot).getLong();
    }

    /** Files are stored, placed on depots and compared in groups, by the first bits of their hashes. */
    public int group() {
        return groupOf(shortHash());
    }

    public static int groupOf(long shortHash) {
        return (int) (shortHash >>> (Long.numberOfLeadingZeros(GROUPS) + 1));
    }

    /** 64 bits that depend on the whole id. Unlike the short hash, a peer that lies cannot choose them. */
    public long fingerprint() {
        var id = new ByteWriter();
        writeTo(id);
        return ByteBuffer.wrap(Checksums.sha256().digest(id.toBytes())).getLong();
    }

    public long sizeBytes() {
        return sizeBytes;
    }

    /** 0 for an empty file. */
    public int lastChunk() {
        return (int) Math.ceilDiv(sizeBytes, chunkBytesFor(sizeBytes));
    }

    public int chunkAt(long offset) {
        return 1 + (int) (offset / chunkBytesFor(sizeBytes));
    }

    /** On a disk the list of hashes follows the contents. */
    public long offsetOf(int chunk) {
        return chunk == HASH_LIST ? sizeBytes : (chunk - 1L) * chunkBytesFor(sizeBytes);
    }

    public int lengthOf(int chunk) {
        return chunk == HASH_LIST
                ? lastChunk() * HASH_BYTES
                : (int) Math.min(chunkBytesFor(sizeBytes), sizeBytes - offsetOf(chunk));
    }

    public void writeTo(ByteWriter out) {
        out.raw(hashAndRoot).varLong(sizeBytes);
    }

    public static FileId readFrom(ByteReader in) {
        return new FileId(in.raw(2 * HASH_BYTES), in.upTo(MAX_BYTES));
    }

    @Override
    public int compareTo(FileId other) {
        int byHash = Arrays.compareUnsigned(hashAndRoot, other.hashAndRoot);
        return byHash != 0 ? byHash : Long.compare(sizeBytes, other.sizeBytes);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof FileId id && compareTo(id) == 0;
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(hashAndRoot);
    }

    @Override
    public String toString() {
        return FileReference.HASH_PREFIX + hashHex();
    }
}
