package tideline.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import tideline.cli.serve.ServeCommand;
import tideline.server.Server;
import tideline.server.StartupException;
import tideline.server.certs.CertificateAuthority;

/**
 * Runs a depot and a train for a moment, in the empty folder that it is given. {@code bin/tideline} has the JVM note
 * which classes that takes, and keep them ready in a file that every replica on the machine then shares.
 */
public final class StartupRehearsal {
    private static final String RECORD = "/v1/records/assets/A1";

    private StartupRehearsal() {}

    public static void main(String[] args) throws IOException, GeneralSecurityException, StartupException {
        Path dir = Path.of(args[0]);
        CertificateAuthority fleet = CertificateAuthority.create(dir.resolve("certs"), "rehearsal");
        try (Server depot = start(dir, fleet, "depot", "--listen=127.0.0.1:0")) {
            var batch = new StringBuilder();
            for (int i = 0; i < 2_000; i++) {
                batch.append("{\"op\":\"patch\",\"collection\":\"assets\",\"merge\":\"latest\",");
                batch.append("\"id\":\"A" + i + "\",\"body\":{\"n\":" + i + "}}\n");
            }
            call(depot, "POST /v1/batch", batch.toString());
            query(depot);
            try (Server train = start(dir, fleet, "train", "--peer=" + depot.listenAddress())) {
                call(train, "PUT " + RECORD + "?wait_for=peer", "{\"note\":\"worn\",\"at\":[1.5]}");
                call(train, "GET " + RECORD + "?wait_for=current&timeout=10s", "");
                call(train, "DELETE " + RECORD, "");
                for (String path : List.of("/v1/records/assets", "/v1/status", "/v1/digest", "/metrics", "/health")) {
                    call(train, "GET " + path, "");
                }
            }
        }
    }

    private static void query(Server server) throws IOException {
        for (String members : List.of(
                "'count':true,'selector':{'n':{'$gte':5}}",
                "'selector':{'n':{'$in':[5,6]}},'sort':[{'n':'desc'}]",
                "'sort':[{'_id':'desc'}],'limit':20")) {
            call(server, "POST /v1/query", ("{'collection':'assets'," + members + "}").replace('\'', '"'));
        }
    }

    private static Server start(Path dir, CertificateAuthority fleet, String role, String link)
            throws IOException, GeneralSecurityException, StartupException {
        List<String> args = new ArrayList<>(List.of("serve", "--name=" + role, "--role=" + role, link));
        if (role.equals("depot")) {
            args.add("--new-fleet");
        }
        args.add("--http=127.0.0.1:0");
        args.add("--data=" + dir.resolve(role));
        args.add("--tls=" + fleet.issue(role, List.of(), Duration.ofDays(1)));
        ServeCommand serve = TidelineCommand.commandLine("serve")
                .parseArgs(args.toArray(String[]::new))
                .asCommandLineList()
                .getLast()
                .getCommand();
        return Server.start(serve.config());
    }

    // A bare socket, because every class that is used here is loaded by every replica.
    private static void call(Server server, String request, String body) throws IOException {
        try (var socket =
                new Socket(server.httpAddress().host(), server.httpAddress().port())) {
            String head = request + " HTTP/1.1\r\nConnection: close\r\nContent-Length: " + body.length() + "\r\n\r\n";
            socket.getOutputStream().write((head + body).getBytes(UTF_8));
            String answer = new String(socket.getInputStream().readAllBytes(), UTF_8);
            if (!answer.startsWith("HTTP/1.1 2")) {
                throw new IOException(request + " was answered: " + answer);
            }
        }
    }
}
