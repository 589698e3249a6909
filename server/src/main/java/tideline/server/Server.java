package tideline.server;

import io.netty.channel.Channel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tideline.base.budget.DiskBudget;
import tideline.base.budget.DiskShare;
import tideline.base.budget.HeapShare;
import tideline.base.disk.DiskFullException;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.files.FileService;
import tideline.files.content.FileFolder;
import tideline.files.host.FileEnvironment;
import tideline.log.LogDamagedException;
import tideline.log.UnknownFormatException;
import tideline.query.index.QueryEngine;
import tideline.server.api.HttpApi;
import tideline.server.api.admin.BackupCall;
import tideline.server.api.admin.Metrics;
import tideline.server.api.auth.CrossOrigin;
import tideline.server.api.auth.UserDirectory;
import tideline.server.api.call.BlockingFiles;
import tideline.server.api.call.BlockingReplica;
import tideline.server.api.call.Holdings;
import tideline.server.api.call.Subscribers;
import tideline.server.api.feeds.FeedEpochs;
import tideline.server.api.records.KeyAges;
import tideline.server.api.records.OwedByCopies;
import tideline.server.api.records.PutsWhileRestoring;
import tideline.server.api.records.RepeatedWrites;
import tideline.server.api.rules.RuleDirectory;
import tideline.server.disk.CopyDetector;
import tideline.server.disk.Quarantine;
import tideline.server.http.BodyBudget;
import tideline.server.http.ClientCapacity;
import tideline.server.http.HttpService;
import tideline.server.http.SpoolSpace;
import tideline.server.net.Address;
import tideline.server.net.Descriptors;
import tideline.server.net.IsolatedNetwork;
import tideline.server.net.LinkMemory;
import tideline.server.net.NeighbourDiscovery;
import tideline.server.net.SocketNetwork;
import tideline.server.net.ThreadedLoop;
import tideline.store.api.StoreDamagedException;
import tideline.store.rocks.TableEnds;
import tideline.sync.Replica;
import tideline.sync.host.Host;
import tideline.sync.host.Lane;
import tideline.sync.host.Network;
import tideline.sync.host.Storage;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.model.ReplicaHealth;
import tideline.sync.model.ReplicaSettings;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.Role;
import tideline.sync.model.WriteOutcome;

/** A running replica: its files, its loop, its links and its HTTP API, put together. */
public final class Server implements AutoCloseable {
    /** The longest that an empty depot keeps its clients waiting for its first links. */
    private static final long FIRST_LINKS_MILLIS = 5_000;

    private static final Logger LOG = LoggerFactory.getLogger(Server.class);
    private static final Duration GRACE = Duration.ofSeconds(3);
    /** Nobody asked for that stop, so a request that is merely slow must not lose its answer to it. */
    private static final Duration GRACE_BEFORE_RESTART = Duration.ofSeconds(10);

    private static final long PLACE_MILLIS = 60_000;

    /** On its way into the log a body takes up to about this many times its size, if all of its fields are tiny. */
    private static final int EDIT_BYTES_PER_BODY_BYTE = 9;

    private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
    private final ThreadedLoop loop = new ThreadedLoop(failure::complete);
    private final ResourceStack resources;
    private final DataFolder folder;
    private final AccessGuard guard;
    private final SocketNetwork network;
    private final StoredReplica stored;
    private final TableEnds tableEnds;
    private final Replica replica;
    private final FileService files;
    private final Lineage lineage;
    private final DiskBudget disk;
    private final BlockingReplica blockingReplica;
    private final Subscribers subscribers;
    private final OwedByCopies owed;
    private final RepeatedWrites repeats;
    private final RuleDirectory rules;
    private final HttpService http;
    private final ClientPort clients;
    private final Channel clientPort;
    private final @Nullable Channel peerPort;
    private final Config config;

    /** Writes of which this disk's only copy is in a store that was set aside. Null unless that store is in the way. */
    private volatile @Nullable List<ClockMap> onlyInQuarantine;

    private volatile boolean wantsRoomOfStores;

