package tideline.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Pattern;
import org.apache.hc.client5.http.classic.methods.HttpUriRequestBase;
import org.apache.hc.client5.http.config.ConnectionConfig;
import org.apache.hc.client5.http.config.RequestConfig;
import org.apache.hc.client5.http.config.TlsConfig;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManager;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManagerBuilder;
import org.apache.hc.client5.http.protocol.HttpClientContext;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.ContentType;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpEntity;
import org.apache.hc.core5.http.io.entity.StringEntity;
import org.apache.hc.core5.io.CloseMode;
import org.apache.hc.core5.util.TimeValue;
import org.apache.hc.core5.util.Timeout;
import org.jspecify.annotations.Nullable;
import tideline.client.TidelineException.NoAnswer;
import tideline.client.TidelineException.Refused;

/** The calls to one replica: adds the token, and turns every failure into a {@link TidelineException}. Thread-safe. */
final class Http implements AutoCloseable {
    record Answer(int status, String body, @Nullable String etag, boolean isOutsideScope) {}

    /** How long a replica may stay silent, on top of any wait that it was asked for. */
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    /** A search without an index says nothing until it has read its whole collection. */
    private static final Duration SCAN_PATIENCE = Duration.ofMinutes(30);

    /** A sync waits ten seconds for its checkpoint, and then sends something every five. */
    private static final Duration SYNC_PATIENCE = Duration.ofSeconds(20);

    /** Each call has a connection until it ends, so any limit here would let feeds and waiting reads block writes. */
    private static final int MOST_CONNECTIONS = Integer.MAX_VALUE;

    private static final Pattern HALF_A_PAIR = Pattern.compile("\\p{Cs}");
    private static final ContentType NDJSON = ContentType.create("application/x-ndjson", UTF_8);

    private final Endpoint endpoint;
    private final Duration patience;
    private final CheckingExecutor executor;
    private final PoolingHttpClientConnectionManager pool;
    private final CloseableHttpClient client;
    private final AtomicReference<@Nullable String> lastDisk = new AtomicReference<>();

    Http(Endpoint endpoint) {
        this(endpoint, PATIENCE);
    }

    Http(Endpoint endpoint, Duration patience) {
        this.endpoint = endpoint;
        this.patience = patience;
        executor = new CheckingExecutor(endpoint);
        pool = PoolingHttpClientConnectionManagerBuilder.create()
                .setMaxConnTotal(MOST_CONNECTIONS)
                .setMaxConnPerRoute(MOST_CONNECTIONS)
                .setTlsSocketStrategy(ReplicaTrust.of(endpoint))
                .setDefaultTlsConfig(TlsConfig.custom()
                        .setHandshakeTimeout(Timeout.of(patience))
                        .build())
                .setDefaultConnectionConfig(ConnectionConfig.custom()
                        .setConnectTimeout(Timeout.ofSeconds(5))
                        .setValidateAfterInactivity(TimeValue.ofMilliseconds(100))
                        .build())
                .build();
        client = HttpClients.custom()
                .setConnectionManager(pool)
                .setRequestExecutor(executor)
                // Only the caller can judge whether a write may be made twice.
                .disableAutomaticRetries()
                .disableRedirectHandling()
                .disableContentCompression()
                .disableCookieManagement()
                .build();
    }

    Answer get(Target target, Wait wait) {
        return exchange(request("GET", target, wait), null);
    }

    Answer post(Target target, Wait wait, String ndjson, @Nullable IdempotencyKey key) {
        var request = request("POST", target, wait);
        request.setEntity(new StringEntity(encodable(ndjson), NDJSON));
        return exchange(request, key);
    }

    Answer send(String method, Target target, Wait wait, Json body, @Nullable IdempotencyKey key) {
        var request = request(method, target, wait);
        request.setEntity(new StringEntity(encodable(body.toString()), ContentType.APPLICATION_JSON));
        return exchange(request, key);
    }

    Answer delete(Target target, Wait wait, @Nullable IdempotencyKey key) {
        return exchange(request("DELETE", target, wait), key);
    }

    /** Opens an answer that is too long to hold, or never ends. */
    Download stream(Target target, Wait wait, Map<String, String> headers) {
        var request = request("GET", target, wait);
        headers.forEach(request::setHeader);
        return stream(request, headers.containsValue(Download.MARKED_NDJSON));
    }

