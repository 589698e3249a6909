package tideline.cli.data;

import java.io.IOException;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tideline.client.Endpoint;

/** The flags that say which running replica a command talks to. */
public final class ReplicaOptions {
    @Option(
            names = "--url",
            paramLabel = "URL",
            description = "The replica's HTTP address. Default: TIDELINE_URL, or http://127.0.0.1:7400.")
    private @Nullable String url;

    @Mixin
    private final ReplicaAccess access = new ReplicaAccess();

    public Endpoint endpoint() throws IOException {
        return endpoint(System.getenv());
    }

    /** Another replica, for which the same flags count. */
    Endpoint endpointAt(String otherUrl) throws IOException {
        return access.endpoint(otherUrl, System.getenv());
    }

    Endpoint endpoint(Map<String, String> environment) throws IOException {
        return access.endpoint(url, environment);
    }
}
