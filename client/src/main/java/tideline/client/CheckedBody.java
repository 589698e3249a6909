package tideline.client;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.SocketTimeoutException;
import java.security.cert.CertificateException;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/** The body of a streamed answer, which may outlive the certificate that it began under. One thread reads. */
final class CheckedBody extends FilterInputStream {
    /** A check reads files, and a backup comes in thousands of pieces a second. */
    private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final CheckingExecutor checks;
    private final @Nullable SSLSession session;
    private final Runnable onSilence;
    private long checkedNanos = System.nanoTime() - CHECK_INTERVAL_NANOS;

    CheckedBody(InputStream body, CheckingExecutor checks, @Nullable SSLSession session, Runnable onSilence) {
        super(body);
        this.checks = checks;
        this.session = session;
        this.onSilence = onSilence;
    }

    @Override
    public int read() throws IOException {
        byte[] one = readNBytes(1);
        return one.length == 0 ? -1 : Byte.toUnsignedInt(one[0]);
    }

    @Override
    public int read(byte[] bytes, int offset, int length) throws IOException {
        try {
            int count = in.read(bytes, offset, length);
            // After the read, which may have begun long before the revocation.
            if (System.nanoTime() - checkedNanos >= CHECK_INTERVAL_NANOS) {
                checks.requireInForce(session);
                checkedNanos = System.nanoTime();
            }
            return count;
        } catch (CertificateException e) {
            throw new SSLException(e.getMessage(), e);
        } catch (SocketTimeoutException e) {
            onSilence.run();
            throw e;
        }
    }
}
