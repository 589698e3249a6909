package tideline.simulator.load;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ParseResult;

/** The fleet that a {@link ControlPlaneLoad} runs, and what happens to it. */
final class LoadSettings {
    static final int CROWDED_DEPOT = 3;

    /** Settings that have names. */
    @SuppressWarnings("ImmutableEnumChecker") // The maps come from Map.of.
    enum Case {
        CALM(Map.of()),
        COLLAPSE(Map.of("slowness", 8.0, "seconds", 40, "faults", "slow:all:0:8:3,slow:/4:0:9999:2")),
        STALL(Map.of("slowness", 8.0, "seconds", 40, "faults", "slow:all:0:16:8,slow:/4:0:9999:2")),
        BEHIND(Map.of("crowd", 39, "faults", "apply:3:4:9999:6000")),
        THREE(Map.of("slowness", 2.0, "seconds", 36, "faults", "slow:2:2:9999:40,flap:1:2:9999:5,disk:4:2:9999:3000")),
        SLOW(Map.of("depots", 24, "writers", 240, "seconds", 24, "faults", "step:2:2:9999:12"));

        private final Map<String, Object> options;

        Case(Map<String, Object> options) {
            this.options = options;
        }

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    @Parameters(
            arity = "0..1",
            paramLabel = "CASE",
            description = {
                "Sets the options that are not given.",
                "calm: nothing goes wrong.",
                "collapse: cold processes on busy machines.",
                "stall: all depots are overloaded for 16 s.",
                "behind: a depot with 39 trains has a slow store.",
                "three: one depot is slow, one flaps and one has a slow disk.",
                "slow: a depot that relays writes is slow."
            })
    Case name = Case.CALM;

    @Option(names = "--depots", description = "How many depots there are.")
    int depots = 60;

    @Option(names = "--writers", description = "How many stand-in trains upload to them.")
    int writers = 2_400;

    @Option(names = "--upload-millis", description = "How often each stand-in uploads a write.")
    int uploadMillis = 1_000;

    @Option(names = "--own-writes", description = "How many writes each depot and real train makes in a second.")
    int ownWrites = 4;

    @Option(names = "--trains", description = "How many real trains are spread over the depots.")
    int trains = 6;

    @Option(names = "--crowd", description = "How many more real trains use depot 3.")
    int crowd;

    @Option(
            names = "--slowness",
            description =
                    "A step keeps its loop busy for this many times its processor time. At 0, runs repeat exactly.")
    double slowness;

    @Option(names = "--seconds", description = "How long to run, from the first write.")
    int seconds = 16;

    @Option(names = "--writes-end", description = "The second at which all writing stops.")
    int writesEndSecond = 9_999;

    @Option(names = "--every", description = "How many seconds each row covers.")
    int periodSeconds = 4;

    @Option(
            names = "--faults",
            paramLabel = "KIND:DEPOTS:FROM:TO:AMOUNT",
            description = {
                "Commas join several. DEPOTS is all, a number, or /N for one in N. FROM and TO are seconds.",
                "slow: the loop is AMOUNT times slower.",
                "step, disk, apply, read: each step, commit, batch for the store or read for a peer takes AMOUNT ms more.",
                "hiccup: the loop stops for AMOUNT ms about every 15 s.",
                "pause: the loop stands still.",
                "flap: it runs for AMOUNT seconds between pauses of 11 s."
            })
    String faults = "";

    @Option(names = "--seed", description = "Sets the clocks' ids and the moments of the uploads.")
    long seed = 1;

    @Option(names = "--parallel", description = "Use every core.")
    boolean isParallel;

    static LoadSettings parse(String arguments) {
        var settings = new LoadSettings();
        new CommandLine(settings).parseArgs(arguments.split(" "));
        return settings;
    }

    /** Takes the case's value for each option that was not given. */
    void fillFromCase(ParseResult given) {
        name.options.forEach((option, value) -> {
            if (!given.hasMatchedOption(option)) {
                given.commandSpec().findOption(option).setValue(value);
            }
        });
    }

    void check() {
        if (depots <= CROWDED_DEPOT || writers < depots) {
            throw new IllegalArgumentException("it takes at least four depots, and a writer for each");
        }
        if (periodSeconds < 1 || uploadMillis < 1) {
            throw new IllegalArgumentException("--every and --upload-millis must be at least 1");
        }
    }

    List<LoadFault> faults() {
        return Stream.of(faults.split(","))
                .filter(text -> !text.isEmpty())
                .map(LoadFault::parse)
                .toList();
    }
}
