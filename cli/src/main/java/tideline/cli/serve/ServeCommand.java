package tideline.cli.serve;

import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.Security;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import tideline.base.ReleaseVersion;
import tideline.files.host.FileSettings;
import tideline.record.range.RangeSet;
import tideline.record.range.Scope;
import tideline.server.Config;
import tideline.server.Server;
import tideline.server.StartupException;
import tideline.server.Supervisor;
import tideline.server.net.Address;
import tideline.server.text.PlainNames;
import tideline.server.text.Units;
import tideline.sync.model.CatchUpMode;
import tideline.sync.model.ProtocolVersions;
import tideline.sync.model.ReplicaSettings;
import tideline.sync.model.Role;
import tideline.sync.model.SyncTuning;

/** {@code tideline serve}. */
@Command(
        name = "serve",
        description = "Runs a replica, until it is sent SIGTERM.",
        preprocessor = Fallbacks.class,
        sortOptions = false,
        abbreviateSynopsis = true,
        footer =
                "%nA flag that is left out is taken from its variable, such as TIDELINE_LOG_RETENTION, and failing"
                        + " that from the config file, except --new-fleet and --new-name. With neither --tls nor --insecure, only loopback addresses are used.")
@SuppressWarnings("NullAway.Init") // picocli fills in the required options
public final class ServeCommand implements Callable<Integer> {
    /** The kernel lets only root read the device. deploy/60-tideline.rules opens it to others, and gives it this name. */
    private static final String USUAL_VMCLOCK = "/dev/tideline-vmclock";

    public static final String DEFAULT_HTTP = "127.0.0.1:7400";

    /** Left in a file or a variable, it would let a depot that has lost its disk take itself for a new fleet. */
    static final String NEW_FLEET = "--new-fleet";

    /** Likewise, it would let a replica that has lost its disk answer without its earlier writes. */
    static final String NEW_NAME = "--new-name";

    static final List<String> ONLY_ON_THE_COMMAND_LINE = List.of(NEW_FLEET, NEW_NAME);

    private static final Duration MIN_PERIOD = Duration.ofSeconds(10);

    @Spec
    CommandSpec command;

    @Option(names = "--name", required = true, paramLabel = "NAME", description = "Its name, unique in the fleet.")
    String name;

    @Option(names = "--role", required = true, paramLabel = "ROLE", description = "depot or train.")
    Role role;

    @Option(names = "--data", required = true, paramLabel = "DIR", description = "Its folder, made if need be.")
    Path data;

    @Option(names = "--http", paramLabel = "HOST:PORT", description = "For clients (default: 127.0.0.1:7400).")
    String http = DEFAULT_HTTP;

    @Option(
            names = "--listen",
            paramLabel = "HOST:PORT",
            description = "For peers (a depot's default: 127.0.0.1:7500).")
    @Nullable
    String listen;

    @Option(names = "--peer", split = ",", paramLabel = "HOST:PORT", description = "A depot; repeat it, best first.")
    List<String> peers = new ArrayList<>();

    /**
     * Lets trains see each other's writes in a tunnel, and fetch a backlog once between them: twelve took 181 MB over
     * a yard's link, where one alone took 178 (BENCHMARKS.md). Off because it needs a port on the train, and uploads
     * then wait behind a parent that is stuck. Turn it on where trains share a local network and a narrow link. See
     * journal/neighbours.md.
     */
    @Option(
            names = "--neighbour",
            split = ",",
            paramLabel = "HOST:PORT",
            description = "Another train to exchange writes with; repeatable. auto finds those on the local network.")
    List<String> neighbours = new ArrayList<>();

    /**
     * Cuts a train's catch-ups, live traffic and disk to its share of the fleet's writes, so that a twentieth of them takes
     * about a twentieth of the bytes. Off because the train can then answer only for those ranges, and only the operator
     * knows which records a crew needs. Turn it on where a train's link is slow. See journal/scoped-api.md.
     */
    @Option(
            names = "--scope",
            paramLabel = "RANGE",
            description =
                    "A train holds only these records, such as alerts or defects/D020..D039; repeatable (default: all).")
    @Nullable
    List<String> scope;

