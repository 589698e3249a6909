package tideline.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.TypeConversionException;
import picocli.CommandLine.UnmatchedArgumentException;
import tideline.base.ReleaseVersion;
import tideline.base.disk.DiskFullException;
import tideline.cli.data.AcceptLossCommand;
import tideline.cli.data.BackupCommand;
import tideline.cli.data.ConflictsCommand;
import tideline.cli.data.ExportCommand;
import tideline.cli.data.FileCommand;
import tideline.cli.data.FleetCommand;
import tideline.cli.data.GetCommand;
import tideline.cli.data.ImportCommand;
import tideline.cli.data.IndexCommand;
import tideline.cli.data.MirrorCommand;
import tideline.cli.data.QueryCommand;
import tideline.cli.data.RecordHistoryCommand;
import tideline.cli.data.RoleCommand;
import tideline.cli.data.RulesCommand;
import tideline.cli.data.ScanCommand;
import tideline.cli.data.StatusCommand;
import tideline.cli.data.UserCommand;
import tideline.cli.data.WriteCommand;
import tideline.cli.folder.RestoreCommand;
import tideline.cli.folder.SalvageCommand;
import tideline.cli.folder.VerifyCommand;
import tideline.cli.serve.CertsCommand;
import tideline.cli.serve.ServeCommand;
import tideline.cli.serve.UserPath;
import tideline.log.LogDamagedException;
import tideline.log.UnknownFormatException;
import tideline.server.StartupException;
import tideline.server.text.Units;

/** The {@code tideline} command. It exits with 0 on success, 1 on failure, and 2 if it was called wrongly. */
@Command(
        name = "tideline",
        versionProvider = TidelineCommand.Version.class,
        description = "A replicated database whose copies keep taking writes while they are cut off.",
        footer = {
            "  prepare    Makes the cache with which replicas start sooner and share memory.",
            "%nIn a source tree also:",
            "  demo       Runs a small fleet through tunnels, and checks that it converges.",
            "  bench      Measures catch-up, storms and local writes.",
            "  rig        Breaks a fleet of real processes, and checks the promises.",
            "  simulate   Runs the protocol on virtual time, network and disk.",
            "  example    Shows the Java client at work: a tunnel, and a conflict.",
            "  ycsb       Runs YCSB's workloads A to F against a small fleet."
        })
public final class TidelineCommand {
    private static final List<Class<?>> COMMANDS = List.of(
            ServeCommand.class,
            CertsCommand.class,
            StatusCommand.class,
            FleetCommand.class,
            AcceptLossCommand.class,
            GetCommand.class,
            WriteCommand.Put.class,
            WriteCommand.Patch.class,
            WriteCommand.Update.class,
            WriteCommand.Delete.class,
            ScanCommand.class,
            QueryCommand.class,
            IndexCommand.class,
            RulesCommand.class,
            RecordHistoryCommand.class,
            UserCommand.class,
            RoleCommand.class,
            ConflictsCommand.class,
            ImportCommand.class,
            FileCommand.class,
            ExportCommand.class,
            MirrorCommand.class,
            BackupCommand.class,
            RestoreCommand.class,
            VerifyCommand.class,
            SalvageCommand.class);

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            arity = "0",
            scope = ScopeType.INHERIT,
            description = "Shows this help.")
    boolean help;

    @Option(names = "--version", versionHelp = true, description = "Shows the version of this release.")
    boolean version;

    static final class Version implements IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {ReleaseVersion.CURRENT};
        }
    }

    public static void main(String[] args) {
        // Formatted numbers go into file names, and into text that programs read.
        Locale.setDefault(Locale.Category.FORMAT, Locale.ROOT);
        if (Stream.of(args).anyMatch(argument -> argument.contains("\uFFFD")) && !wereGivenInUtf8()) {
            System.err.println(
                    "tideline: an argument is not UTF-8, or this machine has no UTF-8 locale. Nothing was done.");
            System.exit(CommandLine.ExitCode.USAGE);
        }
        System.exit(commandLine(args).execute(args));
    }

    /** The JVM puts U+FFFD for every byte of an argument that it cannot decode, which would make two ids one. */
    private static boolean wereGivenInUtf8() {
        try {
            Files.readString(Path.of("/proc/self/cmdline"));
            return "UTF-8".equals(System.getProperty("sun.jnu.encoding"));
        } catch (IOException _) {
            return false;
        }
    }

    /** Has only the command that the arguments name, if they name one: setting up all of them slows every start. */
    public static CommandLine commandLine(String... args) {
        var tideline = new CommandLine(new TidelineCommand());
        List<Class<?>> named = COMMANDS.stream()
                .filter(command -> args.length > 0
                        && args[0].equals(command.getAnnotation(Command.class).name()))
                .toList();
        (named.isEmpty() ? COMMANDS : named).forEach(tideline::addSubcommand);
        return tideline.registerConverter(Duration.class, converter(Units::duration))
                .registerConverter(Path.class, converter(UserPath::of))
                .setExpandAtFiles(false)
                // Or an id that starts with -h would print the help, and exit as if it had been saved.
                .setPosixClusteredShortOptionsAllowed(false)
                .setExecutionStrategy(TidelineCommand::run)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setParameterExceptionHandler(TidelineCommand::misused)
                .setExecutionExceptionHandler(TidelineCommand::failed);
    }

    /** In {@code delete defects -h} the last word may be meant as an id, and a script would take 0 for done. */
    private static int run(ParseResult parsed) {
        List<ParseResult> commands = Stream.iterate(parsed, Objects::nonNull, ParseResult::subcommand)
                .toList();
        boolean isHelpAmongOperands = commands.stream()
                .anyMatch(each -> each.isUsageHelpRequested()
                        && !each.matchedPositionals().isEmpty());
        int exitCode = new CommandLine.RunLast().execute(parsed);
        if (isHelpAmongOperands) {
            parsed.commandSpec()
                    .commandLine()
                    .getErr()
                    .println("tideline: nothing was done. An id that starts with a dash must come after --.");
            return CommandLine.ExitCode.USAGE;
        }
        return exitCode;
    }

    /** Passes the parser's own message on, without picocli's words around it. */
    private static <T> ITypeConverter<T> converter(Function<String, T> parser) {
        return text -> {
            try {
                return parser.apply(text);
            } catch (IllegalArgumentException e) {
                throw new TypeConversionException(e.getMessage());
            }
        };
    }

    private static int misused(ParameterException misuse, String[] args) {
        CommandLine command = misuse.getCommandLine();
        command.getErr().println("tideline: " + misuse.getMessage());
        UnmatchedArgumentException.printSuggestions(misuse, command.getErr());
        command.getErr().println("Try '" + command.getCommandSpec().qualifiedName() + " --help'.");
        return CommandLine.ExitCode.USAGE;
    }

    /** What the user can repair gets one line. Anything else is a bug, and keeps its stack trace. */
    private static int failed(Exception failure, CommandLine command, ParseResult parsed) throws Exception {
        String message = switch (failure) {
            case FileSystemException _ -> failure.toString();
            case IOException _,
                    UncheckedIOException _,
                    GeneralSecurityException _,
                    StartupException _,
                    DiskFullException _,
                    LogDamagedException _,
                    UnknownFormatException _,
                    IllegalArgumentException _ ->
                Objects.requireNonNullElseGet(failure.getMessage(), failure::toString);
            default -> throw failure;
        };
        command.getErr().println("tideline: " + message);
        return CommandLine.ExitCode.SOFTWARE;
    }
}
