package tideline.server.api.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.SecureRandom;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tideline.record.UserName;

/**
 * What a replica knows of a user's token: whose it claims to be, and its hash. The token itself is {@code tlu_}, 256 random
 * bits and the user's name, both in URL-safe Base64. The name says which record to check it against.
 */
public record UserToken(String user, String hash) {
    private static final String PREFIX = "tlu_";
    private static final int RANDOM_BYTES = 32;
    private static final int ID_DIGITS = 16;
    private static final Pattern FORM = Pattern.compile(PREFIX + "[\\w-]{43}((?:[\\w-]{4}){0,21}(?:[\\w-]{2,3})?)");
    private static final Base64.Encoder BASE64 = Base64.getUrlEncoder().withoutPadding();
    private static final SecureRandom RANDOM = new SecureRandom();

    public static String newSecretFor(String user) {
        byte[] random = new byte[RANDOM_BYTES];
        RANDOM.nextBytes(random);
        return PREFIX + BASE64.encodeToString(random) + BASE64.encodeToString(user.getBytes(UTF_8));
    }

    /** What an admin knows the token by. It is part of the hash, and so says nothing of the token. */
    public String id() {
        return hash.substring(0, ID_DIGITS);
    }

    public static boolean isId(String text) {
        return text.matches("[0-9a-f]{" + ID_DIGITS + "}");
    }

    /** True also of one that has been cut short, which must not pass for no token where none is needed. */
    static boolean isMeant(String secret) {
        return secret.startsWith(PREFIX);
    }

    /** Null if the secret has another form. */
    public static @Nullable UserToken of(String secret) {
        Matcher parts = FORM.matcher(secret);
        String user = parts.matches() ? new String(Base64.getUrlDecoder().decode(parts.group(1)), UTF_8) : "";
        return UserName.isLegal(user) ? new UserToken(user, Tokens.hash(secret)) : null;
    }
}