    /**
     * Keeps two fleets that can reach each other from merging their data, a gain that has no figure. Off because only
     * the operator knows the name. Give it to every replica if a test fleet shares a network or a certificate
     * authority with the real one. See journal/off-by-default.md.
     */
    @Option(names = "--fleet", paramLabel = "NAME", description = "Refuses the replicas of any other fleet.")
    @Nullable
    String fleet;

    /**
     * Lets an empty depot answer without catching up first, a gain that has no figure. Off because a depot cannot tell
     * a new fleet from a lost disk, and would deny records that others hold. Turn it on for the first start of a
     * fleet's first depot. See journal/off-by-default.md.
     */
    @Option(
            names = NEW_FLEET,
            description =
                    "Lets this depot found a fleet. Give it once, to one depot, and never to replace a lost disk.")
    boolean newFleet;

    /**
     * Lets an empty replica answer while some depot is out of reach. Off because only that depot may know of an earlier disk
     * of the name, and hold its writes. Turn it on to add a replica while a depot is down. See journal/asking-everybody.md.
     */
    @Option(
            names = NEW_NAME,
            description =
                    "Says that no replica has had this name, so that it can join while a depot is down. Never give it to replace a lost disk.")
    boolean newName;

    /**
     * Makes a straggler known, since both ends say why it gets no writes. That gain was not measured. Off, at the
     * oldest version, so that a fleet can be upgraded one replica at a time. Raise it on the depots once an upgrade is
     * over. See journal/link-versions.md.
     */
    @Option(
            names = "--min-peer-version",
            paramLabel = "N",
            description = "Takes writes from peers of an older link version, but sends them none.")
    int minPeerVersion = ProtocolVersions.OLDEST;

    @Option(names = "--log-retention", paramLabel = "TIME", description = "At least 10s (default: 6h).")
    String logRetention = "6h";

    @Option(names = "--log-max-size", paramLabel = "SIZE", description = "Where the log is cut anyway (default: 64G).")
    String logMaxSize = "64G";

    @Option(
            names = "--vmclock",
            paramLabel = "DEVICE",
            description = "Tells of a virtual machine's reverts (default: " + USUAL_VMCLOCK + ", if it exists).")
    @Nullable
    Path vmclock;

    /**
     * With auto, a train on a link of 300 Mbit/s is current within 60 s after nine hours out, against about 90 minutes
     * with exact (BENCHMARKS.md). It is off for a depot, which could not give its trains the replaced writes that it
     * had skipped. Turn it on there only if its own link is too slow for its gaps. A train takes exact if its change
     * feed must show every write. See journal/compacted-transfers.md.
     */
    @Option(
            names = "--catch-up",
            paramLabel = "MODE",
            description =
                    "auto lets a long gap come compacted over a slow link; exact gets every write that a log still has (default: auto for a train, exact for a depot).")
    @Nullable
    CatchUpMode catchUp;

    /**
     * Leaves room on a depot's link for other traffic. That gain was not measured. Off because a depot finds out its
     * link's rate by itself, and a limit can only slow its trains. Turn it on if the link is shared. See
     * journal/depot-link.md.
     */
    @Option(
            names = "--uplink",
            paramLabel = "RATE",
            description = "The most that a depot sends over all its links, such as 500Mbit (default: it finds out).")
    @Nullable
    String uplink;

    @Option(names = "--scrub-rate", paramLabel = "SIZE", description = "Read each second to find rot (default: 2M).")
    String scrubRate = "2M";

    /**
     * Reclaiming kept a full snapshot at 848 KB after 29 days, against 23,620 without. It is off only in a folder that
     * 9e0b540 made, since that release cannot open a store that has reclaimed, nor be served by one after a long
     * absence. Turn it on there once no such replica is left. See journal/reclaiming.md.
     */
    @Option(
            names = "--reclaim-after",
            paramLabel = "TIME",
            description =
                    "How long tombstones are kept; at least 10s (default: 24h, but for ever in a folder from a release that had no such flag).")
    @Nullable
    String reclaimAfter;

