package tideline.cli.data;

import java.io.IOException;
import java.time.Duration;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tideline.client.Tag;
import tideline.client.Tideline;

/** A command that reads records, perhaps once the replica has something that it may not have yet. */
abstract class ReadCommand extends DataCommand {
    @Option(
            names = "--wait-for",
            paramLabel = "TAG|current",
            description = "Read only once the replica shows this write, or has caught up.")
    private @Nullable String waitFor;

    @Option(names = "--timeout", paramLabel = "DURATION", description = "How long to wait. Default: 10s.")
    Duration timeout = Duration.ofSeconds(10);

    @Option(
            names = "--within-scope",
            description =
                    "Read only the ranges that the user may read and the replica holds, in place of being refused.")
    private boolean isWithinScope;

    @Mixin
    private final PartialOption partial = new PartialOption();

    abstract ExitCode read(Tideline replica) throws IOException;

    @Override
    final boolean onlyReads() {
        return true;
    }

    @Override
    final ExitCode run(Tideline connected) throws IOException {
        Tideline replica = partial.applyTo(isWithinScope ? connected.withinScope() : connected);
        return read(
                switch (waitFor) {
                    case null -> replica;
                    case "current" -> replica.whenCurrent(timeout);
                    case String tag -> replica.after(new Tag(tag), timeout);
                });
    }

    final <T> void printAll(Stream<T> records, Function<T, String> forPeople) throws IOException {
        for (var each = records.iterator(); each.hasNext(); ) {
            T record = each.next();
            print(record, forPeople.apply(record));
        }
    }
}
