package tideline.clock;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.function.LongUnaryOperator;

/** Hashes a clock together with all its ancestors, as a commit's id does in Git. Peers compare these. For one thread. */
final class Fingerprinter {
    private final MessageDigest sha256;
    private final ByteBuffer buffer = ByteBuffer.allocate(Long.BYTES);

    Fingerprinter() {
        try {
            sha256 = MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    /** The writer's name is left out, since it changes nothing about which writes a map stands for. */
    long of(Clock clock, LongUnaryOperator fingerprintOfParent) {
        add(clock.id());
        for (Tag parent : clock.parents()) {
            add(fingerprintOfParent.applyAsLong(parent.clock()));
            add(parent.tick());
        }
        return ByteBuffer.wrap(sha256.digest()).getLong();
    }

    private void add(long number) {
        sha256.update(buffer.putLong(0, number).array());
    }
}
