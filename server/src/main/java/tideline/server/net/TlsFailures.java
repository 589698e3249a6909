package tideline.server.net;

import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslHandshakeTimeoutException;
import java.io.IOException;
import java.security.cert.CertificateException;
import java.util.Locale;
import java.util.Objects;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Puts a failed TLS handshake into an operator's words. A refusal by the peer comes as an alert, which has only a code. */
final class TlsFailures {
    private static final String REFUSED = "it refuses this replica's certificate";

    private TlsFailures() {}

    /** Whether the network is to blame, as in a tunnel, and not what either end said. */
    static boolean isOutage(Throwable failure) {
        if (failure instanceof SSLException) {
            // Netty wraps the failure of a write to the socket.
            return failure instanceof SslHandshakeTimeoutException
                    || (failure.getCause() instanceof IOException cause && isOutage(cause));
        }
        return failure instanceof IOException;
    }

    /** Null if there is nothing better to say than the failure's own message. */
    static @Nullable String explain(Throwable failure) {
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            if (cause instanceof CertificateException) {
                return cause.getMessage();
            } else if (cause instanceof NotSslRecordException) {
                return "it does not speak TLS: was it started without --tls?";
            } else if (cause instanceof SSLException && explainAlert(cause) instanceof String alert) {
                return alert;
            }
        }
        return null;
    }

    /** BoringSSL and the JDK both name the alert in the message, in different cases. */
    private static @Nullable String explainAlert(Throwable failure) {
        String text = Objects.toString(failure.getMessage()).toLowerCase(Locale.ROOT);
        if (!text.contains("alert")) {
            return null;
        } else if (text.contains("certificate_revoked")) {
            return REFUSED + ", which is revoked: issue a new one";
        } else if (text.contains("certificate_expired")) {
            return REFUSED + ", which by its clock has expired, or is not yet valid";
        } else if (text.contains("certificate") || text.contains("unknown_ca")) {
            return REFUSED + ": is the authority in its ca.pem? Its log has the reason";
        }
        return null;
    }
}
