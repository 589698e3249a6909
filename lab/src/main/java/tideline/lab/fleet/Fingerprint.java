package tideline.lab.fleet;

import java.io.IOException;
import java.io.InputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** The hash and size of an export. Replicas with the same records, tags and conflicts have equal fingerprints. */
public record Fingerprint(String hash, long records, long bytes) {
    private static final int HASH_BYTES_KEPT = 16;

    static Fingerprint of(InputStream export) throws IOException {
        MessageDigest digest = sha256();
        byte[] buffer = new byte[64 << 10];
        long records = 0;
        long bytes = 0;
        for (int count; (count = export.read(buffer)) >= 0; bytes += count) {
            digest.update(buffer, 0, count);
            for (int i = 0; i < count; i++) {
                records += buffer[i] == '\n' ? 1 : 0;
            }
        }
        return new Fingerprint(HexFormat.of().formatHex(digest.digest(), 0, HASH_BYTES_KEPT), records, bytes);
    }

    private static MessageDigest sha256() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JDK has SHA-256", e);
        }
    }
}