    @Option(
            names = "--file-copies",
            paramLabel = "N",
            description = "How many depots keep each file; at least 2, and the same on all (default: 3).")
    int fileCopies = FileSettings.DEFAULT.copies();

    @Option(
            names = "--file-cache",
            paramLabel = "SIZE",
            description = "What a train holds of the files that depots keep (default: 5G).")
    String fileCache = "5G";

    @Option(
            names = "--prefetch-files",
            paramLabel = "RANGE",
            description = "Records whose files a train fetches ahead, such as defects/D020..D039; repeatable.")
    List<String> prefetchFiles = new ArrayList<>();

    @Option(
            names = "--file-grace",
            paramLabel = "TIME",
            description = "How long a file outlives its last reference; at least 10s (default: 30d).")
    String fileGrace = "30d";

    /**
     * Keeps strangers off the links, and lets a stolen train be revoked, a gain that has no figure. With its sockets
     * it took 14 of a depot's 91 CPU-seconds in a storm. Off because it needs certificates, which a trial on loopback
     * can do without. Turn it on for any real fleet. See journal/revocation.md and journal/storm.md.
     */
    @Option(names = "--tls", paramLabel = "CERT_DIR", description = "Mutual TLS on links; see `tideline certs`.")
    @Nullable
    Path tls;

    /**
     * Keeps tokens and records from crossing the network in the clear. Neither that gain nor its cost was measured.
     * Off because every client must then trust the fleet's authority. Turn it on if clients are on other machines. See
     * journal/off-by-default.md.
     */
    @Option(names = "--http-tls", description = "Serves clients by HTTPS, with the same certificate.")
    boolean httpTls;

    /**
     * Lets browsers in without installing the fleet's authority, a gain that has no figure. Off because the operator must
     * obtain the certificate. Turn it on where pages call a replica by HTTPS. See journal/everyday-faults.md.
     */
    @Option(
            names = "--http-cert",
            paramLabel = "FILE",
            description = "Serves clients by HTTPS with this PEM chain instead, such as one that browsers trust.")
    @Nullable
    Path httpCert;

    @Option(names = "--http-key", paramLabel = "FILE", description = "Its PEM key (default: in the same file).")
    @Nullable
    Path httpKey;

    /**
     * Says who may read, write and administer, a gain that has no figure. Off because the operator must make the
     * secrets, and without them only this machine is served. Turn it on before --http leaves loopback. No journal
     * entry weighs the default, but journal/browsers.md says how pages carry a token.
     */
    @Option(names = "--tokens", paramLabel = "FILE", description = "Lines of: read|write|admin SECRET.")
    @Nullable
    Path tokens;

    /**
     * Saves making certificates and tokens, a gain that was not measured. Off because anybody who reaches a port could
     * then read and change everything. Turn it on only for a rig or a demo on a closed network. No journal entry
     * weighs it: see docs/security.md.
     */
    @Option(names = "--insecure", description = "Goes beyond loopback without TLS or tokens. For rigs and demos.")
    boolean insecure;

    /**
     * Lets clients without tokens use an alias or a proxy, a gain that has no figure. Off because a web site could
     * otherwise point its own name at the replica and read it. Give the names that you own, when they are refused.
     * journal/independent-check.md has the check of that attack, under "isolation".
     */
    @Option(
            names = "--allow-host",
            split = ",",
            paramLabel = "NAME",
            description = "A DNS name that clients without tokens call it by; repeatable.")
    List<String> allowedHosts = new ArrayList<>();

    /**
     * Lets a web page call the API, a gain that has no figure. Off because any site that a crew visits could otherwise
     * do so. Give the origin of each of your own pages. See journal/browsers.md.
     */
    @Option(
            names = "--allow-origin",
            split = ",",
            paramLabel = "ORIGIN",
            description = "A web site whose pages may call the API; repeatable.")
    List<String> allowedOrigins = new ArrayList<>();

