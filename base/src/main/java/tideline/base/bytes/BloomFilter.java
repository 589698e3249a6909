package tideline.base.bytes;

import java.util.zip.CRC32C;

/** A Bloom filter of 64-bit hashes. A key's four bits share one word, so a test costs one cache miss. */
public final class BloomFilter {
    private final long[] words;

    public BloomFilter(int keys, int bitsAKey) {
        words = new long[(int) ((long) keys * bitsAKey / Long.SIZE) + 1];
    }

    public void add(long hash) {
        words[wordOf(hash)] |= bitsOf(hash);
    }

    public long sizeBytes() {
        return (long) Long.BYTES * words.length;
    }

    public static long hash(byte[] bytes, int from, int until) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, from, until - from);
        return checksum.getValue() * 0x9e3779b97f4a7c15L;
    }

    public boolean mayHold(long hash) {
        return (~words[wordOf(hash)] & bitsOf(hash)) == 0;
    }

    private int wordOf(long hash) {
        return (int) (((hash >>> 32) * words.length) >>> 32);
    }

    private static long bitsOf(long hash) {
        return (1L << (hash >>> 8)) | (1L << (hash >>> 14)) | (1L << (hash >>> 20)) | (1L << (hash >>> 26));
    }
}
