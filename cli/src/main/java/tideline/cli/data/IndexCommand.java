package tideline.cli.data;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import tideline.client.Index;
import tideline.client.Json;
import tideline.client.Tag;
import tideline.client.Tideline;

@Command(
        name = "index",
        description = "Defines, drops and lists the fleet's indexes.",
        subcommands = {IndexCommand.Put.class, IndexCommand.Delete.class, IndexCommand.ListAll.class})
public final class IndexCommand {
    abstract static class Change extends DataCommand {
        @Parameters(index = "0", paramLabel = "COLLECTION")
        String collection = "";

        @Parameters(index = "1", paramLabel = "NAME")
        String name = "";

        final ExitCode saved(Tag tag) {
            printSaved(Map.of("tag", tag), tag.text());
            return ExitCode.DONE;
        }
    }

    @Command(name = "put", description = "Defines an index, which every replica then builds in the background.")
    static final class Put extends Change {
        @Parameters(
                index = "2..*",
                arity = "1..*",
                paramLabel = "FIELD",
                description = "First those that queries fix, then the one that they sort by.")
        private List<String> fields = List.of();

        @Override
        ExitCode run(Tideline replica) throws IOException {
            return saved(replica.records(collection, Json.class).putIndex(name, fields));
        }
    }

    @Command(name = "delete", description = "Drops an index from every replica.")
    static final class Delete extends Change {
        @Override
        ExitCode run(Tideline replica) throws IOException {
            return saved(replica.records(collection, Json.class).deleteIndex(name));
        }
    }

    @Command(name = "list", description = "Lists the indexes, and how far this replica has built each.")
    static final class ListAll extends ReadCommand {
        @Override
        ExitCode read(Tideline replica) throws IOException {
            for (Index index : replica.indexes()) {
                String progress = index.recordsRead() == null
                        ? index.state()
                        : "%s, %,d records read, %,d writes behind"
                                .formatted(index.state(), index.recordsRead(), index.behindWrites());
                print(
                        index,
                        index.collection() + "/" + index.name() + "  "
                                + HumanText.oneLine(index.fields().toString()) + "  " + progress);
            }
            return ExitCode.DONE;
        }
    }
}
