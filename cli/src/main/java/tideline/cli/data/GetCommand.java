package tideline.cli.data;

import java.io.IOException;
import java.time.Instant;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import tideline.client.Json;
import tideline.client.Stored;
import tideline.client.Tideline;

@Command(name = "get", description = "Prints one record, with its tag, ETag and conflicts.")
public final class GetCommand extends ReadCommand {
    @Parameters(index = "0", paramLabel = "COLLECTION")
    private String collection = "";

    @Parameters(index = "1", paramLabel = "ID")
    private String id = "";

    @Override
    ExitCode read(Tideline replica) throws IOException {
        Optional<Stored<Json>> found = replica.records(collection, Json.class).get(id);
        if (found.isEmpty()) {
            return fail(ExitCode.NOT_FOUND, "this replica has no record " + collection + "/" + id);
        }
        Stored<Json> record = found.get();
        String etag = record.etag() == null ? "" : "\n  etag: " + record.etag();
        String written =
                record.writtenAtMillis() instanceof Long millis ? "\n  written: " + Instant.ofEpochMilli(millis) : "";
        print(
                record,
                record.body().indented() + "\n  tag: " + record.tag() + written + HumanText.by(record.writtenBy())
                        + etag + HumanText.conflicts(record));
        return ExitCode.DONE;
    }
}
