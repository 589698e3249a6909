package tideline.cli.data;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tideline.base.text.UserText;
import tideline.cli.serve.ConfigFile;
import tideline.cli.serve.ServeCommand;
import tideline.cli.serve.UserPath;
import tideline.client.Endpoint;
import tideline.server.api.auth.Tokens;
import tideline.server.certs.Credentials;
import tideline.server.certs.HttpsCertificate;
import tideline.server.net.Address;

/** The flags that say how a command is let in at a replica, and how it knows that replica. */
final class ReplicaAccess {
    private static final Set<String> EVERY_ADDRESS = Set.of("0.0.0.0", "::");

    @Option(
            names = "--token",
            paramLabel = "TOKEN",
            description = "A bearer token. Prefer TIDELINE_TOKEN, which other users cannot see.")
    private @Nullable String token;

    @Option(
            names = "--ca",
            paramLabel = "FILE",
            description = "The fleet's ca.pem. With it the command speaks only HTTPS. Default: TIDELINE_CA.")
    private @Nullable Path authority;

    @Option(
            names = "--config",
            paramLabel = "FILE",
            description =
                    "The replica's own config file, for whichever of those three is not given. Default: TIDELINE_CONFIG.")
    private @Nullable Path config;

    /** Variables do not go through picocli's default values, which are templates. An empty one counts as unset. */
    Endpoint endpoint(@Nullable String givenUrl, Map<String, String> environment) throws IOException {
        Function<String, Optional<String>> variable =
                name -> Optional.ofNullable(environment.get(name)).filter(value -> !value.isEmpty());
        String url =
                givenUrl != null ? givenUrl : variable.apply("TIDELINE_URL").orElse(null);
        token = token != null ? token : variable.apply("TIDELINE_TOKEN").orElse(null);
        authority = authority != null
                ? authority
                : variable.apply("TIDELINE_CA").map(UserPath::of).orElse(null);
        config = config != null
                ? config
                : variable.apply("TIDELINE_CONFIG").map(UserPath::of).orElse(null);
        Endpoint given = new Endpoint(
                urlOf(Objects.requireNonNullElse(url, ServeCommand.DEFAULT_HTTP), authority != null), token, authority);
        return config == null ? given : completed(given, url, ConfigFile.read(config));
    }

    private Endpoint completed(Endpoint given, @Nullable String url, ConfigFile file) throws IOException {
        boolean isTls = authority != null || file.isOn("http-tls") || file.path("http-cert") != null;
        String ownAddress = addressIn(file).toString();
        if (url != null && !given.host().equals(Endpoint.at(ownAddress).host())) {
            // The file says nothing of another machine, and its token must not be sent there.
            return given;
        }
        var completed = new Endpoint(
                urlOf(Objects.requireNonNullElse(url, ownAddress), isTls),
                token == null ? strongestTokenIn(file) : token,
                authority == null && file.isOn("http-tls") && file.path("tls") instanceof Path folder
                        ? folder.resolve("ca.pem")
                        : authority);
        if (file.path("http-cert") instanceof Path chain) {
            // That certificate is for a public name, and not for the address that the file gives.
            return completed.pinning(leafOf(chain));
        }
        // The file's token is for the file's replica, and not for whoever has taken its port.
        return token == null
                ? completed.named(nameIn(file)).heeding(revocationsIn(file))
                : completed.heeding(revocationsIn(file));
    }

    private static URI urlOf(String address, boolean isTls) {
        return URI.create(address.contains("://") ? address : (isTls ? "https://" : "http://") + address);
    }

    private static X509Certificate leafOf(Path chain) throws IOException {
        try {
            return HttpsCertificate.chainIn(chain).getFirst();
        } catch (CertificateException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    /** A file that many replicas share leaves the name to a flag, and then its certificate tells. */
    private static @Nullable String nameIn(ConfigFile file) throws IOException {
        if (file.path("tls") instanceof Path folder && Files.isReadable(folder.resolve("cert.pem"))) {
            try (InputStream pem = UserText.asciiBytes(folder.resolve("cert.pem"))) {
                return Credentials.nameIn((X509Certificate)
                        CertificateFactory.getInstance("X.509").generateCertificate(pem));
            } catch (CertificateException _) {
                // It is being replaced.
            }
        }
        return file.value("name");
    }

    /** The data folder has those that the replica has learnt from its peers. */
    private static List<Path> revocationsIn(ConfigFile file) {
        return Stream.of(file.path("tls"), file.path("data"))
                .filter(Objects::nonNull)
                .map(folder -> folder.resolve("revoked.pem"))
                .toList();
    }

    private static Address addressIn(ConfigFile file) {
        Address bound = Address.parse(Objects.requireNonNullElse(file.value("http"), ServeCommand.DEFAULT_HTTP));
        return EVERY_ADDRESS.contains(bound.host()) ? new Address("127.0.0.1", bound.port()) : bound;
    }

    /** None for a user who may not read the tokens, to whom the replica will then say that one is needed. */
    private static @Nullable String strongestTokenIn(ConfigFile file) throws IOException {
        if (!(file.path("tokens") instanceof Path tokens) || !Files.isReadable(tokens)) {
            return null;
        }
        return Tokens.secretsIn(tokens).entrySet().stream()
                .max(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey)
                .orElse(null);
    }
}
