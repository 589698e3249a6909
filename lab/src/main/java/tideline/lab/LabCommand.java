package tideline.lab;

import java.io.IOException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ParseResult;
import tideline.lab.bench.BenchCommand;
import tideline.lab.demo.DemoCommand;
import tideline.lab.example.CrewInTunnel;
import tideline.lab.rig.RigCommand;
import tideline.lab.ycsb.YcsbCommand;
import tideline.simulator.SimulateCommand;

/** The commands of {@code bin/tideline} that exercise a fleet rather than serve in one. */
@Command(
        name = "tideline",
        mixinStandardHelpOptions = true,
        subcommands = {
            BenchCommand.class,
            DemoCommand.class,
            RigCommand.class,
            CrewInTunnel.class,
            YcsbCommand.class,
            SimulateCommand.class
        })
public final class LabCommand {
    private LabCommand() {}

    public static void main(String[] args) {
        System.exit(run(args));
    }

    /** Returns 0 on success, 1 if a check failed, and 2 if the command could not be carried out. */
    public static int run(String... args) {
        return new CommandLine(new LabCommand())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExecutionExceptionHandler(LabCommand::explain)
                .execute(args);
    }

    private static int explain(Exception e, CommandLine command, ParseResult parsed) throws Exception {
        if (!(e instanceof IllegalArgumentException || e instanceof IOException)) {
            throw e;
        }
        command.getErr().println(command.getCommandSpec().qualifiedName() + ": " + e);
        return 2;
    }
}
