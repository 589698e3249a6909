package tideline.cli.data;

import java.io.IOException;
import java.time.Instant;
import java.util.Locale;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import tideline.client.Json;
import tideline.client.PastWrite;
import tideline.client.Tag;
import tideline.client.Tideline;

@Command(
        name = "history",
        description = "Lists or erases the history of a record.",
        subcommands = {RecordHistoryCommand.ListAll.class, RecordHistoryCommand.Erase.class})
public final class RecordHistoryCommand {
    @Command(name = "list", description = "Lists the writes to a record, oldest first.")
    static final class ListAll extends ReadCommand {
        @Parameters(index = "0", paramLabel = "COLLECTION")
        private String collection = "";

        @Parameters(index = "1", paramLabel = "ID")
        private String id = "";

        @Override
        ExitCode read(Tideline replica) throws IOException {
            printAll(replica.records(collection, Json.class).history(id), ListAll::row);
            return ExitCode.DONE;
        }

        private static String row(PastWrite write) {
            return "%s%s  %s  %s%s"
                    .formatted(
                            Instant.ofEpochMilli(write.writtenAtMillis()),
                            HumanText.by(write.writtenBy()),
                            write.tag(),
                            write.op().name().toLowerCase(Locale.ROOT),
                            write.body() == null ? "" : "  " + write.body());
        }
    }

    @Command(name = "erase", description = "Erases a record's history from every replica. Needs an admin token.")
    static final class Erase extends DataCommand {
        @Parameters(index = "0", paramLabel = "COLLECTION")
        private String collection = "";

        @Parameters(index = "1", paramLabel = "ID")
        private String id = "";

        @Override
        ExitCode run(Tideline replica) throws IOException {
            Tag tag = replica.records(collection, Json.class).eraseHistory(id);
            printSaved(Map.of("tag", tag), tag.text());
            return ExitCode.DONE;
        }
    }
}
