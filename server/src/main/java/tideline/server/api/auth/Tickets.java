package tideline.server.api.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HexFormat;
import java.util.function.LongSupplier;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * Short-lived stand-ins for a read token. A browser's {@code EventSource} can send no header, so its credential goes in
 * the URL, and URLs end up in logs and histories.
 *
 * <p>A ticket is the time at which it was issued, and a MAC of that. So nothing is stored, however many are asked for.
 * The key lives only in this object, and the time is monotonic, since a train's wall clock may jump.
 */
final class Tickets {
    static final Duration LIFETIME = Duration.ofSeconds(60);

    private static final String ALGORITHM = "HmacSHA256";
    private static final int TIME_DIGITS = 16;

    private final LongSupplier nanoTime;
    private final byte[] key = new byte[32];

    Tickets(LongSupplier nanoTime) {
        this.nanoTime = nanoTime;
        new SecureRandom().nextBytes(key);
    }

    String issue() {
        return signed(HexFormat.of().toHexDigits(nanoTime.getAsLong()));
    }

    boolean isValid(String ticket) {
        String time = ticket.substring(0, Math.min(TIME_DIGITS, ticket.length()));
        return MessageDigest.isEqual(signed(time).getBytes(UTF_8), ticket.getBytes(UTF_8))
                && nanoTime.getAsLong() - HexFormat.fromHexDigitsToLong(time) <= LIFETIME.toNanos();
    }

    private String signed(String time) {
        try {
            Mac mac = Mac.getInstance(ALGORITHM);
            mac.init(new SecretKeySpec(key, ALGORITHM));
            return time + HexFormat.of().formatHex(mac.doFinal(time.getBytes(UTF_8)));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK has " + ALGORITHM, e);
        }
    }
}
