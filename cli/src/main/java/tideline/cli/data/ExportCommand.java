package tideline.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tideline.cli.serve.TypedRanges;
import tideline.client.Json;
import tideline.client.Tideline;

@Command(name = "export", description = "Writes every record as of one instant, as NDJSON.")
public final class ExportCommand extends ReadCommand {
    @Parameters(
            arity = "0..1",
            paramLabel = "FILE",
            description = "Appears only once the export is whole and on disk. Default: -, which is standard output.")
    private Path file = Destination.DASH;

    /**
     * Lets a scheduled job use one name, a gain that has no figure. Off because the file may be the only copy of older
     * data. Turn it on if the last export is kept elsewhere or not needed. See
     * journal/off-by-default.md.
     */
    @Option(names = "--overwrite", description = "Replace FILE if it exists.")
    private boolean overwrite;

    @Option(
            names = "--scope",
            paramLabel = "RANGE",
            description = "Only these records, such as defects/D020..D039; repeatable.")
    private List<String> scope = List.of();

    @Override
    ExitCode read(Tideline replica) throws IOException {
        List<String> ranges = TypedRanges.parse("--scope", scope);
        boolean isPrinted = Destination.isStandardOutput(file);
        try (Destination output = Destination.open(file, overwrite)) {
            var lines = new BufferedWriter(new OutputStreamWriter(output.stream(), UTF_8));
            long records = copy(replica, ranges, lines);
            lines.flush();
            output.finish();
            if (!isPrinted) {
                print(Map.of("records", records), "exported " + HumanText.count(records) + " records to " + file);
            }
            return ExitCode.DONE;
        }
    }

    private static long copy(Tideline replica, List<String> ranges, Writer lines) throws IOException {
        long copied = 0;
        try (var records = replica.export(ranges);
                var progress = ProgressMeter.ofRecords("exporting", ProgressMeter.UNKNOWN)) {
            for (var each = records.iterator(); each.hasNext(); copied++) {
                lines.write(Json.of(each.next()) + "\n");
                progress.advance(1);
            }
        }
        return copied;
    }
}
