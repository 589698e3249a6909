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
import org.jspecify.annotations.Nullable;

/**
 * Short-lived stand-ins for a token, for reading. A browser's {@code EventSource} can send no header, so its credential goes in
 * the URL, and URLs end up in logs and histories.
 *
 * <p>A ticket is the time at which it was issued, a MAC, and for a user the hash of the token and the name. So nothing is
 * stored, however many are asked for, and a ticket has the rights that its user has at the moment.
 * The key lives only in this object, and the time is monotonic, since a train's wall clock may jump.
 */
final class Tickets {
    static final Duration LIFETIME = Duration.ofSeconds(60);

    private static final String ALGORITHM = "HmacSHA256";
    private static final int TIME_DIGITS = 16;
    private static final int HASH_DIGITS = 64;
    private static final int USER_FROM = TIME_DIGITS + HASH_DIGITS;

    private final LongSupplier nanoTime;
    private final byte[] key = new byte[32];

    Tickets(LongSupplier nanoTime) {
        this.nanoTime = nanoTime;
        new SecureRandom().nextBytes(key);
    }

    /** @param token null for an anonymous one */
    String issue(@Nullable UserToken token) {
        String user = token == null
                ? ""
                : token.hash() + HexFormat.of().formatHex(token.user().getBytes(UTF_8));
        return signed(HexFormat.of().toHexDigits(nanoTime.getAsLong()), user);
    }

    static boolean namesUser(String ticket) {
        return ticket.length() > USER_FROM;
    }

    /** For a valid ticket. Null if it is anonymous. */
    static @Nullable UserToken tokenOf(String ticket) {
        if (!namesUser(ticket)) {
            return null;
        }
        byte[] name = HexFormat.of().parseHex(ticket, USER_FROM + HASH_DIGITS, ticket.length());
        return new UserToken(new String(name, UTF_8), ticket.substring(USER_FROM, USER_FROM + HASH_DIGITS));
    }

    boolean isValid(String ticket) {
        String time = ticket.substring(0, Math.min(TIME_DIGITS, ticket.length()));
        String user = namesUser(ticket) ? ticket.substring(USER_FROM) : "";
        return MessageDigest.isEqual(signed(time, user).getBytes(UTF_8), ticket.getBytes(UTF_8))
                && nanoTime.getAsLong() - HexFormat.fromHexDigitsToLong(time) <= LIFETIME.toNanos();
    }

    private String signed(String time, String user) {
        try {
            Mac mac = Mac.getInstance(ALGORITHM);
            mac.init(new SecretKeySpec(key, ALGORITHM));
            return time + HexFormat.of().formatHex(mac.doFinal((time + user).getBytes(UTF_8))) + user;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK has " + ALGORITHM, e);
        }
    }
}
