package tideline.server.certs;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.Checksums;
import tideline.sync.host.Signatures.Signature;

/** Neighbours that leave a tunnel bring the same signed parcels at the same moment. This verifies each once. Thread-safe. */
final class RecentVerifications {
    /** Two of the largest offers. At this bound all are forgotten. */
    private static final int MOST_REMEMBERED = 8_192;

    private final Map<ByteBuffer, Boolean> byDigest = new ConcurrentHashMap<>();

    /** Waits if another thread is verifying the same signature of the same statement. */
    boolean isGood(byte[] statement, Signature signature, BooleanSupplier verify) {
        MessageDigest digest = Checksums.sha256();
        digest.update(new ByteWriter()
                .sized(signature.certificate())
                .sized(signature.value())
                .toBytes());
        if (byDigest.size() >= MOST_REMEMBERED) {
            byDigest.clear();
        }
        return byDigest.computeIfAbsent(ByteBuffer.wrap(digest.digest(statement)), _ -> verify.getAsBoolean());
    }
}
