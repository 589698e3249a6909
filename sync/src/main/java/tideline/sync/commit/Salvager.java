package tideline.sync.commit;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.log.LogExtent;
import tideline.log.SalvagedLog;
import tideline.record.block.Block;
import tideline.sync.host.DiskRoom;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.wire.ParcelMessage.Unsettled;

/**
 * Takes back the writes in logs that were set aside after damage, as if a peer had sent them, and knows which are still
 * missing. Some may exist nowhere else, so a set-aside log is deleted only once another disk holds it.
 */
public final class Salvager {
    private static final long READ_AGAIN_MILLIS = 60_000;

    /** How the set-aside logs stand against the new one. */
    private record Survey(
            ClockMap known,
            boolean isHeld,
            boolean hasWaiting,
            boolean hasUnprinted,
            OptionalLong unnamedGapMillis,
            boolean isSpent) {}

    private record Offer(List<Block> blocks, Survey survey) {}

    private final Environment env;
    private final GroupCommitter committer;
    private final Applier applier;
    private final Confirmations confirmations;
    private final List<SalvagedLog> logs;

    /** For the upkeep lane. */
    private final List<SalvagedLog> unprinted;

    /** Those that say themselves that they were given up, which outlasts the memo. For one tick at a time. */
    private final List<SalvagedLog> marked;

    /** One for each log. */
    private final List<SalvagedOwnWrites> ownWrites;

    /** Whether the logs were set aside only because the store that held their oldest writes was. */
    private final boolean isRefillingStore;

    private final CausalContext loggedAtStart;

    /** For each log that could make room, the writes that a peer must have first. */
    private volatile List<ClockMap> nextToGiveWay = List.of();

    private Survey survey;
    private long placedThrough;
    private long readAgainMillis;
    private boolean busy;

    /** Whether blocks are on their way into the log. They may be waiting for room that only a tick can make. */
    private boolean placing;

    private boolean pending;
    private boolean passesUnnamedGaps;
    private volatile ClockMap givenUp = ClockMap.EMPTY;

    /** Blocks on the disk, if any log has been set aside. */
    public Salvager(Environment env, GroupCommitter committer, Applier applier, Confirmations confirmations) {
        this.env = env;
        this.committer = committer;
        this.applier = applier;
        this.confirmations = confirmations;
        this.logs = env.storage().salvage();
        this.unprinted =
                new ArrayList<>(logs.stream().filter(log -> !log.wasPrinted()).toList());
        this.ownWrites = logs.stream()
                .map(log -> new SalvagedOwnWrites(env, confirmations.disputes(), log))
                .toList();
        this.marked =
                new ArrayList<>(logs.stream().filter(SalvagedLog::wasGivenUp).toList());
        this.loggedAtStart = env.causalContext(env.newest());
        this.survey = survey(loggedAtStart);
        this.pending = !survey.isHeld();
        this.isRefillingStore = pending && logs.stream().allMatch(log -> log.isSound(env.lineage()));
        this.readAgainMillis = env.nowMillis() + READ_AGAIN_MILLIS;
    }

    /** Whether it is still placing what can be placed. */
    public boolean isPending() {
        return pending;
    }

    /** Whether it has the tags of some of its own writes back, and has yet to see that it has the writes. */
    public boolean isCheckingOwnWrites() {
        return ownWrites.stream().anyMatch(SalvagedOwnWrites::isChecking);
    }

    /** The writes that the logs which were set aside name, held again or not. The lineage may not know their clocks. */
    public ClockMap known() {
        return survey.known();
    }

    /** This replica's own among those, and any whose clocks nobody has made known, since they may be its own. */
    public ClockMap ownKnown() {
        return mayBeOwn(survey.known());
    }

    /** Those of its own that new writes would overtake, since the new log has them after those, or not at all. */
    public ClockMap overtakable() {
        return survey.isSpent() ? ClockMap.EMPTY : ownKnown().where(head -> !loggedAtStart.covers(head));
    }

    /**
     * Reads the next blocks on the way to those, for a peer that holds all that came before them. There are none from a log
     * that has been printed, since its writes may have been imported.
     *
     * @param heldByPeer is lent to another thread until then
     */
    public void readFor(CausalContext heldByPeer, Consumer<List<Block>> then) {
        ClockMap own = overtakable();
        Supplier<List<Block>> work = () -> unprinted.stream()
                .filter(log -> !marked.contains(log))
                .map(log -> ownWrites.get(logs.indexOf(log)).nextFor(own, heldByPeer))
                .filter(blocks -> !blocks.isEmpty())
                .findFirst()
                .orElse(List.of());
        env.offloadRetryable(
                Lane.UPKEEP, "sending salvaged writes", work, blocks -> then.accept(blocks.orElse(List.of())));
    }

