package tideline.client;

import java.io.IOException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Collections;
import java.util.Objects;
import java.util.Optional;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLSession;
import javax.net.ssl.SSLSessionContext;
import org.apache.hc.core5.http.ClassicHttpRequest;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpException;
import org.apache.hc.core5.http.config.Http1Config;
import org.apache.hc.core5.http.impl.io.HttpRequestExecutor;
import org.apache.hc.core5.http.io.HttpClientConnection;
import org.apache.hc.core5.http.io.HttpResponseInformationCallback;
import org.apache.hc.core5.http.protocol.HttpContext;
import org.apache.hc.core5.util.Timeout;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a connection may still be used. Its certificate must be neither revoked nor expired. A handshake is no
 * place for that check, since a pooled connection makes none, and one that resumes a session looks at no certificate.
 * And if the replica promises keep-alives, they must come, and it must go on taking a request's body. Thread-safe.
 */
final class CheckingExecutor extends HttpRequestExecutor {
    /** The attribute of a call's context that has its {@link KeyedWrite}, if it is one. */
    static final String KEYED_WRITE = "tideline.keyed-write";

    private static final int MOST_MISSED_KEEP_ALIVES = 3;

    /** The connection was refused for its certificate, before any of the request was written. */
    static final class NotSent extends SSLHandshakeException {
        private final boolean wasPooled;

        NotSent(CertificateException cause, boolean wasPooled) {
            super(cause.getMessage());
            initCause(cause);
            this.wasPooled = wasPooled;
        }

        boolean wasPooled() {
            return wasPooled;
        }
    }

    private final RevokedCertificates revoked;
    private final boolean isPinned;

    CheckingExecutor(Endpoint endpoint) {
        // A replica may take a few seconds to refuse an upload, and its reason is lost if the bytes have begun to go.
        super(
                Http1Config.custom()
                        .setWaitForContinueTimeout(Timeout.ofSeconds(15))
                        .build(),
                null,
                null);
        revoked = new RevokedCertificates(endpoint);
        isPinned = endpoint.certificate() != null;
    }

    @Override
    public ClassicHttpResponse execute(
            ClassicHttpRequest request,
            HttpClientConnection connection,
            HttpResponseInformationCallback callback,
            HttpContext context)
            throws IOException, HttpException {
        try {
            requireInForce(connection.getSSLSession());
        } catch (CertificateException e) {
            throw new NotSent(e, connection.getEndpointDetails().getRequestCount() > 0);
        }
        if (context.getAttribute(KEYED_WRITE) instanceof KeyedWrite write) {
            write.beforeSending(request);
        }
        if (request.getEntity() != null) {
            request.setEntity(new TimedBody(request.getEntity(), connection));
        }
        ClassicHttpResponse response = super.execute(request, connection, callback, context);
        Header keepAlive = response.getFirstHeader("Tideline-Keep-Alive-Millis");
        if (keepAlive != null) {
            connection.setSocketTimeout(
                    Timeout.ofMilliseconds(MOST_MISSED_KEEP_ALIVES * Long.parseLong(keepAlive.getValue())));
        }
        return response;
    }

    /** @param session null for plain HTTP */
    void requireInForce(@Nullable SSLSession session) throws IOException, CertificateException {
        if (session == null || isPinned) {
            return;
        }
        var certificate = (X509Certificate) session.getPeerCertificates()[0];
        try {
            certificate.checkValidity();
            revoked.requireAbsent(certificate);
        } catch (CertificateException e) {
            Optional.ofNullable(session.getSessionContext()).ifPresent(CheckingExecutor::forgetSessions);
            throw e;
        }
    }

    /** The replica may have a new certificate by now, which only a full handshake shows. */
    private static void forgetSessions(SSLSessionContext sessions) {
        Collections.list(sessions.getIds()).stream()
                .map(sessions::getSession)
                .filter(Objects::nonNull)
                .forEach(SSLSession::invalidate);
    }
}
