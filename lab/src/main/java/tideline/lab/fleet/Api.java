package tideline.lab.fleet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.List;
import tideline.lab.workload.Ndjson;
import tideline.record.Edit;
import tideline.record.Key;
import tideline.record.range.RangeSet;

/**
 * A replica's HTTP API as any outsider sees it. Unlike the Java client it never retries a write or interprets a
 * refusal, because the lab is there to record just what happened. Thread-safe.
 */
public final class Api {
    /** @param state the {@code Tideline-State} header */
    public record Answer(int status, String state, String body) {
        /** The body of a successful answer. */
        public JsonNode json() throws IOException {
            if (status / 100 != 2) {
                throw new IOException("HTTP " + status + ": " + body);
            }
            return JSON.readTree(body);
        }
    }

    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final Duration DIGEST_TIMEOUT = Duration.ofHours(1);
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final HttpClient HTTP = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .build();

    private final String url;
    private final boolean allowsPartial;

    public Api(InetSocketAddress address) {
        this("http://" + ReplicaSpec.text(address), false);
    }

    private Api(String url, boolean allowsPartial) {
        this.url = url;
        this.allowsPartial = allowsPartial;
    }

    /** For a check of what a replica holds, even while it is restoring. Older releases show that without being asked. */
    public Api allowingPartial() {
        return new Api(url, true);
    }

    public static String pathOf(Key key) {
        return "/v1/records/" + key.collection() + "/" + key.id();
    }

    public String url() {
        return url;
    }

    public Answer get(String path) throws IOException, InterruptedException {
        return send(request(path).build());
    }

    public Answer send(String method, String path, byte[] json) throws IOException, InterruptedException {
        return send(method, path, "application/json", json);
    }

    /** @param query empty, or such as {@code ?wait_for=peer} */
    public Answer batch(byte[] ndjson, String query) throws IOException, InterruptedException {
        return send("POST", "/v1/batch" + query, "application/x-ndjson", ndjson);
    }

    public Answer batch(List<Edit> edits, String query) throws IOException, InterruptedException {
        return batch(Ndjson.batch(edits), query);
    }

    /** Returns the answer, or throws if it is a refusal. */
    public JsonNode call(String method, String path, String json) throws IOException, InterruptedException {
        return send(method, path, json.getBytes(UTF_8)).json();
    }

    public JsonNode status() throws IOException, InterruptedException {
        return get("/v1/status").json();
    }

    /** The replica's own digest of all its records, which at full size takes minutes. */
    public JsonNode digest() throws IOException, InterruptedException {
        return digest(RangeSet.ALL);
    }

    public JsonNode digest(RangeSet ranges) throws IOException, InterruptedException {
        return send(request("/v1/digest" + asQuery(ranges))
                        .timeout(DIGEST_TIMEOUT)
                        .build())
                .json();
    }

    /** An older release reports none. */
    public RangeSet heldScope() throws IOException, InterruptedException {
        JsonNode held = status().at("/scope/held");
        return held.isMissingNode()
                ? RangeSet.ALL
                : RangeSet.parse(held.valueStream().map(JsonNode::asText).toList());
    }

    /** Hashes the whole export here, so that equal results do not rest on the replica's own digest. */
    public Fingerprint fingerprint() throws IOException, InterruptedException {
        return fingerprint(RangeSet.ALL);
    }

    public Fingerprint fingerprint(RangeSet ranges) throws IOException, InterruptedException {
        try (InputStream export = allowingPartial().stream("/v1/export" + asQuery(ranges))) {
            return Fingerprint.of(export);
        }
    }

    private static String asQuery(RangeSet ranges) {
        return ranges.isAll()
                ? ""
                : ranges.texts().stream()
                        .map(range -> "scope=" + URLEncoder.encode(range, UTF_8))
                        .collect(joining("&", "?", ""));
    }

    /** The body of a successful answer that may be long, or endless. The caller closes it. */
    public InputStream stream(String path) throws IOException, InterruptedException {
        return bodyOf(open(path));
    }

    /** As {@link #stream}, for a call that takes a body. */
    public InputStream post(String path, byte[] json) throws IOException, InterruptedException {
        return bodyOf(open(request(path).POST(BodyPublishers.ofByteArray(json)).build()));
    }

    private static InputStream bodyOf(HttpResponse<InputStream> response) throws IOException {
        if (response.statusCode() == 200) {
            return response.body();
        }
        try (InputStream problem = response.body()) {
            throw new IOException("HTTP " + response.statusCode() + ": " + new String(problem.readAllBytes(), UTF_8));
        }
    }

    /** An answer of any status, whose body the caller closes. */
    public HttpResponse<InputStream> open(String path) throws IOException, InterruptedException {
        return open(request(path).build());
    }

    private HttpResponse<InputStream> open(HttpRequest request) throws IOException, InterruptedException {
        HttpResponse<InputStream> response = HTTP.send(request, BodyHandlers.ofInputStream());
        if (!isWithheld(response)) {
            return response;
        }
        response.body().close();
        return HTTP.send(evenIfPartial(request), BodyHandlers.ofInputStream());
    }

    boolean answers() throws InterruptedException {
        try {
            return get("/v1/status").status() == 200;
        } catch (IOException _) {
            return false;
        }
    }

    private Answer send(String method, String path, String type, byte[] body) throws IOException, InterruptedException {
        return send(request(path)
                .header("Content-Type", type)
                .method(method, BodyPublishers.ofByteArray(body))
                .build());
    }

    private HttpRequest.Builder request(String path) {
        return HttpRequest.newBuilder(URI.create(url + path)).timeout(TIMEOUT);
    }

    private boolean isWithheld(HttpResponse<?> response) {
        return allowsPartial
                && response.statusCode() == 503
                && response.headers().allValues("Tideline-State").contains("restoring");
    }

    private static HttpRequest evenIfPartial(HttpRequest request) {
        String separator = request.uri().getRawQuery() == null ? "?" : "&";
        return HttpRequest.newBuilder(request, (_, _) -> true)
                .uri(URI.create(request.uri() + separator + "allow_partial=true"))
                .build();
    }

    private Answer send(HttpRequest request) throws IOException, InterruptedException {
        HttpResponse<String> response = HTTP.send(request, BodyHandlers.ofString(UTF_8));
        if (isWithheld(response)) {
            response = HTTP.send(evenIfPartial(request), BodyHandlers.ofString(UTF_8));
        }
        String state = response.headers().firstValue("Tideline-State").orElse("");
        return new Answer(response.statusCode(), state, response.body());
    }
}