    /** Saves that these blocks are about to be sent, and tells {@code then} whether they may be. Two logs may have one write. */
    public void noteLeaving(List<Block> blocks, Consumer<Boolean> then) {
        ClockMap own = mayBeOwn(ClockMap.of(blocks.stream()
                .flatMap(block -> block.ranges().lastTags().stream())
                .toList()));
        env.runRetryable(
                Lane.UPKEEP, "sending salvaged writes", () -> ownWrites.forEach(each -> each.noteLeaving(own)), then);
    }

    /** A peer has logged these writes of this replica's. A full disk may now give them up, and get them back from there. */
    public void noteTaken(ClockMap own) {
        ownWrites.forEach(each -> each.noteTaken(own));
    }

    /** The heads that are news. It is no sign of an old disk that a peer holds what was in a store that has been given up. */
    public ClockMap beyondTheStore(ClockMap writes) {
        return isRefillingStore ? writes.notPlainlyIn(writes.headsIn(env.causalContext(survey.known()))) : writes;
    }

    /** Whether only the store was at fault, and all that it held is back. The disk then lacks no more than it did before. */
    public boolean hasRefilledTheStore() {
        return isRefillingStore && isComplete();
    }

    /** Whether some intact writes there have yet to be placed. */
    public boolean holdsWaitingWrites() {
        return survey.hasWaiting() || isCheckingOwnWrites();
    }

    /** Likewise, leaving out those that {@code tideline salvage} has printed. */
    public boolean holdsUnprintedWrites() {
        return survey.hasUnprinted();
    }

    /** If some of them follow a gap of which nothing says what it held, about when that was logged. */
    public OptionalLong unnamedGapMillis() {
        return survey.unnamedGapMillis();
    }

    /** For when the new log has every write of another's that such a gap can have held. */
    public void passUnnamedGaps() {
        passesUnnamedGaps = true;
    }

    /** All the lost writes that an operator has given up so far. */
    public void noteGivenUp(ClockMap writes) {
        givenUp = writes;
    }

    /**
     * Copies of these writes are about to be saved. A log that names any and has been given up was printed after all, from a
     * copy of the folder, and must not be placed beside them.
     */
    public void noteImported(List<Tag> originals, Runnable then) {
        CausalContext held = env.causalContext(env.newest());
        Supplier<Boolean> work = () -> unprinted.removeIf(log -> {
            CausalContext named = env.causalContext(log.known());
            boolean wasPrinted = StoreRecovery.isGivenUp(log, held, givenUp)
                    && originals.stream().anyMatch(tag -> named.covers(tag) && !held.covers(tag));
            if (wasPrinted) {
                DiskRoom.suffices(log::markPrinted);
            }
            return wasPrinted;
        });
        env.loop().offload(Lane.UPKEEP, work, _ -> then.run());
    }

    /** Whether every write that the replica held before the damage is proven to be readable again, or was printed and given up. */
    public boolean isComplete() {
        return survey.isHeld() && applier.hasApplied(placedThrough);
    }

    /**
     * Goes on trying after its turn is over, since a peer that was away may yet bring what a gap held.
     *
     * @param holdersOf what those peers hold that can replace some writes, if the room that they take here is wanted
     */
    public void tick(boolean caughtUp, Function<ClockMap, List<CausalContext>> holdersOf) {
        if (!survey.isSpent()) {
            ownWrites.forEach(own -> own.tick(survey.known()));
        }
        if (busy || (survey.isSpent() && !pending)) {
            return;
        }
        busy = true;
        LogExtent extent = env.log().extent();
        CausalContext held = env.causalContext(extent.newest());
        List<CausalContext> heldByPeers =
                nextToGiveWay.stream().map(holdersOf).flatMap(List::stream).toList();
        Predicate<ClockMap> isOnAnotherDisk = onAnotherDisk();
        boolean readsAgain = env.nowMillis() >= readAgainMillis;
        readAgainMillis = readsAgain ? env.nowMillis() + READ_AGAIN_MILLIS : readAgainMillis;
        boolean wantsBlocks =
                !placing && !StoreRecovery.snapshotNeedsTheRoom(env.storage(), env.name(), confirmations.confirmed());
        boolean holdsOthersWrites = passesUnnamedGaps;
        Supplier<Offer> work = () -> {
            List<ClockMap> next = new ArrayList<>();
            for (SalvagedLog log : logs) {
                SalvagedOwnWrites own = ownWrites.get(logs.indexOf(log));
                if (readsAgain) {
                    log.readRefusedAgain();
                }
                if (!marked.contains(log) && isLeftToTheOperator(log, held) && DiskRoom.suffices(log::markGivenUp)) {
                    marked.add(log);
                }
                DiskRoom.suffices(() -> {
                    heldByPeers.forEach(heldByPeer -> log.giveWay(heldByPeer, own::neverLeft));
                    log.deleteIfSafe(held, isOnAnotherDisk.and(own::hasChecked));
                });
                log.nextToGiveWay().filter(writes -> !own.neverLeft(writes)).ifPresent(next::add);
            }
            nextToGiveWay = next;
            return new Offer(wantsBlocks ? nextBlocks(held, holdsOthersWrites) : List.of(), survey(held));
        };
        env.loop().offload(Lane.UPKEEP, work, offer -> onOffer(offer, extent.end(), caughtUp, wantsBlocks));
    }

