package tideline.sync;

import java.util.List;
import java.util.function.Consumer;
import tideline.clock.ClockMap;
import tideline.clock.Stamps;
import tideline.clock.Tag;
import tideline.log.Extent;
import tideline.record.Edit;
import tideline.sync.host.Connection;
import tideline.sync.host.Host;
import tideline.sync.link.Fleet;
import tideline.sync.link.Links;
import tideline.sync.link.Parts;
import tideline.sync.link.Standing;
import tideline.sync.local.Applier;
import tideline.sync.local.Committer;
import tideline.sync.local.Confirmations;
import tideline.sync.local.Context;
import tideline.sync.local.Counters;
import tideline.sync.local.Held;
import tideline.sync.local.KnownDepots;
import tideline.sync.local.Leases;
import tideline.sync.local.Memo;
import tideline.sync.local.MemoKeeper;
import tideline.sync.local.Replay;
import tideline.sync.local.Salvager;
import tideline.sync.local.Shown;
import tideline.sync.local.Upkeep;
import tideline.sync.local.Waiters;
import tideline.sync.receive.Installation;
import tideline.sync.receive.Sink;
import tideline.sync.receive.Turn;
import tideline.sync.reclaim.Reclaimer;
import tideline.sync.scrub.Scrubber;
import tideline.sync.send.Source;

/**
 * One copy of the database, and its links to others. It only decides: time, randomness, threads, disk and network are
 * handed to it, so the simulator runs the same code as a train does.
 *
 * <p>Every method but {@link #open}, {@link #state} and {@link #readable} is called on the loop. The parts do not call back into each
 * other: one that changes something says so, and the replica then lets each do whatever has become possible.
 */
public final class Replica {
    private static final long TICK_MILLIS = 500;

    /** Thousands of commits a second would otherwise each be followed by a look at every link. */
    private static final long SETTLE_MILLIS = 5;

    private final Context context;
    private final Counters counters = new Counters();
    private final Waiters waiters = new Waiters();
    private final Shown shown;
    private final Held readable;
    private final Source source;
    private final Sink sink;
    private final Fleet fleet;
    private final Salvager salvager;
    private final Standing standing;
    private final MemoKeeper memoKeeper;
    private final Scrubber scrubber;
    private final Reclaimer reclaimer;
    private final Links links;
    private boolean running;
    private boolean settling;
    private long settledMillis;

    private Replica(Settings settings, Host host, Storage storage) {
        context = new Context(settings, host, storage, this::settleSoon);
        Memo memo = Memo.load(storage.disk());
        Leases leases = new Leases(context, memo == null ? List.of() : memo.leases());
        Confirmations confirmations = new Confirmations(context, memo == null ? ClockMap.EMPTY : memo.confirmed());
        Applier applier = new Applier(context);
        Committer committer = new Committer(context, applier, confirmations);
        shown = new Shown(context, confirmations);
        Installation installation = new Installation(context, counters, committer, applier, confirmations, shown);
        KnownDepots depots = new KnownDepots(context, memo == null ? List.of() : memo.depots());
        source = new Source(
                context, counters, leases, confirmations, new Upkeep(context, leases, confirmations), depots);
        sink = new Sink(context, counters, committer, applier, confirmations, new Turn(), installation);
        fleet = new Fleet(context, memo);
        salvager = new Salvager(context, committer, applier, confirmations);
        standing = new Standing(context, fleet, salvager, memo == null || memo.restoring());
        memoKeeper = new MemoKeeper(context, memo, this::memo);
        readable = new Held(storage.lineage(), shown::map);
        Held logged = new Held(storage.lineage(), context::newest);
        reclaimer = new Reclaimer(context);
        scrubber = new Scrubber(context, source.upkeep());
        links = new Links(
                new Parts(context, host.random().nextLong(), fleet, source, sink, logged, readable),
                standing,
                memoKeeper,
                scrubber,
                reclaimer);
        settledMillis = context.nowMillis();
    }

    /** Blocks while it replays the log into the store, so that the first reader sees every saved write. */
    public static Replica open(Settings settings, Host host, Storage storage) {
        Replay.run(storage, host.loop().wallMillis());
        return new Replica(settings, host, storage);
    }

    public void start() {
        running = true;
        tick();
    }

    /** Closes the links. Commits that are under way still finish. */
    public void stop() {
        running = false;
        links.closeAll();
    }

