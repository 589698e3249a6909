package tideline.cli.folder;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import tideline.cli.data.ProgressMeter;

/** The backup that a command reads: a file, a pipe, or standard input if its name is a dash. */
record BackupInput(Path name) {
    private static final Path DASH = Path.of("-");

    InputStream open() throws IOException {
        return name.equals(DASH) ? System.in : Files.newInputStream(name);
    }

    ProgressMeter meter(String label) throws IOException {
        boolean hasSize = !name.equals(DASH) && Files.isRegularFile(name);
        return ProgressMeter.ofBytes(label, hasSize ? Files.size(name) : ProgressMeter.UNKNOWN);
    }
}