    private ClockMap mayBeOwn(ClockMap writes) {
        return writes.where(head -> !env.lineage().knows(head.clock())
                || env.lineage().require(head.clock()).writer().equals(env.name()));
    }

    private void onOffer(Offer offer, long logEnd, boolean caughtUp, boolean wantedBlocks) {
        busy = false;
        if (!offer.survey().equals(survey)) {
            placedThrough = survey.isHeld() ? placedThrough : Math.max(placedThrough, logEnd);
            survey = offer.survey();
            env.changed();
        }
        if (!offer.blocks().isEmpty()) {
            place(offer.blocks(), caughtUp);
        } else if (wantedBlocks && pending && (caughtUp || survey.isHeld()) && applier.hasApplied(placedThrough)) {
            pending = false;
            env.report(new ReplicaEvent.Salvaged(survey.isHeld()));
            env.changed();
        }
    }

    /** For a lane to ask. Others' writes came from another disk, unless that was a neighbour's, which relies on this one. */
    private Predicate<ClockMap> onAnotherDisk() {
        if (env.settings().hasNeighbours()) {
            return env.causalContext(confirmations.heldByDepots())::covers;
        }
        CausalContext confirmed = env.causalContext(confirmations.confirmed());
        return writes -> confirmed.covers(confirmations.ownPartOf(writes));
    }

    private List<Block> nextBlocks(CausalContext held, boolean holdsOthersWrites) {
        Predicate<List<Block>> provesGapsFilled = later -> holdsOthersWrites || holdsOwnAmong(later, held);
        return logs.stream()
                .filter(log -> !isLeftToTheOperator(log, held))
                .map(log -> log.next(held, provesGapsFilled))
                .filter(blocks -> !blocks.isEmpty())
                .findFirst()
                .orElse(List.of());
    }

    private boolean isLeftToTheOperator(SalvagedLog log, CausalContext held) {
        return marked.contains(log) || (!unprinted.contains(log) && StoreRecovery.isGivenUp(log, held, givenUp));
    }

    /** Whoever holds a write holds all that its author had logged before it. One of an earlier run may only have come back here. */
    private boolean holdsOwnAmong(List<Block> blocks, CausalContext held) {
        List<Tag> own = blocks.stream()
                .flatMap(block ->
                        env.lineage().writtenBy(env.name(), block.ranges().lastTags()).stream())
                .toList();
        return own.stream().anyMatch(tag -> tag.clock() == own.getLast().clock() && held.covers(tag));
    }

    private Survey survey(CausalContext held) {
        return new Survey(
                logs.stream()
                        .filter(log -> !marked.contains(log))
                        .map(SalvagedLog::known)
                        .reduce(ClockMap.EMPTY, (one, other) -> one.join(other, env.lineage())),
                logs.stream().allMatch(log -> log.isHeld(held) || isLeftToTheOperator(log, held)),
                logs.stream().anyMatch(log -> log.hasUnplaced(held)),
                unprinted.stream().anyMatch(log -> log.hasUnplaced(held)),
                logs.stream()
                        .flatMapToLong(log -> log.unnamedGapMillis(held).stream())
                        .min(),
                logs.stream().allMatch(SalvagedLog::isSpent));
    }

    private void place(List<Block> blocks, boolean caughtUp) {
        placing = true;
        committer.deliver(new RemoteBatch(() -> false, blocks, Unsettled.NONE, false, outcome -> {
            switch (outcome) {
                case RemoteBatch.Logged logged -> {
                    placedThrough = logged.logEnd();
                    confirmations.tookBack(confirmations.ownPartOf(logged.fresh()));
                }
                case RemoteBatch.Rejected(String reason) ->
                    throw new IllegalStateException("a salvaged block was rejected: " + reason);
            }
            placing = false;
            tick(caughtUp, _ -> List.of());
        }));
    }
}