    /** Returns once the replica has recovered, and answers clients and peers. */
    public static Server start(Config config) throws StartupException {
        return start(config, new ClientPort(), null);
    }

    private static Server start(Config config, ClientPort clients, @Nullable KeyAges keyAges) throws StartupException {
        NativeLibraries.load(config.security().tls() != null);
        var resources = new ResourceStack();
        try {
            var server = new Server(config, resources, clients, keyAges);
            server.openDoors();
            return server;
        } catch (IOException
                | UncheckedIOException
                | DiskFullException
                | UnknownFormatException
                | LogDamagedException
                | StoreDamagedException e) {
            clients.close();
            resources.close();
            throw new StartupException("cannot open the data in " + config.data() + ": " + e.getMessage(), e);
        } catch (StartupException | RuntimeException e) {
            clients.close();
            resources.close();
            throw e;
        }
    }

    private Server(Config config, ResourceStack resources, ClientPort clients, @Nullable KeyAges keyAges)
            throws IOException, StartupException {
        RandomGenerator random = new SecureRandom();
        this.config = config;
        this.resources = resources;
        this.clients = clients;
        guard = new AccessGuard(config);
        VmClock vmClock = VmClock.open(config.vmclock());
        if (config.vmclock() != null) {
            LOG.info(
                    "watching {} for reverts{}",
                    config.vmclock(),
                    vmClock.hasGeneration() ? "" : ", though this hypervisor does not tell them from migrations");
        }
        folder = resources.add(DataFolder.open(config.data(), config.replica().name()));
        folder.repairIdentity();
        folder.reserve().releaseIfNeeded();
        disk = DiskBudget.of(config.data());
        network = resources.add(new SocketNetwork(
                loop, guard.credentials(), config.security().confinesLinks(), new LinkMemory(config.data(), disk)));
        boolean isolated = config.security().isolated();
        Network links = isolated ? new IsolatedNetwork(loop) : network;
        tableEnds = new TableEnds(folder.store());
        // Once the store has closed, and so has made its last table.
        resources.add((AutoCloseable) tableEnds::review);
        var host = new Host(
                loop,
                new ProcessorUse(),
                vmClock,
                HeapShare.heapBytes(),
                links,
                guard.revocations(),
                guard::signatures,
                random,
                this::onEvent);
        stored = resources.add(StoredReplica.open(config, folder, host));
        stored.store().onScratchFailure(failure::complete);
        replica = stored.replica();
        lineage = stored.storage().lineage();
        blockingReplica = new BlockingReplica(replica, loop, stored.storage(), disk);
        FileFolder fileFolder = folder.openFiles();
        files = replica.extendWith(facts -> new FileService(
                new FileEnvironment(config.files(), config.replica(), facts, host, stored.storage()),
                fileFolder,
                DiskShare.keptFreeByFiles(config.data().toFile().getTotalSpace())));
        var blockingFiles = new BlockingFiles(blockingReplica, files, fileFolder);
        if (config.replica().role() == Role.TRAIN) {
            resources.add(HeapTrimmer.start(() ->
                    Set.of(ReplicaState.CATCHING_UP, ReplicaState.RESTORING).contains(replica.state())));
        }
        FeedEpochs feedEpochs = FeedEpochs.begin(
                folder.runs(),
                random.nextLong(),
                stored.storage().log().extent().end());
        folder.reserve().refill();
        Storage storage = stored.storage();
        QueryEngine queries = resources.add(
                new QueryEngine(folder.indexes(), stored.store(), storage.log(), storage.lineage(), disk));
        var answers = new SpoolSpace(config.data(), HeapShare.ANSWER_SPOOLS.bytes(), disk, DiskShare.ANSWER_SPOOLS);
        var bodies = new SpoolSpace(config.data(), HeapShare.BODY_SPOOLS.bytes(), disk, DiskShare.BODY_SPOOLS);
        // Bodies do not give way, since they are writes themselves.
        disk.register(answers);
        disk.register(stored.store()::dropPreparedSnapshots);
        disk.register(blockingFiles::giveWay);
        disk.register(tableEnds::giveWay);
        disk.register(blockingReplica::canMakeRoom);
        owed = new OwedByCopies(folder.owedByCopies(), folder.importedOriginals(), stored.store(), lineage);
        replica.noteCopiesIn(owed);
        if (stored.scope().needsNewStore()) {
            replica.awaitWiderScope(this::widenScope);
        }
        subscribers = Subscribers.to(stored.store().changes());
        repeats = new RepeatedWrites(blockingReplica, keyAges);
        rules = new RuleDirectory(stored.store(), storage, config.data(), this::isRestoring, replica::noteDamage);
        var api = new HttpApi(
                config.replica().name(),
                config.replica().role(),
                blockingReplica,
                blockingFiles,
                this::scopeStatus,
                queries,
                feedEpochs,
                subscribers,
                new PutsWhileRestoring(folder.putsWhileRestoring(), replica::restoringSpell),
                repeats,
                guard::tokens,
                new UserDirectory(stored.store(), this::isRestoring, replica::noteDamage),
                rules,
                new BackupCall(blockingReplica, blockingFiles, guard::revocationsToBackUp, folder.importNotes()),
                new Metrics(this::vitals),
                answers);
        http = clients.serveWith(
                new CrossOrigin(api, guard.origins()),
                Math.min(ClientCapacity.CONNECTIONS, Descriptors.limit() / 2),
                new BodyBudget(bodies, HeapShare.EDITS.bytes() / EDIT_BYTES_PER_BODY_BYTE));
        clientPort = bind("--http", config.http(), clients::bind);
        Address listen = isolated ? null : config.listen();
        peerPort = listen == null ? null : bind("--listen", listen, address -> network.bind(address, replica::accept));
    }

