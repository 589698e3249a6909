package tideline.cli.data;

import java.util.List;
import picocli.CommandLine.Option;

/** The flags that give a user or a role its ranges. */
final class RangeOptions {
    @Option(
            names = "--read",
            paramLabel = "RANGE",
            description = "Such as defects, defects/D020, defects/D020..D039 or '*'. May be repeated.")
    List<String> read = List.of();

    @Option(names = "--write", paramLabel = "RANGE", description = "The same for writing, which includes reading.")
    List<String> write = List.of();

    static String inWords(List<String> read, List<String> write) {
        return "read: " + read + "  write: " + write;
    }
}
