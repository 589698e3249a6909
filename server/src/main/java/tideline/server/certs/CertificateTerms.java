package tideline.server.certs;

import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.sync.model.Role;

/**
 * What a replica's certificate says besides its name. The role is one of its alternative names, the URI {@code
 * tideline:depot} or {@code tideline:train}.
 *
 * @param role null if it states none, as those of release 0.3.0 and earlier do not
 * @param hosts the further names by which HTTPS clients may know the replica
 */
public record CertificateTerms(@Nullable Role role, List<String> hosts, Duration validity) {
    /** A train's wall clock may be well behind that of the machine which issues its certificate. */
    static final Duration BACKDATING = Duration.ofDays(30);

    /** Every certificate is good for these, and for its replica's name. */
    static final List<String> LOOPBACK = List.of("localhost", "127.0.0.1", "0:0:0:0:0:0:0:1");

    private static final Duration USUAL_VALIDITY = Duration.ofDays(730);

    /** Of a certificate that was issued without a role, and of which no copy is left. */
    static final CertificateTerms UNKNOWN = new CertificateTerms(null, List.of(), USUAL_VALIDITY);

    // The kinds of alternative name, as X.509 numbers them.
    private static final int DNS_NAME = 2;
    private static final int URI = 6;
    private static final int IP_ADDRESS = 7;

    /** What an operator asks for. Whatever is null stays as it is in the replica's last certificate. */
    public record Request(
            @Nullable Role role,
            @Nullable List<String> hosts,
            @Nullable Duration validity) {
        /** @param last null for a new name */
        CertificateTerms resolve(String name, @Nullable CertificateTerms last) {
            CertificateTerms kept = last != null
                    ? last
                    : new CertificateTerms(
                            name.startsWith("depot") ? Role.DEPOT : Role.TRAIN, List.of(), USUAL_VALIDITY);
            return new CertificateTerms(
                    role != null ? role : kept.role,
                    Objects.requireNonNullElse(hosts, kept.hosts),
                    Objects.requireNonNullElse(validity, kept.validity));
        }
    }

    static CertificateTerms of(X509Certificate certificate) throws CertificateException {
        String name = Credentials.nameIn(certificate);
        List<String> hosts = Stream.concat(namesIn(certificate, DNS_NAME), namesIn(certificate, IP_ADDRESS))
                .filter(host -> !host.equals(name) && !LOOPBACK.contains(host))
                .toList();
        Duration validity = Duration.between(
                certificate.getNotBefore().toInstant().plus(BACKDATING),
                certificate.getNotAfter().toInstant());
        return new CertificateTerms(roleIn(certificate), hosts, validity.isPositive() ? validity : USUAL_VALIDITY);
    }

    public static @Nullable Role roleIn(X509Certificate certificate) throws CertificateException {
        List<String> uris = namesIn(certificate, URI).toList();
        // One that states both gets the lesser rights.
        return Stream.of(Role.TRAIN, Role.DEPOT)
                .filter(role -> uris.contains(uriOf(role)))
                .findFirst()
                .orElse(null);
    }

    static String uriOf(Role role) {
        return "tideline:" + role;
    }

    private static Stream<String> namesIn(X509Certificate certificate, int kind) throws CertificateException {
        Collection<List<?>> names = certificate.getSubjectAlternativeNames();
        return Stream.ofNullable(names)
                .flatMap(Collection::stream)
                .filter(name -> name.getFirst().equals(kind))
                .map(name -> name.get(1).toString());
    }
}
