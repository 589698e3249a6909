package tideline.cli.serve;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tideline.server.certs.CertificateAuthority;
import tideline.server.certs.CertificateTerms;
import tideline.server.text.PlainNames;
import tideline.sync.model.Role;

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

    @Command(
            description =
                    "Writes DIR/NAME, the --tls folder of replica NAME. Run it again to rotate a key, which keeps all that no option changes.")
    void issue(
            @Mixin Folder folder,
            @Option(
                            names = "--role",
                            paramLabel = "ROLE",
                            description =
                                    "depot or train (default for a new name: depot if it begins with 'depot', and otherwise train).")
                    @Nullable
                    Role role,
            @Option(
                            names = "--host",
                            paramLabel = "HOST",
                            description =
                                    "A further name that HTTPS clients use. Give all of them, or none to keep them.")
                    @Nullable
                    List<String> hosts,
            @Option(names = "--days", paramLabel = "N", description = "Validity (default for a new name: 730).")
                    @Nullable
                    Integer days,
            @Parameters(paramLabel = "NAME", arity = "1..*", description = "The replicas.") List<String> names)
            throws IOException, GeneralSecurityException {
        if (days != null && days < 1) {
            throw new IllegalArgumentException("--days must be at least 1");
        }
        names.forEach(name -> PlainNames.require("replica", name));
        CertificateAuthority authority = CertificateAuthority.open(folder.dir);
        var request = new CertificateTerms.Request(role, hosts, days == null ? null : Duration.ofDays(days));
        for (String name : names) {
            CertificateAuthority.Issued issued = authority.issue(name, request);
            // Scripts read the folders from the standard output.
            System.out.println(issued.folder());
            System.err.println(name + ": " + describe(issued.terms()));
        }
    }

    private static String describe(CertificateTerms terms) {
        return (terms.role() == null ? "no role (give one with --role)" : "role " + terms.role())
                + ", valid for " + terms.validity().toDays() + " days"
                + (terms.hosts().isEmpty() ? "" : ", hosts " + String.join(" ", terms.hosts()));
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
