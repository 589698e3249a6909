package tideline.sync.commit;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.record.block.Block;
import tideline.store.api.StoreDamagedException;
import tideline.sync.host.Environment;
import tideline.sync.metadata.LastContact;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.wire.Peer;

/**
 * The clocks of this replica's whose tags name other writes at some peer: forged ones, or those that this machine made
 * before it was reverted. No replica takes two writes with one tag, so both sets are {@link DisputedWrites written again}.
 */
public final class TagDisputes {
    /** Until the copies are made, the writes are on this disk alone. */
    private static final long COPY_WITHIN_MILLIS = 30_000;

    /**
     * @param agreedTick the last that names the same write everywhere
     * @param copiesOwn false if an earlier dispute has done that
     * @param theirs copies of what stands of the peer's writes, under tags that mean nothing
     * @param awaited what should be readable here before anything is copied
     * @param isProven whether a comparison has shown that the writes differ
     */
    record Dispute(
            long clock, long agreedTick, boolean copiesOwn, List<Block> theirs, ClockMap awaited, boolean isProven) {}

    private final Environment env;
    private final HandedOutWrites handedOut;
    private final ExposedWrites exposed;
    private final DeliveredWrites delivered;
    private final List<Dispute> open = new ArrayList<>();

    /** One of those, which is not saved, since the next start finds it again. */
    private @Nullable Dispute ofSalvage;

    /** For each clock that was found to differ, the last tick whose other write has been fetched. */
    private final Map<Long, Long> settledThrough = new HashMap<>();

    /** Likewise, the tick after which this replica's own have their copies. A neighbour's word never confirms them. */
    private final Map<Long, Long> copiedAfter = new HashMap<>();

    private long copyByMillis;
    private boolean isUrgent;
    private boolean lacksTheirs;

    TagDisputes(Environment env, HandedOutWrites handedOut, ExposedWrites exposed, DeliveredWrites delivered) {
        this.delivered = delivered;
        this.exposed = exposed;
        this.env = env;
        this.handedOut = handedOut;
    }

    /**
     * A peer has shown that it holds other writes. It never saw these, so nothing that it has can have replaced them.
     *
     * @param hasCopiedOwn whether they are known to have been written again already
     * @return false if another peer's answer came first
     */
    public boolean onDifferent(TickSpan compared, List<Block> theirs, boolean hasCopiedOwn) {
        long clock = compared.clock();
        boolean isNew = !hasCopiedOwn && !settledThrough.containsKey(clock);
        // A second copy of the peer's writes would bring back what has replaced the first.
        boolean isTaken = compared.afterTick() >= settledThrough.getOrDefault(clock, 0L)
                && add(new Dispute(clock, compared.afterTick(), isNew, theirs, ClockMap.EMPTY, true));
        if (isTaken) {
            settledThrough.put(clock, compared.lastTick());
        }
        return isTaken;
    }

    /** See {@link SoughtForgeries}. None is sought until this replica's own writes have their copies. */
    public @Nullable TickSpan soughtAt(Peer peer, Supplier<CausalContext> held) {
        return open.isEmpty() && !exposed.hasOvertaken()
                ? exposed.sought()
                        .nextAt(peer, this::unsettledPartOf, span -> held.get().covers(span.clock(), span.lastTick()))
                : null;
    }

    public void noteStillSought(Peer peer, TickSpan left) {
        exposed.sought().noteLeft(peer, left);
    }

    /** Without the ticks whose writes another peer has already been asked for. */
    public TickSpan unsettledPartOf(TickSpan span) {
        return span.after(Math.max(span.afterTick(), settledThrough.getOrDefault(span.clock(), 0L)));
    }

    /**
     * For a peer that holds these ticks and cannot show its writes. If they are the same after all, a copy may bring back a
     * value that has since been replaced. So they are disputed only if they never left this disk, and a disk that was
     * rolled back does not explain it, or somebody has been revoked meanwhile.
     *
     * @return whether they are disputed
     */
    public boolean onUnseen(TickSpan span, ClockMap peersMap, CausalContext held) {
        long clock = span.clock();
        long agreedTick = Math.max(span.afterTick(), delivered.lastTickOf(clock));
        boolean isDisputed = handedOut.isPassedBy(held, clock)
                && !mayBeOldDisk(clock, held)
                && agreedTick < Math.min(span.lastTick(), copiedAfter.getOrDefault(clock, Long.MAX_VALUE));
        if (isDisputed) {
            add(new Dispute(clock, agreedTick, true, List.of(), peersMap, false));
        }
        return isDisputed;
    }

    /** Some of a peer's writes under the disputed tags could not be copied, so no delta or trimmed snapshot will bring them. */
    public void noteTheirsMissing() {
        lacksTheirs = true;
    }

    /**
     * For when a peer has all of this replica's writes. A store that lacks some of the peer's is then as good as damaged.
     *
     * @param cutLog says whether the originals have left the log, from which a new store would be filled
     */
    public void reviewStore(BooleanSupplier cutLog) {
        if (lacksTheirs && open.isEmpty() && cutLog.getAsBoolean()) {
            lacksTheirs = false;
            env.storeHealth().note(new StoreDamagedException("it lacks writes whose tags this replica has used twice"));
        }
    }