    /** The same for a question that is posted. */
    Download stream(Target target, Json question, Wait wait) {
        var request = request("POST", target, wait);
        request.setEntity(new StringEntity(encodable(question.toString()), ContentType.APPLICATION_JSON));
        return stream(request, false);
    }

    private Download stream(HttpUriRequestBase request, boolean marksEnd) {
        try {
            var context = HttpClientContext.create();
            return bodyOf(accepted(request, sendOnce(request, context), null), marksEnd, request, context);
        } catch (IOException e) {
            throw new NoAnswer(endpoint, e);
        }
    }

    private Download bodyOf(
            ClassicHttpResponse response, boolean marksEnd, HttpUriRequestBase request, HttpClientContext context)
            throws IOException {
        // Whatever lost this connection has probably lost the idle ones too, and the next stream would wait on one.
        var checked = new CheckedBody(
                response.getEntity().getContent(),
                executor,
                context.getSSLSession(),
                () -> pool.closeIdle(TimeValue.ZERO_MILLISECONDS));
        return new Download(checked, marksEnd, endpoint, request);
    }

    Answer upload(Target target, Wait wait, Upload upload, @Nullable IdempotencyKey key) {
        var request = request("PUT", target, wait);
        request.setConfig(RequestConfig.copy(request.getConfig())
                .setExpectContinueEnabled(true)
                .build());
        if (upload.ifMatch() != null) {
            request.setHeader("If-Match", upload.ifMatch());
        }
        if (upload.ifNoneMatch() != null) {
            request.setHeader("If-None-Match", upload.ifNoneMatch());
        }
        request.setEntity(new UploadEntity(upload, request));
        return exchange(request, key);
    }

    FileField.Content download(Target target, Wait wait, Map<String, String> headers) {
        var request = request("GET", target, wait);
        headers.forEach(request::setHeader);
        try {
            var context = HttpClientContext.create();
            ClassicHttpResponse response = accepted(request, sendOnce(request, context), null);
            return new FileField.Content(
                    bodyOf(response, false, request, context),
                    response.getEntity().getContentLength(),
                    response.getCode() == 206,
                    response.getEntity().getContentType(),
                    Objects.requireNonNull(entityTagOf(response)));
        } catch (IOException e) {
            throw new NoAnswer(endpoint, e);
        }
    }

    NoAnswer noAnswer(String reason) {
        return new NoAnswer(endpoint, new IOException(reason));
    }

    /** A proxy may give a proper end to half an answer. A write may have been saved even if this fails. */
    <T> T parse(Answer answer, Class<T> type) {
        return parse(answer.body(), type);
    }

    <T> T parse(String json, Class<T> type) {
        try {
            return Json.read(json, type);
        } catch (IllegalArgumentException ignored) {
            throw noAnswer("the answer was cut short");
        }
    }

    private static boolean isOutsideScope(ClassicHttpResponse response) {
        Header scope = response.getFirstHeader("Tideline-Scope");
        return scope != null && scope.getValue().equals("outside");
    }

    /** Of an answer that has one tag. */
    Saved saved(Answer answer, Wait wait) {
        record Written(@JsonProperty(required = true) Tag tag) {}
        return new Saved(List.of(parse(answer, Written.class).tag()), wait.wasMet(answer.status()));
    }

    @Override
    public void close() {
        client.close(CloseMode.IMMEDIATE);
    }

    private HttpUriRequestBase request(String method, Target target, Wait wait) {
        var request = new HttpUriRequestBase(method, endpoint.url());
        request.setPath(endpoint.pathPrefix() + wait.addTo(target));
        request.setConfig(RequestConfig.custom()
                .setResponseTimeout(Timeout.of(patienceFor(target).plus(wait.timeout())))
                .setAuthenticationEnabled(false)
                .setProtocolUpgradeEnabled(false)
                .build());
        if (endpoint.token() != null) {
            request.setHeader("Authorization", "Bearer " + endpoint.token());
        }
        return request;
    }

    /** UTF-8 would turn half of a surrogate pair into a question mark, and so one id into another. */
    private static String encodable(String json) {
        if (json.chars().noneMatch(c -> Character.isSurrogate((char) c))) {
            return json;
        }
        return HALF_A_PAIR
                .matcher(json)
                .replaceAll(half -> "\\\\u%04X".formatted((int) half.group().charAt(0)));
    }

