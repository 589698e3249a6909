package tideline.client;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import org.apache.hc.core5.concurrent.Cancellable;
import org.apache.hc.core5.http.io.entity.AbstractHttpEntity;

/**
 * An upload as a request's body. If its source fails, the library would still end the body in good order, and the replica
 * would save the part as a whole file. So this drops the connection first.
 */
final class UploadEntity extends AbstractHttpEntity {
    private final Upload upload;
    private final Cancellable request;
    private final SameBytesCheck sameBytes = new SameBytesCheck();

    UploadEntity(Upload upload, Cancellable request) {
        super(upload.type(), null);
        this.upload = upload;
        this.request = request;
    }

    /** @throws UncheckedIOException if the source fails, which is no fault of the replica's */
    @Override
    public void writeTo(OutputStream out) throws IOException {
        boolean isSending = false;
        boolean isWhole = false;
        try (InputStream in = getContent()) {
            sameBytes.begin();
            byte[] piece = new byte[64 << 10];
            long left = upload.sizeBytes() < 0 ? Long.MAX_VALUE : upload.sizeBytes();
            for (int size = in.read(piece); size >= 0; size = in.read(piece)) {
                left -= size;
                // Before the last piece goes, since the replica then saves the file.
                if (left < 0 || (left == 0 && in.read() >= 0)) {
                    throw new IOException("it has grown while it was being sent");
                }
                sameBytes.add(piece, size);
                isSending = true;
                out.write(piece, 0, size);
                isSending = false;
            }
            if (upload.sizeBytes() >= 0 && left > 0) {
                throw new IOException("it has shrunk while it was being sent");
            }
            sameBytes.end();
            isWhole = true;
        } catch (IOException e) {
            if (isSending) {
                throw e;
            }
            throw new UncheckedIOException(e);
        } finally {
            if (!isWhole) {
                request.cancel();
            }
        }
    }

    @Override
    public InputStream getContent() throws IOException {
        return upload.source().open();
    }

    @Override
    public long getContentLength() {
        return upload.sizeBytes();
    }

    @Override
    public boolean isStreaming() {
        return false;
    }

    @Override
    public void close() {}
}
