package tideline.server.api.auth;

import java.util.Collection;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The web sites whose pages may call this replica, each spelt as a browser spells it in {@code Origin}. */
public record AllowedOrigins(Set<String> origins) {
    public static final String ANY = "*";

    /** Any scheme, since an application in a web view has one of its own, such as capacitor://localhost. */
    private static final Pattern ORIGIN =
            Pattern.compile("[a-z][a-z0-9+.-]*://([a-z0-9._-]+|\\[[0-9a-f:.]+])(:[0-9]+)?");

    /** @throws IllegalArgumentException for one that no browser would ever send */
    public static AllowedOrigins parse(Collection<String> given) {
        return new AllowedOrigins(given.stream().map(AllowedOrigins::normalise).collect(Collectors.toSet()));
    }

    boolean contains(@Nullable String origin) {
        return origin != null && (origins.contains(origin) || origins.contains(ANY));
    }

    private static String normalise(String given) {
        String origin = given.strip()
                .toLowerCase(Locale.ROOT)
                .replaceFirst("/$", "")
                .replaceFirst("^(http://.*):80$", "$1")
                .replaceFirst("^(https://.*):443$", "$1");
        if (!origin.equals(ANY) && !ORIGIN.matcher(origin).matches()) {
            throw new IllegalArgumentException(
                    given + " is not an origin such as https://crew.example:8443, with no path");
        }
        return origin;
    }
}
