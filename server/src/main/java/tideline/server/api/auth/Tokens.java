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
import tideline.server.http.Request;
import tideline.server.http.Response;

/** The anonymous tokens. Secrets are looked up by their hash, so that the time a refusal takes says nothing about them. */
public final class Tokens {
    /** Each includes those before it. */
    public enum Access {
        PUBLIC,
        READ,
        WRITE,
        ADMIN;

        public boolean includes(Access other) {
            return compareTo(other) >= 0;
        }
    }

    private static final Pattern LINE = Pattern.compile("(read|write|admin)\\s+([!-~]{16,512})");

    private final Map<String, Caller> byHash;

    /** A change to the file makes new {@code Tokens}, so a token that is withdrawn takes its tickets with it. */
    private final Tickets tickets = new Tickets(System::nanoTime);

    /** What stands in for tokens, on a replica that has none. */
    private final @Nullable SameOriginPolicy withoutSecret;

    private Tokens(Map<String, Caller> byHash, @Nullable SameOriginPolicy withoutSecret) {
        this.byHash = byHash;
        this.withoutSecret = withoutSecret;
    }

    /** Lets everybody do everything, except for other sites' web pages. */
    public static Tokens noneNeeded(SameOriginPolicy policy) {
        return new Tokens(Map.of(), policy);
    }

    public static Tokens parse(Path file, String text) throws IOException {
        Map<String, Caller> byHash = new HashMap<>();
        secretsIn(file, text).forEach((secret, access) -> byHash.put(hash(secret), Caller.anonymous(access)));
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

    /** A ticket stands for the token with which it was asked for. */
    public Response issueTicket(Caller caller) {
        return JsonOutput.object(200, json -> {
            json.writeStringField("ticket", tickets.issue(caller.token()));
            json.writeNumberField("expires_in_seconds", Tickets.LIFETIME.toSeconds());
        });
    }

    /** Null if this replica asks for tokens. Otherwise it throws for a page from another site. */
    @Nullable
    Caller callerWithoutToken(Request request) {
        if (withoutSecret == null) {
            return null;
        }
        withoutSecret.admit(request);
        return Caller.anonymous(Access.ADMIN);
    }

    @Nullable
    Caller callerWith(String hash) {
        return byHash.get(hash);
    }

    Tickets tickets() {
        return tickets;
    }

    static String hash(String secret) {
        return HexFormat.of().formatHex(Checksums.sha256().digest(secret.getBytes(UTF_8)));
    }
}