    private Duration patienceFor(Target target) {
        if (target.path().equals("/v1/sync")) {
            return SYNC_PATIENCE;
        }
        return target.path().startsWith("/v1/query") || target.path().equals("/v1/conflicts")
                ? SCAN_PATIENCE
                : patience;
    }

    private Answer exchange(HttpUriRequestBase request, @Nullable IdempotencyKey key) {
        try {
            KeyedWrite write = key == null ? null : new KeyedWrite(SentKeys.OF_PROCESS, key, lastDisk);
            ClassicHttpResponse response = accepted(
                    request,
                    write == null ? sendOnce(request, HttpClientContext.create()) : sendKeyed(request, write),
                    write);
            return new Answer(
                    response.getCode(), readAndClose(response), entityTagOf(response), isOutsideScope(response));
        } catch (IOException e) {
            throw new NoAnswer(endpoint, e);
        }
    }

    private ClassicHttpResponse sendKeyed(HttpUriRequestBase request, KeyedWrite write) throws IOException {
        while (true) {
            var context = HttpClientContext.create();
            context.setAttribute(CheckingExecutor.KEYED_WRITE, write);
            ClassicHttpResponse response = sendOnce(request, context);
            if (!write.goesOnAfter(response)) {
                return response;
            }
            readAndClose(response);
        }
    }

    /**
     * A refused connection is closed, and says nothing of the certificate that the replica has now if it was pooled. Nor
     * need the first new one, which may have resumed a session.
     */
    private ClassicHttpResponse sendOnce(HttpUriRequestBase request, HttpClientContext context) throws IOException {
        int newConnections = 0;
        while (true) {
            try {
                return client.executeOpen(null, request, context);
            } catch (CheckingExecutor.NotSent refusal) {
                if (!refusal.wasPooled() && ++newConnections == 2) {
                    throw refusal;
                }
            }
        }
    }

    private ClassicHttpResponse accepted(
            HttpUriRequestBase request, ClassicHttpResponse response, @Nullable KeyedWrite write) throws IOException {
        // A proxy may have passed a write on before it failed, and its 404 or its empty 200 says nothing of any record.
        if (!response.containsHeader("Tideline-State")) {
            request.cancel();
            if (response.getCode() == 413) {
                throw new Refused(413, "a proxy refused a request of this size. In nginx, raise client_max_body_size");
            }
            throw noAnswer("something other than a replica answered, with HTTP " + response.getCode());
        }
        // The library takes the end of a connection for the end of the headers, and then of a body with no length.
        HttpEntity body = response.getEntity();
        if (response.getCode() == 304) {
            response.close();
            throw new Refused(304, "the file has not changed");
        }
        if (body == null || !(body.isChunked() || body.getContentLength() >= 0)) {
            request.cancel();
            throw noAnswer("the answer was cut short, or does not say where it ends");
        }
        if (response.getCode() != 200 && response.getCode() != 202 && response.getCode() != 206) {
            Refused refused = refusal(response.getCode(), readAndClose(response));
            if (write != null && write.mayHaveBeenSaved(response)) {
                throw noAnswer("it may have saved this key's first request. It now says: " + refused.getMessage());
            }
            throw refused;
        }
        return response;
    }

    /** A proxy that compresses marks it as weak, and it would then match nothing. */
    private static @Nullable String entityTagOf(ClassicHttpResponse response) {
        Header etag = response.getFirstHeader("ETag");
        return etag == null ? null : etag.getValue().substring(etag.getValue().startsWith("W/") ? 2 : 0);
    }

    private static String readAndClose(ClassicHttpResponse response) throws IOException {
        try (response) {
            var body = response.getEntity();
            return body == null ? "" : new String(body.getContent().readAllBytes(), UTF_8);
        }
    }

    private static Refused refusal(int status, String problem) {
        String fallback = "the answer was HTTP " + status;
        try {
            return new Refused(
                    status, Json.read(problem, JsonNode.class).path("detail").asText(fallback));
        } catch (IllegalArgumentException ignored) {
            return new Refused(status, fallback);
        }
    }
}
