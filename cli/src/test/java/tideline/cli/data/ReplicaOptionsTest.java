package tideline.cli.data;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import tideline.client.Endpoint;

class ReplicaOptionsTest {
    private static final String ADMIN = "admin-0123456789abcdef";
    private static final Path AUTHORITY = Path.of("/etc/tideline/tls/ca.pem");

    private static final List<Path> REVOKED = List.of(AUTHORITY.resolveSibling("revoked.pem"));

    private Path config;

    @BeforeEach
    void configure(@TempDir Path dir) throws IOException {
        Path tokens = Files.writeString(
                dir.resolve("tokens"), "read read-0123456789abcdef\nadmin " + ADMIN + "\nwrite write-0123456789abcdef");
        config = Files.writeString(dir.resolve("conf"), """
                name = depot-1
                http = 0.0.0.0:7443
                http-tls = yes
                tls = /etc/tideline/tls
                tokens = %s
                """.formatted(tokens));
    }

    @Test
    void theConfigFileGivesTheAddressTheAuthorityAndAToken() throws IOException {
        assertEquals(
                Endpoint.at("https://127.0.0.1:7443")
                        .withToken(ADMIN)
                        .trusting(AUTHORITY)
                        .named("depot-1")
                        .heeding(REVOKED),
                endpoint());
    }

    @Test
    void aFlagBeatsTheFile() throws IOException {
        assertEquals(
                Endpoint.at("https://127.0.0.1:7401")
                        .withToken("mine")
                        .trusting(AUTHORITY)
                        .heeding(REVOKED),
                endpoint("--url=127.0.0.1:7401", "--token=mine"));
    }

    @Test
    void theFilesTokenIsNotSentToAnotherMachine() throws IOException {
        assertEquals(Endpoint.at("http://depot-2:7443"), endpoint("--url=depot-2:7443"));
    }

    @Test
    void aTokenInAVariableIsTakenAsItStands() throws IOException {
        String token = "pa$$word-${user.name}-%n-0123456789";
        assertEquals(
                token,
                new ReplicaOptions().endpoint(Map.of("TIDELINE_TOKEN", token)).token());
    }

    @Test
    void emptyVariablesLeaveEverythingToTheConfigFile() throws IOException {
        var variables = Map.of(
                "TIDELINE_URL", "", "TIDELINE_TOKEN", "", "TIDELINE_CA", "", "TIDELINE_CONFIG", config.toString());
        assertEquals(endpoint(), new ReplicaOptions().endpoint(variables));
    }

    @Test
    void hostsWithUnderscoresAreToldApart() throws IOException {
        Files.writeString(config, Files.readString(config).replace("0.0.0.0", "depot_1"));
        assertEquals(ADMIN, endpoint("--url=depot_1:7443").token());
        assertEquals(Endpoint.at("http://depot_2:7443"), endpoint("--url=depot_2:7443"));
    }

    @Test
    void anAuthorityMeansHttps() throws IOException {
        var variables = Map.of("TIDELINE_URL", "depot-2:7443", "TIDELINE_CA", AUTHORITY.toString());
        assertEquals(
                "https://depot-2:7443", new ReplicaOptions().endpoint(variables).toString());
        assertEquals(
                "https://depot-2:7443",
                endpoint("--url=depot-2:7443", "--ca=" + AUTHORITY).toString());
        assertEquals(
                "https://depot_2:7443/a%20b",
                Endpoint.at("depot_2:7443/a%20b").trusting(AUTHORITY).toString());

        Files.writeString(config, "http = 127.0.0.1:7400");
        assertEquals("https://127.0.0.1:7400", endpoint("--ca=" + AUTHORITY).toString());
    }

    @Test
    void plainHttpIsRefusedBesideAnAuthority() {
        assertThrows(IllegalArgumentException.class, () -> endpoint("--url=http://depot-2:7443", "--ca=" + AUTHORITY));
        assertThrows(IllegalArgumentException.class, () -> endpoint("--url=http://127.0.0.1:7443"));
    }

    private Endpoint endpoint(String... flags) throws IOException {
        String[] all =
                Stream.concat(Stream.of("--config=" + config), Stream.of(flags)).toArray(String[]::new);
        return CommandLine.populateCommand(new ReplicaOptions(), all).endpoint();
    }
}
