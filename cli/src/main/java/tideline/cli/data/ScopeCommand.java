package tideline.cli.data;

import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import tideline.client.Scope;
import tideline.client.Tideline;

@Command(
        name = "scope",
        description =
                "Changes which records a train holds, until its --scope flags change. `tideline status` shows them.")
public final class ScopeCommand extends DataCommand {
    @Parameters(
            arity = "1..*",
            split = ",",
            paramLabel = "RANGE",
            description = "All that it is to hold, such as alerts defects/D020..D039, or '*'.")
    private List<String> ranges = List.of();

    @Override
    ExitCode run(Tideline replica) {
        Scope scope = replica.changeScope(ranges);
        printSaved(
                scope,
                "wanted: " + String.join(" ", scope.wanted()) + "; held so far: " + String.join(" ", scope.held()));
        return ExitCode.DONE;
    }
}
