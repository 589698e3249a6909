package tideline.server;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.server.api.auth.AllowedOrigins;
import tideline.server.api.auth.SameOriginPolicy;
import tideline.server.api.auth.Tokens;
import tideline.server.certs.Credentials;
import tideline.server.certs.HttpsCertificate;
import tideline.server.certs.RevocationStore;
import tideline.server.net.Address;
import tideline.server.net.HandshakeRecords;
import tideline.sync.host.Revocations;
import tideline.sync.host.Signatures;
import tideline.sync.model.ReplicaSettings;
import tideline.sync.model.Role;

/** Keeps strangers out: refuses a start that would leave a door open, and holds the certificates and tokens. */
final class AccessGuard {
    private static final Path KERNEL_HOST_NAME = Path.of("/proc/sys/kernel/hostname");

    private final boolean httpTls;
    private final RevocationStore revocations;
    private final @Nullable WatchedFiles<Credentials> credentials;
    private final @Nullable WatchedFiles<Tokens> tokens;
    private final @Nullable WatchedFiles<HttpsCertificate> httpCertificate;
    private final AllowedOrigins origins;
    private final Tokens noTokens;

    AccessGuard(Config config) throws StartupException {
        requireNothingExposed(config);
        Path tls = config.security().tls();
        Path tokenFile = config.security().tokens();
        httpTls = config.security().httpTls();
        revocations = revocationsIn(config.data());
        credentials =
                tls == null ? null : watch("certificates", Credentials.files(tls), _ -> read(tls, config.replica()));
        tokens = tokenFile == null
                ? null
                : watch(
                        "tokens",
                        List.of(tokenFile),
                        read -> Tokens.parse(tokenFile, read.getFirst().require()));
        httpCertificate = config.security().httpCertificate() instanceof Config.CertificateFiles(Path chain, Path key)
                ? watch("HTTPS certificate files", List.of(chain, key), _ -> HttpsCertificate.read(chain, key))
                : null;
        origins = allowedOrigins(config.security());
        noTokens = Tokens.noneNeeded(new SameOriginPolicy(
                ownNames(config), origins, config.security().insecure()));
    }

    /** Null if links go without TLS. */
    @Nullable
    Supplier<Credentials> credentials() {
        return credentials;
    }

    /** Of whichever certificate ends first. */
    @Nullable
    Instant certificateExpiry() {
        return Stream.of(
                        credentials == null ? null : credentials.get().expiry(),
                        httpCertificate == null ? null : httpCertificate.get().expiry())
                .filter(Objects::nonNull)
                .min(Comparator.naturalOrder())
                .orElse(null);
    }

    Revocations revocations() {
        return credentials == null ? Revocations.NONE : revocations;
    }

    /** Null without TLS. The answer changes when the certificate does. */
    @Nullable
    Signatures signatures() {
        return credentials == null ? null : credentials.get().signatures();
    }

    List<byte[]> revocationsToBackUp() {
        return revocations.listsToBackUp();
    }

    int revokedCertificates() {
        return revocations.certificateCount();
    }

    /** Null unless changed files had to be ignored, or a revocation could not be saved. */
    @Nullable
    String warning() {
        if (revocations.hasUnsaved()) {
            return "the disk has refused the latest revocations, so a restart would forget them";
        }
        if (credentials != null && credentials.warning() instanceof String aboutCertificates) {
            return aboutCertificates;
        }
        if (tokens != null && tokens.warning() instanceof String aboutTokens) {
            return aboutTokens;
        }
        return httpCertificate == null ? null : httpCertificate.warning();
    }

    Tokens tokens() {
        return tokens == null ? noTokens : tokens.get();
    }

    AllowedOrigins origins() {
        return origins;
    }

    void secureClient(Channel channel) {
        if (https() instanceof SslContext context) {
            channel.pipeline().addFirst(context.newHandler(channel.alloc()));
            HandshakeRecords.guard(channel);
        }
    }

