package tideline.client;

import java.security.cert.CertPathBuilderException;
import org.jspecify.annotations.Nullable;

/** A call that did not succeed. The two kinds differ in what a retry risks. */
public abstract sealed class TidelineException extends RuntimeException {

    private TidelineException(String message) {
        super(message);
    }

    /** The replica answered with an error. Unless the status is 500, nothing was written. */
    public static final class Refused extends TidelineException {

        private final int status;

        Refused(int status, String detail) {
            super(detail);
            this.status = status;
        }

        public int status() {
            return status;
        }

        /** The record was not as an edit's condition asked. Read it, and decide again. */
        public boolean isPreconditionFailure() {
            return status == 412;
        }

        /** The call needs records that this scoped train does not hold. They may well exist, so ask a depot. */
        public boolean isOutOfScope() {
            return status == 421;
        }

        /** The same call may succeed later: a wait timed out, the replica is restoring, or its disk is full. */
        public boolean isTemporary() {
            return status == 503 || status == 507;
        }
    }

    /** No whole answer came from the replica, whatever a proxy said. A write may or may not have been saved, and sending it again makes a second write, unless both have one {@linkplain Tideline#withIdempotencyKey key}. */
    public static final class NoAnswer extends TidelineException {

        NoAnswer(Endpoint endpoint, Throwable cause) {
            super("no answer from " + endpoint + ": " + explain(endpoint, cause));
            initCause(cause);
        }

        private static @Nullable String explain(Endpoint endpoint, Throwable failure) {
            for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
                if (cause instanceof CertPathBuilderException) {
                    return endpoint.authority() == null
                            ? "its certificate is not from a public authority. Give the fleet's ca.pem with --ca, or Endpoint.trusting"
                            : "its certificate is not from an authority in " + endpoint.authority();
                }
            }
            return failure.getMessage();
        }
    }
}
