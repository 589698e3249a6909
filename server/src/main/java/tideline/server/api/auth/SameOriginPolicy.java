package tideline.server.api.auth;

import io.netty.util.NetUtil;
import java.util.Collection;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import tideline.server.http.Problem;
import tideline.server.http.Request;

/**
 * Keeps other sites' web pages out of a replica that asks for no token.
 *
 * <p>A browser names the page's site in {@code Origin}, which must be the replica itself or an allowed origin. That is not enough: a site
 * can point its own DNS name at the replica (<i>DNS rebinding</i>), and then the browser takes the two for one. But
 * that name is then in {@code Host}, so only names that no stranger can point here are accepted.
 */
public final class SameOriginPolicy {
    private static final Pattern PORT_AND_ROOT = Pattern.compile("\\.?(:[0-9]*)?$");
    private static final Pattern LOCALHOST = Pattern.compile("(.+\\.)?localhost");

    /** Public DNS has none of these. Only somebody on the same network can answer for them. */
    private static final Pattern PRIVATE_NAME = Pattern.compile("[^.]+|.+\\.(local|internal|home\\.arpa)");

    private final Set<String> ownNames;
    private final AllowedOrigins allowedOrigins;
    private final boolean trustsNetwork;

    /** @param trustsNetwork whether anybody on the local network may call the replica anyway */
    public SameOriginPolicy(Collection<String> ownNames, AllowedOrigins allowedOrigins, boolean trustsNetwork) {
        this.ownNames = ownNames.stream().map(SameOriginPolicy::nameIn).collect(Collectors.toSet());
        this.allowedOrigins = allowedOrigins;
        this.trustsNetwork = trustsNetwork;
    }

    void admit(Request request) {
        String host = request.header("Host");
        if (host != null && !isOwn(nameIn(host))) {
            throw new Problem(
                    403,
                    "This replica does not know itself as " + Problem.quote(host)
                            + ". Call it by its address, or start it with --allow-host or --tokens.");
        }
        if (isOtherSite(request, allowedOrigins)) {
            throw otherSite();
        }
    }

    static Problem otherSite() {
        return new Problem(403, "Pages from other sites may not call this replica, unless --allow-origin names them.");
    }

    private boolean isOwn(String name) {
        return NetUtil.isValidIpV4Address(name)
                || NetUtil.isValidIpV6Address(name)
                || ownNames.contains(name)
                || LOCALHOST.matcher(name).matches()
                || (trustsNetwork && PRIVATE_NAME.matcher(name).matches());
    }

    static boolean isOtherSite(Request request, AllowedOrigins allowed) {
        String origin = request.header("Origin");
        return origin != null && !origin.endsWith("://" + request.header("Host")) && !allowed.contains(origin);
    }

    private static String nameIn(String host) {
        return PORT_AND_ROOT.matcher(host).replaceFirst("").toLowerCase(Locale.ROOT);
    }
}