    /** Picks up files that have changed. Only once the data folder is locked, since revocations are saved there. */
    void refresh() {
        if (tokens != null) {
            tokens.refresh();
        }
        if (httpCertificate != null) {
            httpCertificate.refresh();
        }
        if (credentials != null) {
            credentials.refresh();
            revocations.save();
        }
    }

    private @Nullable SslContext https() {
        if (httpCertificate != null) {
            return httpCertificate.get().context();
        }
        return httpTls && credentials != null ? credentials.get().https() : null;
    }

    private Credentials read(Path tls, ReplicaSettings replica) throws IOException, GeneralSecurityException {
        // A stolen key must be shut out even while a renewal has left the folder's other files unusable.
        revocations.addListsIn(tls);
        var read = new Credentials(tls, replica.name(), revocations::isRevoked);
        if (read.signatures().self().role() instanceof Role stated && stated != replica.role()) {
            throw new CertificateException(
                    "the certificate is a %s's, and this replica is a %s: run `tideline certs issue --role %s %s`"
                            .formatted(stated, replica.role(), replica.role(), replica.name()));
        }
        revocations.adopt(read);
        return read;
    }

    private static RevocationStore revocationsIn(Path data) throws StartupException {
        try {
            return new RevocationStore(data);
        } catch (IOException e) {
            throw new StartupException(
                    e.getMessage()
                            + ". Without it, revoked replicas would be let in. If it stays unreadable, replace it with the authority's revoked.pem",
                    e);
        }
    }

    private static AllowedOrigins allowedOrigins(Config.Security security) throws StartupException {
        try {
            AllowedOrigins allowed = AllowedOrigins.parse(security.allowedOrigins());
            if (allowed.origins().contains(AllowedOrigins.ANY) && security.tokens() == null && !security.insecure()) {
                throw new StartupException(
                        "--allow-origin * would let every web page in: give --tokens FILE, or --insecure on a test rig");
            }
            return allowed;
        } catch (IllegalArgumentException e) {
            throw new StartupException("--allow-origin " + e.getMessage(), e);
        }
    }

    private static List<String> ownNames(Config config) {
        List<String> names = new ArrayList<>(config.security().allowedHosts());
        names.add(config.http().host());
        try {
            // Read from the kernel, since asking the resolver could hold up a start in a tunnel.
            names.add(Files.readString(KERNEL_HOST_NAME).strip());
        } catch (IOException _) {
            // Not Linux. The machine's name can be given with --allow-host.
        }
        return names;
    }

    private static <T> WatchedFiles<T> watch(String what, List<Path> files, WatchedFiles.Reader<T> reader)
            throws StartupException {
        try {
            return new WatchedFiles<>(what, files, reader);
        } catch (IOException | GeneralSecurityException e) {
            throw new StartupException("cannot use the " + what + ": " + WatchedFiles.explain(e), e);
        }
    }

    private static void requireNothingExposed(Config config) throws StartupException {
        Config.Security security = config.security();
        if (security.httpTls() && security.tls() == null && security.httpCertificate() == null) {
            throw new StartupException("--http-tls needs the certificate that --tls gives, or --http-cert");
        }
        if (security.confinesLinks() && security.httpCertificate() == null) {
            requireLoopback("--http", config.http());
        }
        if (security.confinesLinks() && !security.isolated()) {
            if (config.listen() != null) {
                requireLoopback("--listen", config.listen());
            }
            for (String peer : config.replica().peers()) {
                requireLoopback("--peer", Address.parse(peer));
            }
            for (String neighbour : config.replica().neighbours()) {
                if (!neighbour.equals(ReplicaSettings.AUTO)) {
                    requireLoopback("--neighbour", Address.parse(neighbour));
                }
            }
        }
        if (security.tokens() == null && !security.insecure() && !config.http().isLoopback()) {
            throw new StartupException("--http " + config.http()
                    + " is beyond loopback, so clients need a token: give --tokens FILE, or --insecure on a test rig");
        }
    }

    private static void requireLoopback(String flag, Address address) throws StartupException {
        if (!address.isLoopback()) {
            throw new StartupException(flag + " " + address
                    + " is not a loopback address: give --tls CERT_DIR, or --insecure on a test rig");
        }
    }
}
