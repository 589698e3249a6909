package tideline.lab;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PackageImportsTest {
    @TempDir
    Path project;

    @Test
    void aCycleThatIsClosedByAConstantIsFound() throws IOException {
        write("auth", "import tideline.records.Writes;");
        write("call", "import tideline.auth.Tokens.Access;");
        write("records", "import tideline.records.Writes.Outcome;");
        assertEquals(List.of(), PackageImports.in(project).cycle());

        write("records", "import static tideline.call.Route.MAX_LIMIT;");
        assertEquals(
                List.of("tideline.auth", "tideline.records", "tideline.call"),
                PackageImports.in(project).cycle());
    }

    private void write(String name, String source) throws IOException {
        Path folder = Files.createDirectories(project.resolve("server/src/main/java/tideline/" + name));
        Files.writeString(folder.resolve("A.java"), source);
    }
}
