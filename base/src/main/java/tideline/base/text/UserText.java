package tideline.base.text;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.Charsets;
import org.apache.commons.io.input.BOMInputStream;
import org.apache.commons.io.input.ProxyReader;

/**
 * Decodes every text file that a user gives. A byte-order mark, which Windows tools write, names the encoding. Nothing
 * is guessed, and no byte is replaced.
 */
public final class UserText {
    /** The bytes are not text in the encoding that was expected. */
    public static final class EncodingException extends IOException {
        EncodingException(String source, Charset expected, Throwable cause) {
            super("%s is not in the encoding %s. Save it as UTF-8".formatted(source, expected), cause);
        }
    }

    private UserText() {}

    /** @param unmarked the encoding of a file that has no mark */
    public static String read(Path file, Charset unmarked) throws IOException {
        try (InputStream bytes = Files.newInputStream(file)) {
            return reader(bytes, file.toString(), unmarked).readAllAsString();
        }
    }

    /** For a library that takes ASCII as bytes, as the JDK's reader of certificates does. A file with no mark is unchanged. */
    public static InputStream asciiBytes(Path file) throws IOException {
        return new ByteArrayInputStream(read(file, ISO_8859_1).getBytes(ISO_8859_1));
    }

    /** @param source what an error calls the input */
    public static Reader reader(InputStream bytes, String source, Charset unmarked) throws IOException {
        BOMInputStream marked = BOMInputStream.builder()
                .setInputStream(bytes)
                .setByteOrderMarks(
                        ByteOrderMark.UTF_8,
                        ByteOrderMark.UTF_16LE,
                        ByteOrderMark.UTF_16BE,
                        ByteOrderMark.UTF_32LE,
                        ByteOrderMark.UTF_32BE)
                .get();
        Charset charset = Charsets.toCharset(marked.getBOMCharsetName(), unmarked);
        return new ProxyReader(new InputStreamReader(marked, charset.newDecoder())) {
            @Override
            protected void handleIOException(IOException e) throws IOException {
                throw e instanceof CharacterCodingException ? new EncodingException(source, charset, e) : e;
            }
        };
    }
}
