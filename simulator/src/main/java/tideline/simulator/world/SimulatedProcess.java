package tideline.simulator.world;

import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import tideline.base.disk.DiskFullException;
import tideline.clock.Lineage;
import tideline.files.FileService;
import tideline.files.content.FileFolder;
import tideline.files.host.FileEnvironment;
import tideline.log.Log;
import tideline.log.SalvagedLog;
import tideline.log.outbox.Outbox;
import tideline.simulator.audit.AuditedStore;
import tideline.simulator.audit.OutboxAudit;
import tideline.simulator.audit.PeerClaims;
import tideline.simulator.audit.StateAudit;
import tideline.simulator.audit.StorageAudit;
import tideline.simulator.audit.StoreImage;
import tideline.simulator.audit.TappedMessage;
import tideline.simulator.model.Milestone;
import tideline.simulator.model.StoreContents;
import tideline.simulator.model.WriteSet;
import tideline.simulator.store.MemoryStore;
import tideline.simulator.time.VirtualLoop;
import tideline.sync.Replica;
import tideline.sync.host.Connection;
import tideline.sync.host.Host;
import tideline.sync.host.Storage;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.roster.Roster;
import tideline.testkit.MemoryDisk;

/** One run of a replica, from its start to its death: the shipped code, wired to a simulated machine and audited. */
public final class SimulatedProcess {
    /** Credit is a share of the heap, so with the real heap's size a seed would unfold differently on each computer. */
    private static final long HEAP_BYTES = 4L << 30;

    private final Fleet fleet;
    private final Machine machine;
    private final DiskImage atStart;
    private final Lineage lineage = new Lineage();
    private final VirtualLoop loop;
    private final AuditedStore store;
    private final StateAudit stateAudit;
    private @Nullable Log log;
    private @Nullable Outbox outbox;
    private @Nullable StorageAudit storageAudit;
    private @Nullable OutboxAudit outboxAudit;
    private @Nullable Replica replica;
    private @Nullable FileService files;
    private WriteSet saved = WriteSet.EMPTY;
    private WriteSet uploaded = WriteSet.EMPTY;
    private long writesFromIndex;
    private boolean ended;

    SimulatedProcess(Fleet fleet, Machine machine, DiskImage atStart) {
        this.fleet = fleet;
        this.machine = machine;
        this.atStart = atStart;
        loop = new VirtualLoop(fleet.timeline(), machine, fleet.random());
        store = switch (atStart.store() instanceof StoreImage.Blank ? fleet.newStore() : atStart.store()) {
            case StoreImage.Blank() -> inMemory(StoreContents.EMPTY);
            case StoreImage.InMemory(var flushed) -> inMemory(flushed);
            case StoreImage.InFolder(var folder) -> new ShippedStore(folder, fleet, machine, loop, lineage);
        };
        stateAudit = new StateAudit(fleet.ledger(), machine.settings(), atStart.neverRestored(), fleet.retired());
    }

    /** False if the store cannot be used with this log. */
    boolean open() {
        log = Log.open(atStart.disk(), lineage, machine.limits());
        if (!lineage.knows(store.applied()) && !atStart.setAside().isEmpty()) {
            return false;
        }
        SimulatedScopeChange.narrow(machine.wantedScope(), atStart.disk(), log, store);
        store.prepareSnapshots(fleet.preparesSnapshots());
        outbox = Outbox.open(atStart.outboxFolder(), lineage, machine.limits().segmentBytes());
        if (fleet.losesOutboxesWithLogs() && outbox.isNew()) {
            fleet.ledger().noteHeldWithoutOutbox(atStart.held());
        }
        storageAudit =
                new StorageAudit(fleet.ledger(), machine.settings(), log, store, atStart.held(), fleet.retired());
        // The replica may move a last commit into the store, and die again before it has opened.
        storageAudit.readNewWrites(log.extent());
        outboxAudit = new OutboxAudit(
                fleet.ledger(), fleet.milestones(), machine.settings(), machine.isScoped(), outbox, log);
        Host host = new Host(
                loop,
                machine,
                machine,
                HEAP_BYTES,
                this::dial,
                fleet.revocations(),
                machine::signatures,
                new SplittableRandom(machine.drawSeed()),
                this::note);
        List<SalvagedLog> salvage =
                atStart.setAside().stream().map(SalvagedLog::new).toList();
        salvage.forEach(old ->
                old.known().heads().forEach(last -> fleet.ledger().loggedUnseen(last, machine.toString(), lineage)));

        var storage = new Storage(atStart.disk(), lineage, log, outbox, store, salvage, atStart.rangeIndexFolder());
        replica = Replica.open(machine.settings(), host, storage);
        storageAudit.check();
        fleet.ledger().requireWithin(held(), store.shown().writes(), "saved writes are not shown after a restart");
        store.startIndexes(log);
        FileAudit fileAudit = fleet.clients().files().audit();
        fileAudit.add(machine);
        FileFolder folder =
                atStart.fileFolder(top -> new AuditedFileFolder(top, id -> fileAudit.checkGivingUp(machine, id)));
        files = replica.extendWith(facts -> new FileService(
                new FileEnvironment(machine.fileSettings(), machine.settings(), facts, host, storage), folder, 0));
        if (!store.scope().equals(machine.wantedScope())) {
            replica.awaitWiderScope(() -> fleet.timeline().after(0, this::widenScope));
        }
        replica.start();
        return true;
    }

