package tideline.server.api.auth;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.Checksums;
import tideline.base.text.UserText;
import tideline.server.api.json.JsonOutput;
import tideline.server.http.Problem;
import tideline.server.http.Request;
import tideline.server.http.Response;

/** Who may do what. Secrets are looked up by their hash, so that the time a refusal takes says nothing about them. */
public final class Tokens {
    /** Each includes those before it. */
    public enum Access {
        PUBLIC,
        READ,
        WRITE,
        ADMIN
    }

    private static final Pattern LINE = Pattern.compile("(read|write|admin)\\s+([!-~]{16,512})");
    private static final String BEARER = "Bearer ";

    private final Map<String, Access> byHash;

    /** A change to the file makes new {@code Tokens}, so a token that is withdrawn takes its tickets with it. */
    private final Tickets tickets = new Tickets(System::nanoTime);

    /** What stands in for tokens, on a replica that has none. */
    private final @Nullable SameOriginPolicy withoutSecret;

    private Tokens(Map<String, Access> byHash, @Nullable SameOriginPolicy withoutSecret) {
        this.byHash = byHash;
        this.withoutSecret = withoutSecret;
    }

    /** Lets everybody do everything, except for other sites' web pages. */
    public static Tokens noneNeeded(SameOriginPolicy policy) {
        return new Tokens(Map.of(), policy);
    }

    public static Tokens parse(Path file, String text) throws IOException {
        Map<String, Access> byHash = new HashMap<>();
        secretsIn(file, text).forEach((secret, access) -> byHash.put(hash(secret), access));
        return new Tokens(byHash, null);
    }

    /** Reads lines such as {@code write SECRET}. Blank lines and those that start with '#' are skipped. */
    public static Map<String, Access> secretsIn(Path file) throws IOException {
        // Secrets are ASCII, so the encoding of the comments does not matter.
        return secretsIn(file, UserText.read(file, ISO_8859_1));
    }

    private static Map<String, Access> secretsIn(Path file, String text) throws IOException {
        Map<String, Access> secrets = new HashMap<>();
        List<String> lines = text.lines().toList();
        for (int i = 0; i < lines.size(); i++) {
            String line = lines.get(i).strip();
            Matcher entry = LINE.matcher(line);
            if (entry.matches()) {
                secrets.put(entry.group(2), Access.valueOf(entry.group(1).toUpperCase(Locale.ROOT)));
            } else if (!line.isEmpty() && !line.startsWith("#")) {
                throw new IOException("line " + (i + 1) + " of " + file
                        + " should be read, write or admin, and then a secret of at least 16 characters");
            }
        }
        return secrets;
    }

    /** @param ticket one that was given to a call which takes tickets */
    public void admit(Request request, Access needed, @Nullable String ticket) {
        if (needed == Access.PUBLIC) {
            return;
        }
        if (withoutSecret != null) {
            withoutSecret.admit(request);
        } else if (ticket == null || needed != Access.READ) {
            require(needed, request.header("Authorization"));
        } else if (!tickets.isValid(ticket)) {
            throw unauthorised("The ticket has expired, or is not this replica's. Get another from POST /v1/tickets.");
        }
    }

    public Response issueTicket() {
        return JsonOutput.object(200, json -> {
            json.writeStringField("ticket", tickets.issue());
            json.writeNumberField("expires_in_seconds", Tickets.LIFETIME.toSeconds());
        });
    }

    private void require(Access needed, @Nullable String authorization) {
        Access granted = authorization != null && authorization.regionMatches(true, 0, BEARER, 0, BEARER.length())
                ? byHash.get(hash(authorization.substring(BEARER.length()).strip()))
                : null;
        if (granted == null) {
            throw unauthorised("Send a valid token, as 'Authorization: Bearer TOKEN'.");
        }
        if (granted.compareTo(needed) < 0) {
            throw new Problem(403, "Use a token with " + needed.name().toLowerCase(Locale.ROOT) + " access for this.");
        }
    }

    private static Problem unauthorised(String advice) {
        return new Problem(401, advice, Map.of("WWW-Authenticate", "Bearer realm=\"tideline\""));
    }

    private static String hash(String secret) {
        return HexFormat.of().formatHex(Checksums.sha256().digest(secret.getBytes(UTF_8)));
    }
}