    /** Whether {@link #onUnseen} should wait until this replica has heard who is revoked. */
    public boolean dependsOnRevocations(long clock, CausalContext held) {
        return handedOut.isPassedBy(held, clock) && mayBeOldDisk(clock, held);
    }

    public boolean isEmpty() {
        return open.isEmpty();
    }

    /** Whether a peer's writes must not be taken yet, since they could remove what has to be copied. */
    public boolean holdBackPeersWrites() {
        return open.stream().anyMatch(dispute -> dispute.awaited().isEmpty());
    }

    /** A backlog is on its way, or is owed, which may replace some of what would be copied. */
    public void postpone() {
        copyByMillis = env.nowMillis() + COPY_WITHIN_MILLIS;
    }

    /** The replica is about to stop, or to install a whole snapshot, so any copying can wait no longer. Returns whether there is any. */
    public boolean hurry() {
        isUrgent = !open.isEmpty();
        return isUrgent;
    }

    /** The store has other writes, or none, under the tags of some in salvage. False if another dispute is open. */
    boolean onSalvaged(long clock, List<Block> copies) {
        if (!open.isEmpty()) {
            return false;
        }
        ofSalvage = new Dispute(clock, 0, false, copies, ClockMap.EMPTY, true);
        open.add(ofSalvage);
        env.report(new ReplicaEvent.TagsDisputed());
        env.changed();
        return true;
    }

    /** It waits for any dispute that a comparison has opened, since that brings the peer's writes too. */
    void disputeOvertaken() {
        if (open.isEmpty()) {
            exposed.takeOvertaken().forEach(span -> copyAtOnce(span.clock(), span.afterTick()));
        }
    }

    /** The peer's copies are only in memory. A depot's may be a thief's, and are not worth its store. */
    LastContact.Unfinished unfinished(ClockMap confirmed) {
        List<Dispute> saved =
                open.stream().filter(dispute -> !dispute.equals(ofSalvage)).toList();
        return new LastContact.Unfinished(
                saved.stream()
                        .map(dispute -> new Tag(dispute.clock(), dispute.agreedTick() + 1))
                        .toList(),
                settledThrough.entrySet().stream()
                        .map(settled -> new Tag(settled.getKey(), settled.getValue()))
                        .filter(last -> !env.causalContext(confirmed).covers(last))
                        .toList(),
                lacksTheirs
                        || (!env.isDepot()
                                && saved.stream()
                                        .anyMatch(dispute -> !dispute.theirs().isEmpty())));
    }

    /** @param backlog what the last run knew that it lacked, which may replace writes that were never compared */
    void reopen(LastContact.Unfinished saved, ClockMap backlog) {
        lacksTheirs = saved.lacksTheirs();
        saved.settled().forEach(last -> settledThrough.put(last.clock(), last.tick()));
        saved.firstDisputed().stream()
                .filter(first -> env.lineage().knows(first.clock()))
                .forEach(first -> add(new Dispute(
                        first.clock(),
                        first.tick() - 1,
                        true,
                        List.of(),
                        settledThrough.containsKey(first.clock()) ? ClockMap.EMPTY : backlog,
                        settledThrough.containsKey(first.clock()))));
    }

    List<Dispute> all() {
        return List.copyOf(open);
    }

    /** One whose writes should be copied now. */
    @Nullable
    Dispute due() {
        return open.stream()
                .filter(dispute -> isUrgent
                        || env.nowMillis() >= copyByMillis
                        || env.causalContext(env.store().applied()).covers(dispute.awaited()))
                .findFirst()
                .orElse(null);
    }

    void close(Dispute dispute) {
        open.remove(dispute);
        if (dispute.copiesOwn()) {
            copiedAfter.merge(dispute.clock(), dispute.agreedTick(), Math::min);
        }
        ofSalvage = dispute.equals(ofSalvage) ? null : ofSalvage;
        isUrgent &= !open.isEmpty();
    }

    /** A later state of this disk, or a copy of it, may have delivered its writes, but none that were never made. */
    private boolean mayBeOldDisk(long clock, CausalContext held) {
        return !isOvertaken(clock, held) && !handedOut.isAnyRevokedSinceContact();
    }

    private boolean isOvertaken(long clock, CausalContext held) {
        return handedOut.hasSeenAllOf(clock)
                && held.tickOf(clock) > env.logged().tickOf(clock);
    }

    private void copyAtOnce(long clock, long agreedTick) {
        add(new Dispute(clock, agreedTick, true, List.of(), ClockMap.EMPTY, false));
    }

    /** False if that clock is disputed already. */
    private boolean add(Dispute dispute) {
        if (open.stream().anyMatch(other -> other.clock() == dispute.clock() && !other.equals(ofSalvage))) {
            return false;
        }
        open.add(dispute);
        exposed.forget(dispute.clock(), dispute.agreedTick());
        postpone();
        env.report(new ReplicaEvent.TagsDisputed());
        env.changed();
        return true;
    }
}
