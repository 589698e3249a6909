package tideline.cli.serve;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tideline.server.certs.CertificateAuthority;
import tideline.server.text.PlainNames;

/** {@code tideline certs}. */
@Command(name = "certs", description = "Makes a fleet's authority, and issues and revokes certificates.")
public final class CertsCommand {
    static final class Folder {
        @Option(names = "--dir", paramLabel = "DIR", description = "The authority's folder (default: certs).")
        Path dir = Path.of("certs");
    }

    @Command(description = "Makes a new authority. Keep its folder off the replicas.")
    void init(
            @Mixin Folder folder,
            @Option(names = "--fleet", paramLabel = "NAME", defaultValue = "fleet", description = "What to call it.")
                    String fleet)
            throws IOException, GeneralSecurityException {
        CertificateAuthority.create(folder.dir, fleet);
        System.out.println(
                "Made an authority in " + folder.dir + ". Next: tideline certs issue --dir " + folder.dir + " NAME...");
    }

    @Command(description = "Writes DIR/NAME, the --tls folder of replica NAME. Run it again to rotate a key.")
    void issue(
            @Mixin Folder folder,
            @Option(names = "--host", paramLabel = "HOST", description = "A further name that HTTPS clients use.")
                    @Nullable
                    List<String> hosts,
            @Option(names = "--days", paramLabel = "N", defaultValue = "730", description = "Validity (default: 730).")
                    int days,
            @Parameters(paramLabel = "NAME", arity = "1..*", description = "The replicas.") List<String> names)
            throws IOException, GeneralSecurityException {
        if (days < 1) {
            throw new IllegalArgumentException("--days must be at least 1");
        }
        names.forEach(name -> PlainNames.require("replica", name));
        CertificateAuthority authority = CertificateAuthority.open(folder.dir);
        for (String name : names) {
            Path issued = authority.issue(name, Objects.requireNonNullElse(hosts, List.of()), Duration.ofDays(days));
            System.out.println(issued);
        }
    }

    @Command(description = "Revokes every certificate issued to these replicas so far.")
    void revoke(
            @Mixin Folder folder,
            @Parameters(paramLabel = "NAME", arity = "1..*", description = "The replicas.") List<String> names)
            throws IOException, GeneralSecurityException {
        CertificateAuthority.open(folder.dir).revoke(names);
        System.out.println("Revoked. Copy " + folder.dir.resolve("revoked.pem")
                + " into one depot's --tls folder, and the links carry it to the rest. Nothing needs a restart.");
        System.out.println(
                "If a machine was stolen, also replace every token that it held, wherever that is accepted.");
    }
}
