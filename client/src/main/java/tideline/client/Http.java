package tideline.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.HttpResponse.BodySubscribers;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;
import tideline.client.TidelineException.NoAnswer;
import tideline.client.TidelineException.Refused;

/** The calls to one replica: adds the token, and turns every failure into a {@link TidelineException}. Thread-safe. */
final class Http implements AutoCloseable {
    /** How long a replica may stay silent, on top of any wait that it was asked for. */
    static final Duration PATIENCE = Duration.ofSeconds(60);

    private final Endpoint endpoint;
    private final HttpClient client;

    Http(Endpoint endpoint) {
        var builder =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(Duration.ofSeconds(5));
        if (endpoint.authority() != null) {
            builder.sslContext(trusting(endpoint.authority()));
        }
        this.endpoint = endpoint;
        this.client = builder.build();
    }

    String get(Target target, Wait wait) {
        return accepted(send(request(target, wait), BodyHandlers.ofString())).body();
    }

    HttpResponse<String> post(Target target, Wait wait, String ndjson) {
        var request = request(target, wait)
                .header("Content-Type", "application/x-ndjson")
                .POST(BodyPublishers.ofString(ndjson));
        return accepted(send(request, BodyHandlers.ofString()));
    }

    /** Opens an answer that is too long to hold, or never ends. */
    Lines stream(Target target, Wait wait, @Nullable String lastEventId) {
        var request = request(target, wait);
        if (lastEventId != null) {
            request.header("Last-Event-ID", lastEventId);
        }
        var response = send(request, BodyHandlers.ofPublisher());
        var lines = new Lines(endpoint);
        response.body().subscribe(BodySubscribers.fromLineSubscriber(lines));
        if (response.statusCode() != 200) {
            try (lines) {
                throw refusal(response.statusCode(), lines.next().orElse(""));
            }
        }
        return lines;
    }

    InputStream download(Target target) {
        var response = send(request(target, Wait.NONE), BodyHandlers.ofInputStream());
        InputStream body = new Download(response.body(), endpoint);
        if (response.statusCode() == 200) {
            return body;
        }
        try (body) {
            throw refusal(response.statusCode(), new String(body.readNBytes(1 << 16), StandardCharsets.UTF_8));
        } catch (IOException e) {
            throw new NoAnswer(endpoint, e);
        }
    }

    @Override
    public void close() {
        client.shutdownNow();
    }

    private HttpRequest.Builder request(Target target, Wait wait) {
        String base = endpoint.url().toString();
        URI uri = URI.create((base.endsWith("/") ? base.substring(0, base.length() - 1) : base) + wait.addTo(target));
        var request = HttpRequest.newBuilder(uri).timeout(PATIENCE.plus(wait.timeout()));
        return endpoint.token() == null ? request : request.header("Authorization", "Bearer " + endpoint.token());
    }

    private <T> HttpResponse<T> send(HttpRequest.Builder request, BodyHandler<T> handler) {
        try {
            return client.send(request.build(), handler);
        } catch (IOException e) {
            throw new NoAnswer(endpoint, e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new NoAnswer(endpoint, e);
        }
    }

    private static HttpResponse<String> accepted(HttpResponse<String> response) {
        if (response.statusCode() / 100 != 2) {
            throw refusal(response.statusCode(), response.body());
        }
        return response;
    }

    private static Refused refusal(int status, String problem) {
        String fallback = "the answer was HTTP " + status;
        try {
            return new Refused(
                    status, Json.read(problem, JsonNode.class).path("detail").asText(fallback));
        } catch (IllegalArgumentException _) {
            return new Refused(status, fallback + ", and not from a replica");
        }
    }

    private static SSLContext trusting(Path authority) {
        try (InputStream pem = Files.newInputStream(authority)) {
            KeyStore anchors = KeyStore.getInstance(KeyStore.getDefaultType());
            anchors.load(null, null);
            for (Certificate certificate :
                    CertificateFactory.getInstance("X.509").generateCertificates(pem)) {
                anchors.setCertificateEntry("ca-" + anchors.size(), certificate);
            }
            var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            trust.init(anchors);
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, trust.getTrustManagers(), null);
            return context;
        } catch (IOException | GeneralSecurityException e) {
            throw new IllegalArgumentException("cannot read a CA certificate from " + authority, e);
        }
    }
}
