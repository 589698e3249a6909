package tideline.cli.formats;

import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.Reader;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Objects;
import java.util.zip.ZipException;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.input.CloseShieldInputStream;
import org.apache.commons.io.input.ProxyInputStream;
import org.jspecify.annotations.Nullable;
import tideline.base.text.UserText;

/** What an import reads: a file, a pipe or standard input, which may be packed with gzip. For one thread. */
public final class ImportFile implements Closeable {
    private static final byte[] GZIP_MAGIC = {0x1f, (byte) 0x8b};
    private static final int BUFFER_BYTES = 64 << 10;

    private final @Nullable Path path;
    private final Charset encoding;

    /** Input that can be read only once. It is null for a plain file. */
    private @Nullable InputStream pipe;

    private @Nullable FileChannel copy;

    /** @param path null for standard input */
    public ImportFile(@Nullable Path path, Charset encoding) throws IOException {
        this.path = path;
        this.encoding = encoding;
        if (path == null || !(Files.isRegularFile(path) || Files.isDirectory(path))) {
            pipe = unpacked(path == null ? System.in : Files.newInputStream(path));
        }
    }

    public String name() {
        return path == null ? "standard input" : path.toString();
    }

    /** From the start. A pipe can be read a second time only after {@link #makeRepeatable}. */
    public Reader text() throws IOException {
        return UserText.reader(bytes(), name(), encoding);
    }

    @Override
    public void close() throws IOException {
        if (copy != null) {
            copy.close();
        }
    }

    @Nullable
    Path folder() {
        return path != null && Files.isDirectory(path) ? path : null;
    }

    /** Its last part, without any {@code .gz}. */
    String fileName() {
        return path == null ? "" : String.valueOf(path.getFileName()).replaceFirst("\\.gz$", "");
    }

    InputStream bytes() throws IOException {
        if (copy != null) {
            return new BufferedInputStream(
                    CloseShieldInputStream.wrap(Channels.newInputStream(copy.position(0))), BUFFER_BYTES);
        }
        return pipe != null || path == null ? CloseShieldInputStream.wrap(pipe) : unpacked(Files.newInputStream(path));
    }

    boolean startsWith(byte[] magic) throws IOException {
        try (InputStream in = bytes()) {
            return startsWith(in, magic);
        }
    }

    /** Copies a pipe to a temporary file. That has no name once it is open, so not even a crash leaves it behind. */
    void makeRepeatable() throws IOException {
        if (pipe != null) {
            copy = FileChannel.open(
                    Files.createTempFile("tideline-import", ""),
                    StandardOpenOption.READ,
                    StandardOpenOption.WRITE,
                    StandardOpenOption.DELETE_ON_CLOSE);
            pipe.transferTo(Channels.newOutputStream(copy));
            pipe = null;
        }
    }

    private static InputStream unpacked(InputStream raw) throws IOException {
        var in = new BufferedInputStream(raw, BUFFER_BYTES);
        return startsWith(in, GZIP_MAGIC) ? new BufferedInputStream(gunzipped(in), BUFFER_BYTES) : in;
    }

    /** The JDK's own stream takes a damaged header between two members for the end of the file. */
    private static InputStream gunzipped(InputStream packed) throws ZipException {
        try {
            return new ProxyInputStream(GzipCompressorInputStream.builder()
                    .setInputStream(packed)
                    .setDecompressConcatenated(true)
                    .get()) {
                @Override
                protected void handleIOException(IOException e) throws ZipException {
                    throw damaged(e);
                }
            };
        } catch (IOException e) {
            throw damaged(e);
        }
    }

    private static ZipException damaged(IOException cause) {
        var failure = new ZipException(Objects.requireNonNullElse(cause.getMessage(), "it ends too soon"));
        failure.initCause(cause);
        return failure;
    }

    private static boolean startsWith(InputStream in, byte[] magic) throws IOException {
        in.mark(magic.length);
        byte[] start = in.readNBytes(magic.length);
        in.reset();
        return Arrays.equals(start, magic);
    }
}
