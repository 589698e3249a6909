package tideline.client;

import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Objects;
import org.apache.hc.core5.net.URIAuthority;
import org.jspecify.annotations.Nullable;

/**
 * Where a replica's HTTP API is, and how to be let in.
 *
 * @param token a bearer token, if the replica asks for one
 * @param authority a PEM file with the fleet's CA, which needs https; without it, https trusts what the JDK trusts. A
 *     {@code revoked.pem} beside it is heeded.
 * @param replica the name that its certificate must have. Every replica's is good for 127.0.0.1, so give it there.
 * @param revocations further PEM files that list revoked certificates, if they are there
 * @param certificate the only certificate that is accepted, whoever signed it and whichever hosts it names
 */
public record Endpoint(
        URI url,
        @Nullable String token,
        @Nullable Path authority,
        @Nullable String replica,
        List<Path> revocations,
        @Nullable X509Certificate certificate) {
    public Endpoint {
        revocations = List.copyOf(revocations);
        if (hostOf(url) == null || !("http".equals(url.getScheme()) || "https".equals(url.getScheme()))) {
            throw new IllegalArgumentException("'" + url + "' is not an address like http://127.0.0.1:7400");
        }
        if (url.getScheme().equals("http") && (authority != null || certificate != null)) {
            throw new IllegalArgumentException("'" + url
                    + "' is plain HTTP, where no certificate is checked and a token goes in the clear."
                    + " Write https://, or give no certificate to trust");
        }
    }

    public Endpoint(URI url, @Nullable String token, @Nullable Path authority) {
        this(url, token, authority, null, List.of(), null);
    }

    /** Takes a URL, or a bare {@code host:port}, which is plain HTTP until it is {@link #trusting} an authority. */
    public static Endpoint at(String address) {
        return new Endpoint(URI.create(address.contains("://") ? address : "http://" + address), null, null);
    }

    public Endpoint withToken(@Nullable String token) {
        return new Endpoint(url, token, authority, replica, revocations, certificate);
    }

    /** With an authority, the endpoint speaks only HTTPS, whichever scheme it had. */
    public Endpoint trusting(@Nullable Path authority) {
        return new Endpoint(authority == null ? url : overTls(), token, authority, replica, revocations, certificate);
    }

    public Endpoint named(@Nullable String replica) {
        return new Endpoint(url, token, authority, replica, revocations, certificate);
    }

    public Endpoint heeding(List<Path> revocations) {
        return new Endpoint(url, token, authority, replica, revocations, certificate);
    }

    /** With a certificate, the endpoint speaks only HTTPS, whichever scheme it had. */
    public Endpoint pinning(@Nullable X509Certificate certificate) {
        return new Endpoint(certificate == null ? url : overTls(), token, authority, replica, revocations, certificate);
    }

    /** The name or address in the URL, without its port. */
    public String host() {
        return Objects.requireNonNull(hostOf(url));
    }

    private URI overTls() {
        return URI.create("https:" + url.getRawSchemeSpecificPart());
    }

    /** {@link URI#getHost} goes by RFC 2396, which allows no underscore. DNS does, and containers are often named so. */
    private static @Nullable String hostOf(URI url) {
        try {
            URIAuthority authority = URIAuthority.create(url.getRawAuthority());
            return authority == null || authority.getHostName().isEmpty() ? null : authority.getHostName();
        } catch (URISyntaxException | IllegalArgumentException ignored) {
            return null;
        }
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
