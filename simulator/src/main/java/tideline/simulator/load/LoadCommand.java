package tideline.simulator.load;

import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import tideline.simulator.load.ControlPlaneLoad.Period;
import tideline.simulator.load.ControlPlaneLoad.Rates;

/** {@code bin/tideline simulate load}. */
@Command(
        name = "load",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        description = {
            "Runs a mesh of depots with thousands of stand-in writers on virtual time, and prints what a second costs.",
            "Figures are medians over the depots that no fault singles out. Columns that start with c- are depot 3's,"
                    + " and those with t- are the real trains'. Times are processor milliseconds."
        })
public final class LoadCommand implements Runnable {
    private record Column(String title, int decimals, ToDoubleFunction<Period> figure) {
        String of(Period period) {
            return String.format(
                    Locale.ROOT, "%" + title.length() + "." + decimals + "f", figure.applyAsDouble(period));
        }
    }

    private static final List<Column> COLUMNS = List.of(
            new Column("second", 0, period -> (double) period.second()),
            new Column("current%", 0, period -> 100 * period.depotsCurrent()),
            new Column("t-current%", 0, period -> 100 * period.trainsCurrent()),
            new Column("lag-s", 1, Period::lagSeconds),
            new Column("stale-s", 1, Period::staleSeconds),
            new Column("links-lost", 0, period -> (double) period.linksLost()),
            new Column("stragglers", 0, period -> (double) period.stragglersChanged()),
            new Column("steps", 0, period -> period.depot().steps()),
            new Column("clock-reads", 0, period -> period.depot().clockReadings()),
            new Column("loop-ms", 1, period -> period.depot().loopMillis()),
            new Column("busy%", 0, period -> 100 * period.depot().busyShare()),
            new Column("commit-ms", 1, period -> period.depot().commitMillis()),
            new Column("saved-KB", 0, period -> period.depot().savedBytes() / 1e3),
            new Column("messages", 0, period -> period.depot().messages()),
            new Column("control-KB", 1, period -> period.depot().bytes() / 1e3),
            new Column("c-loop-ms", 1, period -> period.crowded().loopMillis()),
            new Column("c-commit-ms", 1, period -> period.crowded().commitMillis()),
            new Column("c-saved-KB", 0, period -> period.crowded().savedBytes() / 1e3),
            new Column("t-loop-ms", 1, period -> period.train().loopMillis()),
            new Column("t-commit-ms", 1, period -> period.train().commitMillis()),
            new Column("t-saved-KB", 0, period -> period.train().savedBytes() / 1e3));

    @Spec
    @SuppressWarnings("NullAway.Init")
    CommandSpec spec;

    @Mixin
    LoadSettings settings = new LoadSettings();

    @Option(names = "--verbose", description = "Also print the kinds of messages, and what the depots wait for.")
    boolean isVerbose;

    @Override
    public void run() {
        ControlPlaneLoad load;
        try {
            settings.fillFromCase(spec.commandLine().getParseResult());
            load = new ControlPlaneLoad(settings);
        } catch (IllegalArgumentException refused) {
            throw new ParameterException(spec.commandLine(), refused.getMessage());
        }
        Rates forming = load.form();
        System.out.printf(
                Locale.ROOT,
                "Linking cost a depot %.0f ms on its loop, %.0f messages and %.0f KB.%n",
                forming.loopMillis(),
                forming.messages(),
                forming.bytes() / 1e3);
        System.out.println(COLUMNS.stream().map(Column::title).collect(Collectors.joining(" ")));
        load.run(period -> {
            System.out.println(COLUMNS.stream().map(column -> column.of(period)).collect(Collectors.joining(" ")));
            if (isVerbose) {
                System.out.println("  messages " + period.messages() + "\n  waits " + period.waits());
            }
        });
    }
}
