package tideline.lab.bench;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tideline.base.disk.FileTrees;
import tideline.lab.fleet.LinkProxy;
import tideline.lab.fleet.ReplicaProcess;
import tideline.lab.fleet.ReplicaSpec;
import tideline.lab.workload.Ndjson;
import tideline.server.certs.CertificateAuthority;
import tideline.sync.model.Role;

@Command(
        name = "evening",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        description = {
            "Plays one host's part in an evening on which trains return after gaps of one to nine hours.",
            "Run it on every host, and give the lines that they print to 'evening-report'. The first hosts are the"
                    + " depots, the next two are trains that stayed connected and make the fleet's writes, and the"
                    + " others return. With two depots, the first is killed at the peak."
        })
@SuppressWarnings("NullAway.Init") // picocli sets the required options
final class EveningCommand implements Callable<Integer> {
    @Option(names = "--hosts", required = true, split = ",", description = "Every host, in the same order on all.")
    private List<String> hosts;

    @Option(names = "--index", required = true, description = "This host's place in that list, from 0.")
    private int index;

    @Option(
            names = "--start",
            description = "When the writes begin, in seconds since 1970. Without it, the host only prepares its"
                    + " replica's folder, which a later run then uses.")
    private @Nullable Long startEpochSeconds;

    @Option(names = "--history", required = true, description = "The URL of what 'history' recorded: http or file.")
    private URI history;

    @Option(names = "--authority", required = true, description = "A copy of the folder that 'certs init' made.")
    private Path authority;

    @Option(names = "--dir", required = true, description = "Where the replica's folder and log go, and stay.")
    private Path dir;

    @Option(names = "--log-dir", description = "Puts the replica's log of writes in this folder, on a second disk.")
    private @Nullable Path logDir;

    @Option(names = "--depots", description = "One or two.")
    private int depots = 1;

    @Option(names = "--window", description = "The seconds within which all trains return.")
    private int windowSeconds = 600;

    @Option(names = "--tail", description = "The seconds for which the writes go on after that.")
    private int tailSeconds = 90;

    @Option(names = "--first-port", description = "Host n takes two ports from this one plus 2n.")
    private int firstPort = 12_000;

    @Mixin
    private final LinkOptions link = new LinkOptions(300, 20);

    @Override
    public Integer call() throws IOException, InterruptedException, GeneralSecurityException {
        HistoryArchive archive = new HistoryArchive(history);
        HistoryPlan plan = archive.plan();
        Timetable timetable = new Timetable(plan.seed(), hosts.size(), depots, windowSeconds, tailSeconds);
        long historyEndMillis = prepare(archive, timetable);
        if (startEpochSeconds == null) {
            return 0;
        }
        Files.delete(preparedFile(timetable));
        BenchReport report =
                new BenchReport().put("name", timetable.nameOf(index)).put("hosts", hosts.size());
        report.put("duty", Ndjson.word(timetable.dutyOf(index))).put("seed", plan.seed());
        List<LinkProxy> links = timetable.dutyOf(index) == Timetable.Duty.DEPOT ? List.of() : linksToDepots();
        long startMillis = startEpochSeconds * 1000;
        Duration retention = HistoryReplay.LOG_RETENTION.plusMillis(startMillis - historyEndMillis);
        try (ReplicaProcess replica = new ReplicaProcess(spec(timetable, links, retention))) {
            replica.start();
            new EveningHost(plan, timetable, index, startMillis, replica).play(links, report);
        } catch (WrongResult e) {
            report.put("wrong", String.valueOf(e.getMessage()));
        }
        System.out.println(report);
        return 0;
    }

    /** Returns when the history's last write arrived, according to the folder. */
    private long prepare(HistoryArchive archive, Timetable timetable) throws IOException, InterruptedException {
        if (!Files.exists(preparedFile(timetable))) {
            String name = timetable.nameOf(index);
            long endMillis = System.currentTimeMillis();
            FileTrees.delete(dir.resolve(name));
            if (logDir != null) {
                PreparedFolder.createWithLogIn(dir.resolve(name), name, logDir.resolve(name));
            }
            HistoryReplay replay = new HistoryReplay(archive);
            if (timetable.dutyOf(index) == Timetable.Duty.DEPOT) {
                replay.depot(dir.resolve(name), name, endMillis);
            } else {
                replay.train(dir.resolve(name), name, 0, archive.plan().partsBefore(timetable.gapMinutes(index)));
            }
            Files.writeString(preparedFile(timetable), Long.toString(endMillis));
            Progress.say("%s is prepared", name);
        }
        return Long.parseLong(Files.readString(preparedFile(timetable)));
    }

    private Path preparedFile(Timetable timetable) {
        return dir.resolve(timetable.nameOf(index) + ".prepared");
    }

    private List<LinkProxy> linksToDepots() throws IOException {
        List<LinkProxy> links = new ArrayList<>();
        for (int depot = 0; depot < depots; depot++) {
            LinkProxy proxy = LinkProxy.to(linkAddress(depot));
            proxy.cut();
            proxy.shape(link.shape());
            links.add(proxy);
        }
        return links;
    }

    private ReplicaSpec spec(Timetable timetable, List<LinkProxy> links, Duration retention)
            throws IOException, GeneralSecurityException {
        String name = timetable.nameOf(index);
        boolean isDepot = links.isEmpty();
        Path certificate = CertificateAuthority.open(authority)
                .issue(name, List.of(linkAddress(index).getAddress().getHostAddress()), Duration.ofDays(1));
        List<InetSocketAddress> peers = isDepot
                ? IntStream.range(0, depots)
                        .filter(depot -> depot != index)
                        .mapToObj(this::linkAddress)
                        .toList()
                : links.stream().map(LinkProxy::address).toList();
        InetSocketAddress http = ReplicaSpec.loopback(firstPort + 2 * index + 1);
        return ReplicaSpec.at(name, isDepot ? Role.DEPOT : Role.TRAIN, dir.resolve(name), http, linkAddress(index))
                .withPeers(peers)
                .withFlags("--tls", certificate.toString(), "--log-retention", retention.toSeconds() + "s");
    }

    private InetSocketAddress linkAddress(int host) {
        return new InetSocketAddress(hosts.get(host), firstPort + 2 * host);
    }
}
