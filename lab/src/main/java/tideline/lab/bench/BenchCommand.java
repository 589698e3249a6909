package tideline.lab.bench;

import picocli.CommandLine.Command;
import tideline.lab.bench.catchup.CatchUpBench;
import tideline.lab.bench.catchup.FlappingBench;
import tideline.lab.bench.catchup.GapsBench;
import tideline.lab.bench.catchup.SnapshotBench;
import tideline.lab.bench.catchup.WeekendBench;
import tideline.lab.bench.files.FilesBench;
import tideline.lab.bench.handshake.RestartsBench;
import tideline.lab.bench.handshake.VerdictsBench;
import tideline.lab.bench.interfaces.InterfacesBench;
import tideline.lab.bench.mirror.PostgresBench;
import tideline.lab.bench.mirror.SyncBench;
import tideline.lab.bench.neighbour.TunnelBench;
import tideline.lab.bench.neighbour.YardBench;
import tideline.lab.bench.peers.PostgresReplicaBench;
import tideline.lab.bench.peers.TarantoolBench;
import tideline.lab.bench.query.QueriesBench;
import tideline.lab.bench.reclaim.QueueBench;
import tideline.lab.bench.reclaim.ReclaimBench;
import tideline.lab.bench.storm.EveningBench;
import tideline.lab.bench.storm.StormBench;
import tideline.lab.bench.writes.LocalWritesBench;
import tideline.lab.bench.writes.SteadyBench;
import tideline.lab.prepare.HistoryCommand;

/** {@code bin/tideline bench}. */
@Command(
        name = "bench",
        mixinStandardHelpOptions = true,
        description = "Measures real replicas, with fsync and TLS. Each benchmark checks the data, shows progress on"
                + " stderr, and prints its figures as one line of JSON.",
        subcommands = {
            FilesBench.class,
            SyncBench.class,
            PostgresBench.class,
            CatchUpBench.class,
            GapsBench.class,
            HistoryCommand.class,
            VerdictsBench.class,
            StormBench.class,
            EveningBench.class,
            YardBench.class,
            TunnelBench.class,
            RestartsBench.class,
            SnapshotBench.class,
            WeekendBench.class,
            SteadyBench.class,
            FlappingBench.class,
            LocalWritesBench.class,
            QueriesBench.class,
            InterfacesBench.class,
            ReclaimBench.class,
            QueueBench.class,
            TarantoolBench.class,
            PostgresReplicaBench.class
        })
public final class BenchCommand {}
