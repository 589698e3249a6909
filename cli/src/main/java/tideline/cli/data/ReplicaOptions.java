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
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tideline.cli.serve.ConfigFile;
import tideline.cli.serve.ServeCommand;
import tideline.client.Endpoint;
import tideline.server.api.auth.Tokens;
import tideline.server.certs.Credentials;
import tideline.server.net.Address;

/** The flags that say which running replica a command talks to. */
public final class ReplicaOptions {
    private static final Set<String> EVERY_ADDRESS = Set.of("0.0.0.0", "::");

    @Option(
            names = "--url",
            paramLabel = "URL",
            defaultValue = "${env:TIDELINE_URL}",
            description = "The replica's HTTP address. Default: TIDELINE_URL, or http://127.0.0.1:7400.")
    private @Nullable String url;

    @Option(
            names = "--token",
            paramLabel = "TOKEN",
            defaultValue = "${env:TIDELINE_TOKEN}",
            description = "A bearer token. Prefer TIDELINE_TOKEN, which other users cannot see.")
    private @Nullable String token;

    @Option(
            names = "--ca",
            paramLabel = "FILE",
            defaultValue = "${env:TIDELINE_CA}",
            description = "The fleet's ca.pem, for an https address. Default: TIDELINE_CA.")
    private @Nullable Path authority;

    @Option(
            names = "--config",
            paramLabel = "FILE",
            defaultValue = "${env:TIDELINE_CONFIG}",
            description =
                    "The replica's own config file, for whichever of those three is not given. Default: TIDELINE_CONFIG.")
    private @Nullable String config;

    public Endpoint endpoint() throws IOException {
        Endpoint given = Endpoint.at(Objects.requireNonNullElse(url, ServeCommand.DEFAULT_HTTP))
                .withToken(token)
                .trusting(authority);
        return config == null || config.isEmpty() ? given : completed(given, ConfigFile.read(Path.of(config)));
    }

    private Endpoint completed(Endpoint given, ConfigFile file) throws IOException {
        String scheme = file.isOn("http-tls") ? "https://" : "http://";
        URI own = URI.create(scheme + addressIn(file));
        if (url != null && !given.url().getHost().equals(own.getHost())) {
            // The file says nothing of another machine, and its token must not be sent there.
            return given;
        }
        var completed = new Endpoint(
                url == null ? own : URI.create(url.contains("://") ? url : scheme + url),
                token == null ? strongestTokenIn(file) : token,
                authority == null && file.isOn("http-tls") && file.value("tls") instanceof String folder
                        ? Path.of(folder, "ca.pem")
                        : authority);
        // The file's token is for the file's replica, and not for whoever has taken its port.
        return token == null
                ? completed.named(nameIn(file)).heeding(revocationsIn(file))
                : completed.heeding(revocationsIn(file));
    }

    /** A file that many replicas share leaves the name to a flag, and then its certificate tells. */
    private static @Nullable String nameIn(ConfigFile file) throws IOException {
        if (file.value("tls") instanceof String folder && Files.isReadable(Path.of(folder, "cert.pem"))) {
            try (InputStream pem = Files.newInputStream(Path.of(folder, "cert.pem"))) {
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
        return Stream.of(file.value("tls"), file.value("data"))
                .filter(Objects::nonNull)
                .map(folder -> Path.of(folder, "revoked.pem"))
                .toList();
    }

    private static Address addressIn(ConfigFile file) {
        Address bound = Address.parse(Objects.requireNonNullElse(file.value("http"), ServeCommand.DEFAULT_HTTP));
        return EVERY_ADDRESS.contains(bound.host()) ? new Address("127.0.0.1", bound.port()) : bound;
    }

    /** None for a user who may not read the tokens, to whom the replica will then say that one is needed. */
    private static @Nullable String strongestTokenIn(ConfigFile file) throws IOException {
        if (!(file.value("tokens") instanceof String tokens) || !Files.isReadable(Path.of(tokens))) {
            return null;
        }
        return Tokens.secretsIn(Path.of(tokens)).entrySet().stream()
                .max(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey)
                .orElse(null);
    }
}
