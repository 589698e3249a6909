package tideline.lab.usage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertNotNull;

import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import tideline.lab.fleet.ReplicaSpec;
import tideline.server.certs.CertificateAuthority;

/** A lone depot set up as in production: a config file, certificates, and a token for every call. */
record GuardedDepot(Process process, String url, Path authority) implements AutoCloseable {
    static final String READ_TOKEN = "read-0123456789abcdef";
    static final String WRITE_TOKEN = "write-0123456789abcdef";
    static final String ADMIN_TOKEN = "admin-0123456789abcdef";

    /** @param scheme {@code http} or {@code https} */
    static GuardedDepot start(Path folder, String scheme, String... flags) throws Exception {
        Path certificates = CertificateAuthority.create(folder.resolve("certs"), "test")
                .issue("depot-1", List.of("127.0.0.1"), Duration.ofDays(1));
        Files.write(
                folder.resolve("tokens"),
                List.of("read " + READ_TOKEN, "write " + WRITE_TOKEN, "admin " + ADMIN_TOKEN));
        Files.writeString(folder.resolve("tideline.conf"), """
                name = depot-1
                role = depot
                data = data
                listen = 127.0.0.1:0
                http = 127.0.0.1:0
                tokens = tokens
                tls = %s
                http-tls = %s
                """.formatted(certificates, scheme.equals("https")));
        var serve = new ProcessBuilder(
                ReplicaSpec.ownLauncher().toString(), "serve", "--new-fleet", "--config=tideline.conf");
        serve.command().addAll(List.of(flags));
        Process process =
                serve.directory(folder.toFile()).redirectError(Redirect.INHERIT).start();
        String ready = process.inputReader(UTF_8).readLine();
        assertNotNull(ready, "the depot did not start");
        return new GuardedDepot(
                process, ready.replaceAll(".*http=(\\S+).*", scheme + "://$1"), certificates.resolve("ca.pem"));
    }

    void kill() {
        process.destroyForcibly().onExit().join();
    }

    @Override
    public void close() {
        kill();
    }
}
