package tideline.lab.fleet;

import java.io.IOException;
import java.io.InputStream;
import java.security.MessageDigest;
import java.util.HexFormat;
import tideline.base.bytes.Checksums;

/** The hash and size of an export. Replicas with the same records, tags and conflicts have equal fingerprints. */
public record Fingerprint(String hash, long records, long bytes) {
    private static final int HASH_BYTES_KEPT = 16;

    static Fingerprint of(InputStream export) throws IOException {
        MessageDigest digest = Checksums.sha256();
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
}