    /** With the port that the system chose, if it was given 0. */
    public Address httpAddress() {
        return boundAddress(config.http(), clientPort);
    }

    public @Nullable Address listenAddress() {
        return config.listen() == null || peerPort == null ? null : boundAddress(config.listen(), peerPort);
    }

    Storage storage() {
        return blockingReplica.storage();
    }

    /** Blocks until a broken invariant or a failed disk has stopped the replica, or it wants a new store. */
    public Throwable awaitFailure() {
        return failure.join();
    }

    /** Answers the requests under way, and then stops. */
    @Override
    public void close() {
        clientPort.close().awaitUninterruptibly();
        close(GRACE, false);
        clients.close();
    }

    /** Stops, and starts again. That start needs the folder, so this waits longer for it. */
    Server restart(boolean keepsStore) throws StartupException {
        if (!keepsStore) {
            Quarantine.condemn(folder.store());
        }
        // Peers know only the port that the system chose.
        Config samePort = config.withListen(listenAddress());
        close(Duration.ofMinutes(1), true);
        // Whatever damaged the store may have taken idempotency records too.
        return start(samePort, clients, keepsStore ? repeats.ages() : null);
    }

    private void close(Duration patience, boolean startsAgain) {
        try {
            if (startsAgain) {
                // Before waits are cut short, or their clients would ask again at once, and be turned away again.
                http.hold();
                blockingReplica.beginShutdown();
                subscribers.review();
                http.awaitAnswers(loop.isHalted() ? GRACE : GRACE_BEFORE_RESTART);
            } else {
                blockingReplica.beginShutdown();
                subscribers.review();
                http.drain(GRACE);
            }
            handOver(startsAgain);
            var stopped = new CompletableFuture<Boolean>();
            loop.execute(() -> replica.stop(() -> stopped.complete(true)));
            stopped.completeOnTimeout(false, loop.isHalted() ? 0 : GRACE.toMillis(), TimeUnit.MILLISECONDS)
                    .join();
            boolean quiet = loop.halt(patience);
            blockingReplica.endShutdown();
            network.close();
            if (quiet && http.awaitSilence(patience)) {
                rules.review();
                new CopyDetector(folder.log()).renew();
                resources.close();
            } else {
                // Closing the store under a running thread would crash, and all that was saved is in the log.
                LOG.warn("stopping with work still running; the next start recovers from the log");
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    /** Whoever stops a replica may be about to wipe it, and its clients may have written until a moment ago. */
    private void handOver(boolean startsAgain) {
        if (loop.isHalted()) {
            return;
        }
        var handedOver = new CompletableFuture<Boolean>();
        loop.execute(() -> {
            long untilMillis = loop.nowMillis() + Replica.HANDOVER_MILLIS;
            files.beginStop();
            replica.handOver(hasWrites ->
                    files.awaitHandOver(untilMillis, hasFiles -> handedOver.complete(hasWrites && hasFiles)));
        });
        boolean isHandedOver = handedOver
                .completeOnTimeout(false, Replica.HANDOVER_MILLIS + GRACE.toMillis(), TimeUnit.MILLISECONDS)
                .join();
        if (startsAgain) {
            // It will take more writes, so neither line would be true of its disk for long.
            return;
        }
        if (isHandedOver) {
            LOG.info("handed over: another disk has every write that this one holds");
        } else {
            LOG.warn("not handed over: this disk may have the only copy of some writes or files, so do not wipe it");
        }
    }

    private void openDoors() {
        loop.execute(replica::start);
        loop.repeatApart(1_000, this::watchFiles);
        loop.execute(this::tidyUntilDone);
        loop.execute(this::watchHost);
        loop.schedule(PLACE_MILLIS, this::renewPlace);
        loop.execute(this::watchRoom);
        loop.execute(this::watchHealth);
        loop.execute(this::copyRules);
        loop.execute(this::copyTableEnds);
        loop.execute(this::removeWhatIsOwed);
        if (config.replica().neighbours().contains(ReplicaSettings.AUTO)
                && !config.security().isolated()) {
            resources.add(new NeighbourDiscovery(
                    peerPort == null ? null : (InetSocketAddress) peerPort.localAddress(),
                    config.security().confinesLinks(),
                    config.replica().fleet(),
                    addresses -> loop.execute(() -> replica.neighboursFound(addresses))));
        }
        if (peerPort != null) {
            peerPort.config().setAutoRead(true);
        }
        var ready = new CompletableFuture<Boolean>();
        loop.execute(() -> replica.whenReadyForClients(() -> ready.complete(true)));
        ready.completeOnTimeout(false, FIRST_LINKS_MILLIS, TimeUnit.MILLISECONDS)
                .join();
        clients.open(this::serveClient);
    }

    private void onEvent(ReplicaEvent event) {
        if (event instanceof ReplicaEvent.StoreGivenUp(String problem)) {
            // The loop goes on, so that the calls under way are answered.
            failure.complete(new StoreDamagedException(problem));
        } else {
            LOG.info("{}", event.describe());
        }
    }

    private Holdings scopeStatus() {
        return stored.scope().status(isRestoring());
    }

    private boolean isRestoring() {
        return replica.state() == ReplicaState.RESTORING;
    }

    private void widenScope() {
        loop.offload(Lane.LIVE, stored.scope()::retire, isRetired -> {
            if (isRetired) {
                failure.complete(new ScopeChange.Due());
            }
        });
    }

    private void serveClient(Channel channel) {
        guard.secureClient(channel);
        http.serve(channel);
    }

    private void watchFiles() {
        guard.refresh();
        network.reviewCertificates();
    }

    private void renewPlace() {
        loop.offload(Lane.UPKEEP, new CopyDetector(folder.log())::renew);
        loop.schedule(PLACE_MILLIS, this::renewPlace);
    }

    private void watchHost() {
        loop.offload(Lane.LIVE, network::reviewCongestionControl);
        loop.schedule(10_000, this::watchHost);
    }

    private void watchHealth() {
        Supplier<ReplicaHealth> look = () -> new ReplicaHealth(
                guard.certificateExpiry() instanceof Instant expiry ? expiry.getEpochSecond() : null,
                config.data().toFile().getUsableSpace(),
                config.data().toFile().getTotalSpace(),
                false,
                !folder.quarantine().isEmpty(),
                folder.damageDate().seconds(),
                ReplicaHealth.abridged(scopeStatus().held().texts()));
        loop.offload(Lane.LIVE, look, health -> {
            replica.noteHealth(health);
            loop.schedule(5_000, this::watchHealth);
        });
    }

    private void watchRoom() {
        Supplier<Boolean> makeRoom = replica.wantsRoom() ? disk::askAllToGiveWay : () -> false;
        loop.offload(Lane.LIVE, makeRoom, _ -> loop.schedule(1_000, this::watchRoom));
    }

    private void copyRules() {
        Supplier<Boolean> round = () -> {
            rules.review();
            return true;
        };
        loop.offload(Lane.LIVE, round, _ -> loop.schedule(1_000, this::copyRules));
    }

    /** During a catch-up most tables are soon compacted away. */
    private void copyTableEnds() {
        Supplier<Boolean> round = () -> {
            if (!stored.store().isTakingBacklog()) {
                tableEnds.review();
            }
            return true;
        };
        loop.offload(Lane.UPKEEP, round, _ -> loop.schedule(2_000, this::copyTableEnds));
    }

    private void removeWhatIsOwed() {
        loop.offload(Lane.BULK, () -> Optional.ofNullable(owed.nextRound()), due -> {
            if (due.isEmpty()) {
                loop.schedule(1_000, this::removeWhatIsOwed);
            } else if (due.get().removals().isEmpty()) {
                endRound(due.get(), true);
            } else {
                replica.write(
                        due.get().removals(), outcome -> endRound(due.get(), outcome instanceof WriteOutcome.Saved));
            }
        });
    }

    private void endRound(OwedByCopies.Round round, boolean isSaved) {
        if (isSaved) {
            round.done().run();
        }
        loop.schedule(isSaved ? 0 : 1_000, this::removeWhatIsOwed);
    }

    private void tidyUntilDone() {
        // Each question costs a peer a reading of its whole store.
        boolean replaceable = wantsRoomOfStores
                && onlyInQuarantine instanceof List<ClockMap> only
                && only.stream().allMatch(replica::isHeldByPeer);
        boolean wantsRoom = replica.wantsRoom();
        loop.offload(Lane.UPKEEP, () -> tidy(replaceable, wantsRoom), done -> {
            if (!done) {
                loop.schedule(1_000, this::tidyUntilDone);
            }
        });
    }

    /** Makes up the reserve, and deletes what was set aside once nothing more can be wanted of it. */
    private boolean tidy(boolean storesAreReplaceable, boolean wantsRoom) {
        if (storesAreReplaceable) {
            folder.quarantine().makeRoom();
        } else if (onlyInQuarantine == null && folder.quarantine().crowdsTheDisk()) {
            onlyInQuarantine = folder.quarantine().onlyInStores(lineage);
        }
        wantsRoomOfStores = wantsRoom
                ? !folder.quarantine().stores().isEmpty()
                : folder.quarantine().hasStoreInTheWay();
        boolean isRestoring = isRestoring();
        boolean reserved = stored.raiseFormat(folder) && folder.reserve().refill();
        return !isRestoring
                && stored.scope().noteRestored()
                && folder.quarantine().clearIfSpent()
                && reserved;
    }

    private Metrics.Vitals vitals() {
        return new Metrics.Vitals(
                http.connectionCount(),
                network.refusals(),
                network.revokedRefusals(),
                network.warning(),
                !folder.quarantine().isEmpty(),
                folder.damageDate().seconds(),
                guard.certificateExpiry(),
                guard.revokedCertificates(),
                guard.warning());
    }

    private interface Binder {
        Channel bind(Address address) throws IOException;
    }

    private static Channel bind(String flag, Address address, Binder binder) throws StartupException {
        try {
            return binder.bind(address);
        } catch (IOException e) {
            throw new StartupException(
                    "cannot listen on " + address + ": " + e.getMessage() + "; free the port, or give another " + flag,
                    e);
        }
    }

    private static Address boundAddress(Address asked, Channel port) {
        return new Address(asked.host(), ((InetSocketAddress) port.localAddress()).getPort());
    }
}
