package tideline.base;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Objects;

/** The version of this release. The build copies it from the pom. */
public final class ReleaseVersion {
    public static final String CURRENT = read();

    private ReleaseVersion() {}

    private static String read() {
        try (InputStream in = Objects.requireNonNull(ReleaseVersion.class.getResourceAsStream("version.txt"))) {
            return new String(in.readAllBytes(), UTF_8).strip();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
