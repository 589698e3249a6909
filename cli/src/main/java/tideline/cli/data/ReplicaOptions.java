package tideline.cli.data;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tideline.client.Endpoint;

/** The flags that say which running replica a command talks to. */
public final class ReplicaOptions {
    @Option(
            names = "--url",
            paramLabel = "URL",
            defaultValue = "${env:TIDELINE_URL:-http://127.0.0.1:7400}",
            description = "The replica's HTTP address. Default: TIDELINE_URL, or http://127.0.0.1:7400.")
    private String url = "";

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

    public Endpoint endpoint() {
        return Endpoint.at(url).withToken(token).trusting(authority);
    }
}
