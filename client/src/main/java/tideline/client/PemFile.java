package tideline.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads a file of certificates or revocation lists for the JDK. */
final class PemFile {
    private PemFile() {}

    /** The JDK wants ASCII, and Windows tools save UTF-16 or add a byte-order mark. A file with no mark is unchanged. */
    static byte[] ascii(Path pem) throws IOException {
        byte[] bytes = Files.readAllBytes(pem);
        String raw = new String(bytes, ISO_8859_1);
        boolean isUtf16 = raw.startsWith("\377\376") || raw.startsWith("\376\377");
        String text = isUtf16 ? new String(bytes, UTF_16) : raw.replaceFirst("^\357\273\277", "");
        return text.getBytes(ISO_8859_1);
    }
}
