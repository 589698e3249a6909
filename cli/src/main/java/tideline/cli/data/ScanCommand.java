package tideline.cli.data;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tideline.client.Json;
import tideline.client.Range;
import tideline.client.Tideline;

@Command(name = "scan", description = "Lists a collection's records in order of id.")
public final class ScanCommand extends ReadCommand {
    @Parameters(index = "0", paramLabel = "COLLECTION")
    private String collection = "";

    @Option(names = "--prefix", paramLabel = "TEXT", description = "Only ids that start with this.")
    private @Nullable String prefix;

    @Option(names = "--after", paramLabel = "ID", description = "Only ids after this one.")
    private @Nullable String after;

    @Option(names = "--limit", paramLabel = "N", description = "Stop after this many. Default: all.")
    private long limit = Long.MAX_VALUE;

    @Override
    ExitCode read(Tideline replica) throws IOException {
        var records = replica.records(collection, Json.class).scan(new Range(prefix, after, limit));
        printAll(records, HumanText::row);
        return ExitCode.DONE;
    }
}