    public Connection.Listener accept(Connection connection) {
        return links.accept(connection);
    }

    /** The addresses of the trains that are on the local network now, in place of those that were found before. */
    public void neighboursFound(List<String> addresses) {
        links.neighboursFound(addresses);
    }

    /** Saves all of the edits or none, in order. They queue without bound, so the caller must bound what it admits. */
    public void write(List<Edit> edits, Consumer<WriteOutcome> done) {
        sink.committer().write(edits, done);
    }

    /** Returns the way to stop waiting, as do the next two. */
    public Runnable whenReadable(Tag tag, Runnable then) {
        return waiters.await(() -> readable.covers(tag), then);
    }

    public Runnable whenCurrent(Runnable then) {
        return waiters.await(() -> state() == State.CURRENT, then);
    }

    /** For a write of this replica's. */
    public Runnable whenOnPeer(Tag tag, Runnable then) {
        return waiters.await(() -> source.confirmations().isOnPeer(tag), then);
    }

    /** Whether a peer that is linked now is known to hold all these writes. */
    public boolean isHeldByPeer(ClockMap writes) {
        return links.isHeldByPeer(writes);
    }

    /** Whether snapshots on their way in or out are on the disk. They are dropped once a write has found it full. */
    public boolean holdsTransfers() {
        return !sink.installation().hasNothingStaged() || !source.snapshots().isEmpty();
    }

    /** Whether peers' writes are waiting for room on the disk, which derived data should then give up. */
    public boolean wantsRoom() {
        return sink.committer().isDiskFull()
                || sink.applier().foundDiskFull()
                || sink.installation().wantsRoom();
    }

    /** From any thread. */
    public State state() {
        return standing.state();
    }

    /** The writes that are both readable and logged. From any thread. */
    public ClockMap readable() {
        return shown.map();
    }

    public ClockMaps maps() {
        return sink.installation().maps();
    }

    public Status status() {
        Extent extent = context.log().extent();
        long wallMillis = context.loop().wallMillis();
        long ageSeconds = extent.start() == extent.end()
                ? 0
                : Math.max(0, context.steadyWallMillis() - extent.oldestArrivalMillis()) / 1000;
        return new Status(
                context.name(),
                context.settings().role(),
                state(),
                standing.currentAsOfMillis(),
                links.isDepotCutOff(),
                links.source(),
                maps().newest().size(),
                source.confirmations().unsentWrites(),
                Math.max(0, Stamps.millis(counters.highestStampReceived) - wallMillis),
                sink.committer().isDiskFull(),
                context.settings().linkVersion(),
                context.settings().minPeerVersion(),
                sink.installation().received(),
                counters.sent(),
                new Status.LogSize(
                        extent.end() - extent.start(),
                        extent.sizeBytes(),
                        ageSeconds,
                        source.leases().all().size()),
                reclaimer.describe(),
                scrubber.describe(),
                context.isDepot() ? source.scheduler().describe() : null,
                links.describe(),
                links.describeAbsent());
    }

    private Memo memo() {
        return new Memo(
                standing.needsRestoring(),
                fleet.membership(),
                fleet.contacts(),
                source.confirmations().confirmed(),
                source.leases().all(),
                source.depots().all());
    }

    private void tick() {
        if (running) {
            context.loop().schedule(TICK_MILLIS, this::tick);
            links.tick();
            sink.committer().lookForRoom();
            source.upkeep().tick(sink.committer().isDiskFull());
            source.snapshots().tick(sink.committer().isDiskFull());
            sink.installation().tick(sink.turn());
            salvager.tick(!standing.awaitsDepot());
            reclaimer.tick(
                    sink.installation().hasNothingStaged() && !sink.turn().isTaken());
            scrubber.tick(state(), links);
            settle();
            memoKeeper.saveIfDue();
        }
    }

    private void settleSoon() {
        if (!settling) {
            settling = true;
            context.loop().schedule(Math.max(0, settledMillis + SETTLE_MILLIS - context.nowMillis()), () -> {
                settling = false;
                settle();
            });
        }
    }

    private void settle() {
        if (running) {
            settledMillis = context.nowMillis();
            sink.applier().applyNext();
            sink.committer().commitNext();
            sink.installation().advance(links);
            links.settle();
            scrubber.advance(state(), links);
            if (standing.needsRestoring() != memoKeeper.stillSaysRestoring()) {
                memoKeeper.saveIfDue();
            }
            waiters.wake();
        }
    }
}
