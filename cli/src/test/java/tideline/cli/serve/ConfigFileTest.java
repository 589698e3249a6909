package tideline.cli.serve;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConfigFileTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "admin 0123456789abcdef",
                "admin MDEyMzQ1Njc4OWFiY2Q=",
                "MDEyMzQ1Njc4OWFiY2Q=",
                "MDEyMzQ1Njc4OWFiYw=="
            })
    void aFileOfTokensIsRefusedWithoutShowingASecret(String secret, @TempDir Path dir) throws IOException {
        Path file = Files.writeString(dir.resolve("tokens"), "# crews\n" + secret + "\n");

        var refusal = assertThrows(IllegalArgumentException.class, () -> ConfigFile.read(file));

        assertEquals("cannot use the config file " + file + ": line 2 is not 'flag = value'", refusal.getMessage());
    }
}