    /**
     * Keeps an old backup as it was, where the other depots would dial in and bring it up to date. That gain has no
     * figure. Off because such a replica never converges. Turn it on only for a copy from which records are to be
     * recovered. See journal/off-by-default.md.
     */
    @Option(names = "--isolated", description = "Neither dials nor accepts links, as for reading an old backup.")
    boolean isolated;

    @Option(names = "--config", paramLabel = "FILE", description = "Lines of: flag = value.")
    @Nullable
    Path configFile;

    @Override
    public Integer call() throws StartupException {
        Config config = config();
        HangUps.ignore();
        // A name that failed to resolve in a tunnel must be tried again the moment the link is back.
        Security.setProperty("networkaddress.cache.negative.ttl", "0");
        PrintStream standardError = System.err;
        var queuedLog = new QueuedLog(standardError);
        System.setErr(new PrintStream(queuedLog, false, standardError.charset()));
        try {
            serve(new Supervisor(config), queuedLog);
        } finally {
            queuedLog.drain();
            System.setErr(standardError);
        }
        return 1;
    }

    /** Ends the process, and never returns. */
    private void serve(Supervisor supervisor, QueuedLog queuedLog) {
        Server server = supervisor.server();
        Logger log = LoggerFactory.getLogger(Server.class);
        log.info("started Tideline {}", ReleaseVersion.CURRENT);
        Runtime runtime = Runtime.getRuntime();
        runtime.addShutdownHook(new Thread(() -> {
            log.info("stopping");
            supervisor.close();
            log.info("stopped");
            queuedLog.drain();
            // Being asked to stop is no failure, whatever status the JVM gives to a signal.
            runtime.halt(0);
        }));
        try {
            Address listening = server.listenAddress();
            String ready = "ready name=" + name + " http=" + server.httpAddress()
                    + (listening == null ? "" : " listen=" + listening);
            queuedLog.drain();
            // Standard output may be as full as the log, and this thread must watch for failures.
            Thread.ofPlatform().daemon().name("ready").start(() -> System.out.println(ready));
            log.error("stopping at once; all that was acknowledged is in the log", supervisor.awaitFailure());
        } catch (RuntimeException | Error failure) {
            log.error("stopping at once; all that was acknowledged is in the log", failure);
        } finally {
            queuedLog.drain();
            // Any other way out would run the hook, which reports a stop that was asked for.
            runtime.halt(1);
        }
    }

    public Config config() {
        Duration retention = period("--log-retention", logRetention);
        long maxBytes = parse("--log-max-size", logMaxSize, Units::bytes);
        if (maxBytes == 0) {
            throw new ParameterException(command.commandLine(), "--log-max-size must be more than 0");
        }
        if (minPeerVersion > ProtocolVersions.NEWEST) {
            throw new ParameterException(
                    command.commandLine(), "--min-peer-version must be at most " + ProtocolVersions.NEWEST);
        }
        if (newFleet && role != Role.DEPOT) {
            throw new ParameterException(command.commandLine(), NEW_FLEET + " is for a depot");
        }
        String listenOn = listen == null && role == Role.DEPOT ? "127.0.0.1:7500" : listen;
        Address address = listenOn == null ? null : parse("--listen", listenOn, Address::parse);
        return new Config(
                settings(address).withCatchUp(catchUp == null ? CatchUpMode.defaultFor(role) : catchUp),
                data,
                parse("--http", http, Address::parse),
                address,
                retention,
                maxBytes,
                new Config.Security(
                        tls, httpTls, tokens, insecure, allowedHosts, allowedOrigins, isolated, httpCertificate()),
                vmclock == null && Files.exists(Path.of(USUAL_VMCLOCK)) ? Path.of(USUAL_VMCLOCK) : vmclock,
                scope(),
                fileSettings());
    }

