package tideline.lab.bench;

import picocli.CommandLine.Command;

/** {@code bin/tideline bench}. */
@Command(
        name = "bench",
        mixinStandardHelpOptions = true,
        description = "Measures real replicas, with fsync and TLS. Each benchmark checks the data, shows progress on"
                + " stderr, and ends with one line of JSON.",
        subcommands = {
            CatchUpBench.class,
            GapsBench.class,
            HistoryCommand.class,
            VerdictsBench.class,
            StormBench.class,
            YardBench.class,
            TunnelBench.class,
            RestartsBench.class,
            SnapshotBench.class,
            WeekendBench.class,
            SteadyBench.class,
            FlappingBench.class,
            LocalWritesBench.class,
            QueriesBench.class,
            ReclaimBench.class,
            QueueBench.class,
            TarantoolBench.class
        })
public final class BenchCommand {}
