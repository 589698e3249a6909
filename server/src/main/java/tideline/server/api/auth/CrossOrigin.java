package tideline.server.api.auth;

import io.netty.handler.codec.http.HttpHeaders;
import java.io.IOException;
import tideline.server.api.json.DiskIdHeader;
import tideline.server.api.json.FileBytesHeader;
import tideline.server.api.json.KeysKeptHeader;
import tideline.server.api.json.ScopeHeader;
import tideline.server.api.json.StateHeader;
import tideline.server.http.Handler;
import tideline.server.http.Problem;
import tideline.server.http.Request;
import tideline.server.http.Response;

/**
 * Tells browsers that pages from the allowed origins may call the API and read its answers (CORS). It grants nothing
 * else: such a page needs a token if anybody does.
 */
public record CrossOrigin(Handler api, AllowedOrigins allowed) implements Handler {
    /** Chromium remembers a preflight for no longer. */
    private static final String PREFLIGHT_SECONDS = "7200";

    private static final String EXPOSED_HEADERS = String.join(
            ", ",
            "ETag",
            "Retry-After",
            "Content-Range",
            FileBytesHeader.NAME,
            StateHeader.NAME,
            KeysKeptHeader.NAME,
            DiskIdHeader.NAME,
            ScopeHeader.NAME);

    @Override
    public Response handle(Request request) throws IOException {
        // Browsers do not apply CORS to a WebSocket, and leave this check to the server.
        if (request.header("Sec-WebSocket-Key") != null && SameOriginPolicy.isOtherSite(request, allowed)) {
            throw SameOriginPolicy.otherSite();
        }
        boolean isPreflight =
                request.method().equals("OPTIONS") && request.header("Access-Control-Request-Method") != null;
        if (!isPreflight) {
            return api.handle(request);
        }
        if (!allowed.contains(request.header("Origin"))) {
            throw SameOriginPolicy.otherSite();
        }
        request.markPublic();
        Response permission = Response.of(200, "text/plain", _ -> {})
                .header("Access-Control-Allow-Methods", "GET, PUT, PATCH, DELETE, POST")
                // A page from the public internet must also be let into the private network that a replica is on.
                .header("Access-Control-Allow-Private-Network", "true")
                .header("Access-Control-Max-Age", PREFLIGHT_SECONDS);
        return request.listHeader("Access-Control-Request-Headers") instanceof String names
                ? permission.header("Access-Control-Allow-Headers", names)
                : permission;
    }

    @Override
    public Response explain(Problem problem) {
        return api.explain(problem);
    }

    /** Refusals need these too, or a page would see a network error in place of the reason. */
    @Override
    public void addHeaders(HttpHeaders asked, Response response) {
        if (allowed.origins().isEmpty()) {
            return;
        }
        response.header("Vary", "Origin");
        String origin = asked.get("Origin");
        if (allowed.contains(origin)) {
            response.header("Access-Control-Allow-Origin", origin)
                    .header("Access-Control-Expose-Headers", EXPOSED_HEADERS);
        }
    }
}
