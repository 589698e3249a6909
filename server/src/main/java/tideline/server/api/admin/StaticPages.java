package tideline.server.api.admin;

import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.regex.Pattern;
import tideline.server.api.call.Call;
import tideline.server.http.Problem;
import tideline.server.http.Response;

/** The status page and the OpenAPI file, from the jar. They hold no data, so they need no token. */
public final class StaticPages {
    private static final Pattern PAGE_FILE = Pattern.compile("[a-z-]+\\.(js|css|svg)");
    private static final Map<String, String> TYPES = Map.of(
            "html", "text/html; charset=utf-8",
            "css", "text/css; charset=utf-8",
            "js", "text/javascript; charset=utf-8",
            "svg", "image/svg+xml",
            "json", "application/json");

    private StaticPages() {}

    public static Response index() throws IOException {
        return resource("page/index.html");
    }

    public static Response openApi() throws IOException {
        return resource("openapi.json");
    }

    public static Response part(Call call) throws IOException {
        String name = call.target().path().getLast();
        if (!PAGE_FILE.matcher(name).matches()) {
            throw noSuchFile();
        }
        return resource("page/" + name);
    }

    private static Response resource(String name) throws IOException {
        try (InputStream in = StaticPages.class.getResourceAsStream("/tideline/server/" + name)) {
            if (in == null) {
                throw noSuchFile();
            }
            byte[] bytes = in.readAllBytes();
            String type = TYPES.getOrDefault(name.substring(name.lastIndexOf('.') + 1), "text/plain");
            return Response.of(200, type, out -> out.write(bytes))
                    .header("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'")
                    .header("X-Content-Type-Options", "nosniff");
        }
    }

    private static Problem noSuchFile() {
        return new Problem(404, "The page has no such file. Start at /.");
    }
}