    private Scope scope() {
        if (scope == null) {
            return Scope.ALL;
        }
        if (role == Role.DEPOT) {
            throw new ParameterException(command.commandLine(), "--scope is for trains; a depot holds every record");
        }
        if (!neighbours.isEmpty()) {
            throw new ParameterException(
                    command.commandLine(),
                    "--scope cannot go with --neighbour, since neighbours serve each other every record");
        }
        List<String> ranges = ranges("--scope", scope);
        try {
            return Scope.parse(ranges);
        } catch (IllegalArgumentException e) {
            throw new ParameterException(command.commandLine(), "--scope: " + e.getMessage(), e);
        }
    }

    private FileSettings fileSettings() {
        if (fileCopies < FileSettings.SAFE_COPIES) {
            throw new ParameterException(
                    command.commandLine(), "--file-copies must be at least 2, or one lost disk would lose files");
        }
        if (!prefetchFiles.isEmpty() && role == Role.DEPOT) {
            throw new ParameterException(
                    command.commandLine(), "--prefetch-files is for trains; depots take --file-copies");
        }
        return new FileSettings(
                fileCopies,
                parse("--file-cache", fileCache, Units::bytes),
                RangeSet.parse(ranges("--prefetch-files", prefetchFiles)),
                period("--file-grace", fileGrace).toMillis());
    }

    private ReplicaSettings settings(@Nullable Address address) {
        return new ReplicaSettings(
                        parse("--name", name, text -> PlainNames.require("replica", text)),
                        role,
                        address == null ? null : address.toString(),
                        peers.stream()
                                .map(peer ->
                                        parse("--peer", peer, Address::parse).toString())
                                .distinct()
                                .toList(),
                        fleet == null ? null : parse("--fleet", fleet, text -> PlainNames.require("fleet", text)))
                .withNeighbours(neighbours())
                .withNewFleet(newFleet)
                .withNewName(newName)
                .withMinPeerVersion(minPeerVersion)
                .withReclaimAfter(
                        reclaimAfter == null
                                ? ReplicaSettings.NEVER
                                : period("--reclaim-after", reclaimAfter).toMillis())
                .withTuning(SyncTuning.DEFAULT
                        .withScrubRate(parse("--scrub-rate", scrubRate, Units::bytes))
                        .withUplink(uplink == null ? 0 : parse("--uplink", uplink, Units::bytesPerSecond)));
    }

    private Config.@Nullable CertificateFiles httpCertificate() {
        if (httpCert == null && httpKey != null) {
            throw new ParameterException(command.commandLine(), "--http-key needs --http-cert");
        }
        return httpCert == null ? null : new Config.CertificateFiles(httpCert, httpKey == null ? httpCert : httpKey);
    }

    private List<String> neighbours() {
        if (!neighbours.isEmpty() && role == Role.DEPOT) {
            throw new ParameterException(command.commandLine(), "--neighbour is for trains; a depot takes --peer");
        }
        if (neighbours.contains(ReplicaSettings.AUTO) && tls == null && fleet == null) {
            throw new ParameterException(
                    command.commandLine(),
                    "--neighbour auto needs --tls or --fleet, to tell this fleet's trains from others");
        }
        return neighbours.stream()
                .map(text -> text.equals(ReplicaSettings.AUTO)
                        ? text
                        : parse("--neighbour", text, Address::parse).toString())
                .distinct()
                .toList();
    }

    private Duration period(String flag, String text) {
        Duration period = parse(flag, text, Units::duration);
        if (period.compareTo(MIN_PERIOD) < 0) {
            throw new ParameterException(command.commandLine(), flag + " must be at least 10s");
        }
        return period;
    }

    private List<String> ranges(String flag, List<String> values) {
        try {
            return TypedRanges.parse(flag, values);
        } catch (IllegalArgumentException e) {
            throw new ParameterException(command.commandLine(), e.getMessage(), e);
        }
    }

    private <T> T parse(String flag, String text, Function<String, T> parser) {
        try {
            return parser.apply(text);
        } catch (IllegalArgumentException e) {
            throw new ParameterException(command.commandLine(), flag + " " + text + ": " + e.getMessage(), e);
        }
    }
}
