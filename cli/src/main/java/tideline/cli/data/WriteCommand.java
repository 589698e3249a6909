package tideline.cli.data;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tideline.base.text.UserText;
import tideline.client.Edit;
import tideline.client.Json;
import tideline.client.Saved;
import tideline.client.Tideline;

/** The commands that make one write and print its tag. */
public abstract sealed class WriteCommand extends DataCommand {

    @Parameters(index = "0", paramLabel = "COLLECTION")
    String collection = "";

    @Parameters(index = "1", paramLabel = "ID")
    String id = "";

    @Mixin
    private final EditOptions options = new EditOptions();

    @Mixin
    private final PeerOption peer = new PeerOption();

    @Mixin
    private final PartialOption partial = new PartialOption();

    abstract Edit edit() throws IOException;

    @Override
    final ExitCode run(Tideline connected) throws IOException {
        Tideline replica = partial.applyTo(connected);
        var batch = List.of(options.applyTo(edit()));
        Saved saved = peer.timeout() instanceof Duration timeout
                ? replica.writeThrough(batch, timeout)
                : replica.write(batch);
        printSaved(Map.of("tag", saved.last()), saved.last().text());
        if (saved.outsideScope()) {
            System.err.println("tideline: saved outside this train's scope, so read it at a depot");
        }
        return peer.outcomeOf(saved);
    }

    private static Json parse(String body) throws IOException {
        if (!body.equals("-")) {
            return Json.parse(body);
        }
        return Json.parse(UserText.reader(System.in, "standard input", StandardCharsets.UTF_8)
                .readAllAsString());
    }

    @Command(name = "put", description = "Replaces a record, and prints the write's tag.")
    public static final class Put extends WriteCommand {
        @Parameters(index = "2", paramLabel = "JSON", description = "The record, or - to read standard input.")
        private String body = "";

        @Override
        Edit edit() throws IOException {
            return Edit.put(collection, id, parse(body));
        }
    }

    @Command(name = "patch", description = "Sets some of a record's fields, and prints the write's tag.")
    public static final class Patch extends WriteCommand {
        @Parameters(index = "2", paramLabel = "JSON", description = "The fields (null removes one), or - as for put.")
        private String fields = "";

        @Override
        Edit edit() throws IOException {
            return Edit.patch(collection, id, parse(fields));
        }
    }

    @Command(name = "update", description = "Changes a record's counters and sets, and prints the write's tag.")
    public static final class Update extends WriteCommand {
        @Parameters(
                index = "2",
                paramLabel = "JSON",
                description = "Any of $inc, $addToSet, $pull, $set and $unset, or - as for put.")
        private String operators = "";

        @Override
        Edit edit() throws IOException {
            return new Edit(Edit.Op.UPDATE, collection, id, parse(operators), Edit.Merge.KEEP, List.of(), null, null);
        }
    }

    @Command(name = "delete", description = "Removes a record, and prints the write's tag.")
    public static final class Delete extends WriteCommand {
        @Override
        Edit edit() {
            return Edit.delete(collection, id);
        }
    }
}
