package tideline.cli.data;

import java.util.List;
import picocli.CommandLine.Option;
import tideline.cli.serve.TypedRanges;

/** The flags that give a user or a role its ranges. */
final class RangeOptions {
    @Option(
            names = "--read",
            paramLabel = "RANGE",
            description = "Such as defects, defects/D020, defects/D020..D039 or '*'. May be repeated.")
    private List<String> read = List.of();

    @Option(names = "--write", paramLabel = "RANGE", description = "The same for writing, which includes reading.")
    private List<String> write = List.of();

    List<String> read() {
        return TypedRanges.parse("--read", read);
    }

    List<String> write() {
        return TypedRanges.parse("--write", write);
    }

    static String inWords(List<String> read, List<String> write) {
        return "read: " + read + "  write: " + write;
    }
}
