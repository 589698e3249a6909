package tideline.client;

import java.net.URI;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Where a replica's HTTP API is, and how to be let in.
 *
 * @param token a bearer token, if the replica asks for one
 * @param authority a PEM file with the fleet's CA; without it, https trusts what the JDK trusts
 */
public record Endpoint(
        URI url, @Nullable String token, @Nullable Path authority) {
    public Endpoint {
        if (url.getHost() == null || !("http".equals(url.getScheme()) || "https".equals(url.getScheme()))) {
            throw new IllegalArgumentException("'" + url + "' is not an address like http://127.0.0.1:7400");
        }
    }

    /** Takes a URL, or a bare {@code host:port} for plain HTTP. */
    public static Endpoint at(String address) {
        return new Endpoint(URI.create(address.contains("://") ? address : "http://" + address), null, null);
    }

    public Endpoint withToken(@Nullable String token) {
        return new Endpoint(url, token, authority);
    }

    public Endpoint trusting(@Nullable Path authority) {
        return new Endpoint(url, token, authority);
    }

    /** Not empty if a proxy serves the replica under a path. */
    String pathPrefix() {
        String path = url.getRawPath();
        return path.endsWith("/") ? path.substring(0, path.length() - 1) : path;
    }

    /** Leaves the token out, since this ends up in messages and logs. */
    @Override
    public String toString() {
        return url.toString();
    }
}
