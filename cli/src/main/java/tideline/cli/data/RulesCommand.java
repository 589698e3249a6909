package tideline.cli.data;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tideline.base.text.UserText;
import tideline.client.Json;
import tideline.client.Rules;
import tideline.client.Tag;
import tideline.client.Tideline;

@Command(
        name = "rules",
        description = "Sets and shows a collection's schema, and whether it is append-only or keeps history.",
        subcommands = {RulesCommand.Put.class, RulesCommand.Get.class})
public final class RulesCommand {
    @Command(name = "put", description = "Replaces all of a collection's rules. Needs a depot, and an admin token.")
    static final class Put extends DataCommand {
        @Parameters(index = "0", paramLabel = "COLLECTION")
        private String collection = "";

        @Option(
                names = "--schema",
                paramLabel = "FILE",
                description = "A JSON Schema that each write's result must match.")
        private @Nullable Path schema;

        @Option(names = "--append-only", description = "Refuse to change a record that exists.")
        private boolean isAppendOnly;

        @Option(names = "--history", description = "Keep every write, for `tideline history`.")
        private boolean keepsHistory;

        @Override
        ExitCode run(Tideline replica) throws IOException {
            var rules = new Rules(schema == null ? null : read(schema), isAppendOnly, keepsHistory);
            Tag tag = replica.records(collection, Json.class).putRules(rules);
            printSaved(Map.of("tag", tag), tag.text());
            return ExitCode.DONE;
        }

        private static Json read(Path file) throws IOException {
            try (var in = Files.newInputStream(file)) {
                return Json.parse(UserText.reader(in, file.toString(), StandardCharsets.UTF_8)
                        .readAllAsString());
            }
        }
    }

    @Command(name = "get", description = "Prints the rules that this replica knows.")
    static final class Get extends ReadCommand {
        @Parameters(index = "0", paramLabel = "COLLECTION")
        private String collection = "";

        @Override
        ExitCode read(Tideline replica) throws IOException {
            Rules rules = replica.records(collection, Json.class).rules();
            print(rules, Json.of(rules).indented());
            return ExitCode.DONE;
        }
    }
}