    /** Time alone can make a state untrue, so this also runs before each step. */
    void auditState() {
        if (replica != null) {
            Objects.requireNonNull(outboxAudit).check(held());
            outboxAudit.checkState(replica.state(), store.shown().writes());
            stateAudit.checkStragglers(replica.stragglers(), this::countSavedDepots, fleet.nowMillis());
            stateAudit.check(replica.state(), store.shown().writes(), fleet.nowMillis());
            fleet.milestones().countIf(replica.writesFromIndex() > writesFromIndex, Milestone.SLICE_FROM_INDEX);
            writesFromIndex = replica.writesFromIndex();
        }
    }

    /** What would be on the disk if the process died now. */
    DiskImage image() {
        return new DiskImage(
                atStart.disk(), store.image(fleet.random()), atStart.setAside(), held(), stateAudit.neverRestored());
    }

    void end() {
        ended = true;
        loop.kill();
        store.close();
    }

    boolean hasEnded() {
        return ended;
    }

    WriteSet held() {
        return storageAudit == null ? atStart.held() : storageAudit.held();
    }

    /** The writes that this process has acknowledged. */
    WriteSet saved() {
        return saved;
    }

    /** For writes that a train's stream has brought. */
    void noteUploaded(WriteSet writes) {
        uploaded = uploaded.plus(writes.minus(held()));
    }

    /** Those of them that it shows, and its own. */
    WriteSet shownFirstHand() {
        return uploaded.within(store.shown().writes()).plus(saved.within(held()));
    }

    void excuse(WriteSet lost) {
        stateAudit.excuse(lost);
        Objects.requireNonNull(outboxAudit).excuse(lost);
    }

    boolean isBlind(WriteSet writes) {
        return Objects.requireNonNull(outboxAudit).areBlind(writes);
    }

    void noteSaved(WriteSet writes) {
        saved = saved.plus(writes);
        Objects.requireNonNull(outboxAudit).requireParcelsFor(writes);
    }

    WireTap tap(Machine peer) {
        return new WireTap(fleet, this, machine, peer);
    }

    TappedMessage.Lacked backlogOwedByOthersThan(PeerClaims link) {
        return stateAudit.backlogOwedByOthersThan(link, store.shown().writes(), fleet.nowMillis());
    }

    StateAudit stateAudit() {
        return stateAudit;
    }

    StorageAudit storageAudit() {
        return Objects.requireNonNull(storageAudit);
    }

    public VirtualLoop loop() {
        return loop;
    }

    public Lineage lineage() {
        return lineage;
    }

    public Log log() {
        return Objects.requireNonNull(log);
    }

    public Outbox outbox() {
        return Objects.requireNonNull(outbox);
    }

    public AuditedStore store() {
        return store;
    }

    Replica replica() {
        return Objects.requireNonNull(replica);
    }

    FileService files() {
        return Objects.requireNonNull(files);
    }

    private void widenScope() {
        if (!ended) {
            fleet.tell(() -> machine + " starts again with an empty log and store, for its new scope");
            fleet.milestones().count(Milestone.SCOPE_WIDENED);
            machine.restartFrom(DiskImage::withoutLogAndStore);
        }
    }

    private int countSavedDepots() {
        return new Roster(machine.savedState().roster()).depotNames().size();
    }

    private MemoryStore inMemory(StoreContents flushed) {
        int batchLimitBytes = fleet.drawBatchLimitBytes();
        return new MemoryStore(fleet.ledger(), lineage, flushed, batchLimitBytes, this::touchDisk);
    }

    private Connection dial(String address, Connection.Listener listener) {
        return new Socket(fleet.network(), machine, fleet.at(address), listener);
    }

    /** The store shares the log's disk, and so its lack of room and its power cuts. */
    private void touchDisk() {
        MemoryDisk disk = atStart.disk();
        disk.drawPower();
        if (disk.usableBytes() == 0) {
            throw new DiskFullException("the simulated store has no room");
        }
    }

    private void note(ReplicaEvent event) {
        fleet.note(machine, event);
    }
}
