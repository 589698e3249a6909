package tideline.cli.folder;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tideline.cli.data.HumanText;
import tideline.client.Json;
import tideline.record.range.Scope;
import tideline.server.StartupException;
import tideline.server.backup.BackupReader;
import tideline.server.offline.Restore;
import tideline.server.text.PlainNames;

@Command(
        name = "restore",
        sortOptions = false,
        description = "Makes a data folder from a backup. Once it is served, its peers send what came since.")
public final class RestoreCommand implements Callable<Integer> {
    @Parameters(paramLabel = "FILE", description = "What 'tideline backup' saved. - is standard input.")
    private Path file = Path.of("");

    @Option(names = "--data", paramLabel = "DIR", required = true, description = "A folder that is empty or absent.")
    private Path data = Path.of("");

    @Option(names = "--name", paramLabel = "NAME", description = "Seeds another replica. Default: the one saved.")
    private @Nullable String name;

    @Option(names = "--json", description = "Print JSON.")
    private boolean json;

    private record Result(String replica, String data, String taken, List<String> scope) {}

    @Override
    public Integer call() throws IOException, StartupException {
        Result result;
        var input = new BackupInput(file);
        try (InputStream in = input.open();
                var progress = input.meter("restoring")) {
            var backup = new BackupReader(in, bytes -> progress.advance(bytes.length));
            String replica = name == null ? backup.header().replica() : PlainNames.require("replica", name);
            Restore.run(backup, data, replica)
                    .forEach(damaged -> System.err.println("warning: the backup has only part of the file " + damaged
                            + ". It stays damaged unless a peer has the rest"));
            result = new Result(
                    replica,
                    data.toString(),
                    Instant.ofEpochMilli(backup.header().takenMillis()).toString(),
                    backup.header().scope().texts());
        }
        System.out.println(
                json
                        ? Json.of(result)
                        : "restored %s in %s, as of %s".formatted(result.replica(), result.data(), result.taken()));
        if (!json && !result.scope().equals(Scope.ALL.texts())) {
            System.out.println("it holds only the scope " + HumanText.harmless(String.join(", ", result.scope())));
        }
        return 0;
    }
}
