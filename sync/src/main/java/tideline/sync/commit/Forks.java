package tideline.sync.commit;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tideline.base.Invariant;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.FieldReader;
import tideline.base.bytes.FieldWriter;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.clock.TickSet;
import tideline.store.api.StoreDamagedException;
import tideline.sync.custody.UnsettledWrites;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.model.Role;
import tideline.sync.model.Wait;
import tideline.sync.wire.ForkMessage;
import tideline.sync.wire.Peer;

/**
 * A machine that is reverted together with its memory uses tags again, and that second set of writes is a <em>fork</em>.
 * No replica takes two writes with one tag, so both sets are {@linkplain ForkCopies reissued} under new clocks. This keeps
 * account of that work. On the loop.
 *
 * <pre>
 * (none)    -> open       a comparison has found other writes under some of this replica's tags
 * open      -> reissued   the copies are logged. This is saved, since a second copy could undo a delete of the first.
 * reissued  -> lacked     the peer's log could not give the other set. A fingerprint that differs also leads here.
 * lacked    -> (none)     a repair of the records has fetched that set. A peer that cannot repair costs a new store.</pre>
 *
 * <p>An open fork is not saved. Nothing is confirmed meanwhile, so after a crash the next comparison finds it again.
 */
public final class Forks {
    public static final Wait REPAIR = new Wait(
            Wait.Reason.BACKLOG,
            null,
            "a peer holds other writes under tags that this replica holds, as after a revert of their writer, so the two must"
                    + " compare all their records. If that peer is gone for good, run 'tideline accept-loss' here");

    private static final String KEY = "forks";
    private static final int REISSUED = 1;
    private static final int LACKED = 2;
    private static final int MAY_BE_SHADOWED = 3;
    private static final int MAY_COST_STORE = 4;
    private static final int HOLDER = 5;
    private static final int COPIED = 6;
    private static final int OWED = 7;
    private static final int PARKED = 8;

    private final Environment env;
    private final UnsettledWrites unsettled;
    private final ForkEvidence evidence;
    private final Disputes disputes;
    /** With whether each is of this release. */
    private final Map<Peer, Boolean> links = new LinkedHashMap<>();
    /** The linked depots with which this depot is known to differ. */
    private final Set<Peer> disputing = new HashSet<>();
    /** The linked trains that say that they differ from this depot. Its answers to them need its {@link SetEnds}. */
    private final Set<Peer> disputingTrains = new HashSet<>();

    private @Nullable Fork open;
    /** For each forked clock, the last tick whose other write has been dealt with. */
    private ClockMap reissued = ClockMap.EMPTY;
    /** For each forked clock whose other writes this store may lack, the first tick that may name two. */
    private volatile ClockMap lacked = ClockMap.EMPTY;

    /** For each forked clock, the last tick whose write here has been copied. */
    private ClockMap copied = ClockMap.EMPTY;

    private boolean mayCostStore;
    /** The peer that was last found to hold those. */
    private String holder = "";
    /** The depots with whose records this replica's must be compared, however often their links end first. */
    private final Set<String> owedTo = new TreeSet<>();

    private long debtsSoFar;
    /** Disputed writes that cannot be copied before their causes have come. The other set may have taken their tags by then. */
    private ClockMap parkedRivals = ClockMap.EMPTY;
    /** Own tags that each linked depot has said that it keeps, though they never left this disk. */
    private final Map<Peer, Set<Tag>> claimed = new HashMap<>();
    /** From a start with own writes that only the outbox has, until they are known not to be {@link ShadowedWrites}. */
    private boolean mayBeShadowed;

    private boolean isSeekingShadowed;

    Forks(Environment env, UnsettledWrites unsettled, boolean isRestored) {
        this.env = env;
        this.unsettled = unsettled;
        evidence = new ForkEvidence(env, isRestored);
        disputes = new Disputes(env);
        mayBeShadowed = env.outbox().lastTags().heads().stream()
                .anyMatch(last -> env.outbox().mayBeWrittenBy(env.name(), last.clock())
                        && !env.logged().covers(last));
        if (env.outbox().root().get(KEY) instanceof byte[] bytes) {
            var saved = new FieldReader(new ByteReader(bytes));
            reissued = saved.value(REISSUED, ClockMap::readFrom);
            copied = saved.optional(COPIED, ClockMap::readFrom).orElse(ClockMap.EMPTY);
            // The log was cut, and set aside with the store. The store would not tell, since a crash sets it back.
            lacked = saved.value(LACKED, ClockMap::readFrom).headsIn(env.logged());
            mayBeShadowed |= saved.value(MAY_BE_SHADOWED, ByteReader::bool);
            owedTo.addAll(saved.values(OWED, Integer.MAX_VALUE, ByteReader::string));
            parkedRivals = saved.optional(PARKED, ClockMap::readFrom).orElse(ClockMap.EMPTY);

            mayCostStore = saved.flag(MAY_COST_STORE);
            holder = saved.optional(HOLDER, ByteReader::string).orElse("");
        }
        save();
    }

    public ForkEvidence evidence() {
        return evidence;
    }

    public Disputes disputes() {
        return disputes;
    }

    /** Null unless one is waiting to be reissued. A peer's writes must wait too, or they could remove what has to be copied. */
    public @Nullable Fork open() {
        return open;
    }

    /** The last tick of a clock that need not be compared again, or 0. */
    public long reissuedTick(long clock) {
        return reissued.headTick(clock);
    }

    /** Whether the outbox must keep this replica's own parcels, though their tags are settled. */
    public boolean needsOwnParcels() {
        return mayBeShadowed;
    }

    /** Likewise for those that it carries. */
    public boolean needsAllParcels() {
        return !disputes.isEmpty()
                || !parkedRivals.headsIn(env.logged()).isEmpty()
                || !disputing.isEmpty()
                || (!env.isDepot() && (!disputes.examining().isEmpty() || (!lacked.isEmpty() && !cannotRepair())));
    }

    /** Whether this replica holds tags whose other writes it has yet to get, so that it must not say that it is current. */
    public boolean lacksWrites() {
        return !disputing.isEmpty() || (!lacked.isEmpty() && (mayCostStore || !cannotRepair()));
    }

    /** Whether the store is to be replaced as soon as the outbox has released the fork. */
    public boolean wantsNewStore() {
        return !lacked.isEmpty() && mayCostStore && cannotRepair();
    }

    /** Whether it can get writes only from trains. */
    public boolean hasNoDepot() {
        return env.isDepot() ? unsettled.isOnlyDepot() : env.settings().peers().isEmpty();
    }

    /** The forks that await a repair, as in {@link #toRepairWith}. From any thread. */
    public ClockMap known() {
        return lacked;
    }

    /** The forks that a repair with this peer would end, each with the first tick that may name two writes. */
    public ClockMap toRepairWith(Peer peer) {
        return peer.role() == Role.DEPOT
                        || (env.isDepot() && hasNoDepot() && peer.name().equals(holder))
                ? lacked
                : ClockMap.EMPTY;
    }

    public void noteLink(Peer peer, boolean isOfThisRelease) {
        links.put(peer, isOfThisRelease);
        evidence.noteLinked(true);
        if (isAbleDepot(peer)) {
            lacked.heads().forEach(first -> disputes.suspect(peer, first, true));
        }
    }

    /** Sends it, if the peer can read it. */
    public void tell(Peer peer, ForkMessage message) {
        if (links.getOrDefault(peer, false)) {
            peer.send(message);
        }
    }

    public void forgetLink(Peer peer) {
        links.remove(peer);
        claimed.remove(peer);
        disputing.remove(peer);
        disputingTrains.remove(peer);
        disputes.forget(peer);
        evidence.noteLinked(!links.isEmpty());
    }

    /** On a depot. */
    public void noteDisputing(Peer peer, boolean isDisputing) {
        boolean isDepot = peer.role() == Role.DEPOT;
        Set<Peer> peers = isDepot ? disputing : disputingTrains;
        if ((isDisputing ? peers.add(peer) : peers.remove(peer)) && isDepot) {
            env.changed();
        }
    }

    /** No map names parked writes, so a receipt is the only sign that the peer has another set under these tags. */
    void noteKept(Peer peer, TickSet kept, ClockMap written) {
        if (!isAbleDepot(peer)) {
            return;
        }
        for (TickSpan unsent : TickSpan.between(env.causalContext(evidence.sent()), written, env)) {
            var first = new Tag(unsent.clock(), unsent.afterTick() + 1);
            if (kept.contains(first)
                    && !hasCopied(first.clock())
                    && new MadeWrites(env).madeTick(first.clock()) >= first.tick()
                    && claimed.computeIfAbsent(peer, _ -> new HashSet<>()).add(first)) {
                disputes.suspect(peer, first, true);
            }
        }
    }

    /**
     * A peer holds other writes than this train does, under this tag or near it.
     *
     * @param isEvidence whether that is the word of a depot or of the writer
     */
    public void suspect(Tag tag, boolean isEvidence) {
        long clock = tag.clock();
        links.keySet().stream().filter(this::isAbleDepot).forEach(depot -> disputes.suspect(depot, tag, true));
        if (isEvidence && !hasCopied(clock)) {
            evidence.doubt(clock, Long.MAX_VALUE);
        }
        lacked = lacked.union(ClockMap.of(List.of(new Tag(clock, 1))));

        save();
    }

    /** Any other depot may hold only this replica's set. */
    public void oweComparison(Peer peer) {
        if (isAbleDepot(peer)) {
            debtsSoFar++;
            if (owedTo.add(peer.name())) {
                save();
            }
        }
    }

    /** A comparison that was under way when this rose may have passed the records in question too soon. */
    public long debtsSoFar() {
        return debtsSoFar;
    }

    public boolean owesComparison(Peer peer) {
        return owedTo.contains(peer.name());
    }

    public void noteComparedWith(Peer peer) {

        owedTo.remove(peer.name());
        save();
    }

    /** For a disputed clock. Any parked writes of it will be held against the store once that has their tags. */
    public void keepParked(long clock) {
        var last = new Tag(clock, env.outbox().lastTags().headTick(clock));
        if (last.tick() > env.logged().tickOf(clock)) {
            parkedRivals = parkedRivals.union(ClockMap.of(List.of(last)));
            save();
        }
    }

    public void noteRepaired(ClockMap forks) {
        lacked = lacked.notPlainlyIn(forks);
        save();
    }

    /** Returns what was given up, in words. */
    public List<String> acceptLoss() {
        List<String> givenUp =
                lacked.isEmpty() ? List.of() : List.of("the other writes under tags that were used twice");
        noteRepaired(lacked);
        return givenUp;
    }

    /** For when a damaged replica shows all that it had shown. */
    public void seekShadowed() {
        ClockMap due = parkedRivals.where(last -> env.outbox().lastTags().headTick(last.clock()) < last.tick()
                || env.causalContext(env.store().applied()).covers(last));
        if ((mayBeShadowed || !due.isEmpty())
                && !isSeekingShadowed
                && open == null
                && disputes.examining().isEmpty()) {
            isSeekingShadowed = true;
            boolean areOwnDue = mayBeShadowed;
            var shadowed = new ShadowedWrites(
                    env,
                    evidence.copy(),
                    tag -> due.headTick(tag.clock()) > 0
                            || (areOwnDue && env.name().equals(env.lineage().writerOf(tag.clock()))));
            Consumer<Boolean> conclude = isDone -> {
                mayBeShadowed &= !isDone;
                parkedRivals = isDone ? parkedRivals.notPlainlyIn(due) : parkedRivals;
                save();
            };
            env.offloadRetryable(Lane.BULK, "checking parked writes", () -> shadowed.copies(0), outcome -> {
                isSeekingShadowed = false;
                if (outcome.isPresent() && open == null) {
                    if (outcome.get().isEmpty()) {
                        conclude.accept(true);
                    } else {
                        env.report(new ReplicaEvent.ForkFound());
                        // The commit lane looks for them again, since clients may have replaced some.
                        found(new Fork.Repair(shadowed::copies, conclude));
                    }
                }
            });
        }
    }

    /** See {@link Fork.Own}. Ticks beyond the differing ones are copied too, unless they are another writer's, and settled. */
    public Fork.Own forkAt(TickSpan differing, TickSet spared, @Nullable String holder, boolean mayCostStore) {
        long clock = differing.clock();
        long endTick = new SetEnds(env).endTick(differing);
        boolean isOwn = env.name().equals(env.lineage().writerOf(clock));
        long lastTick = isOwn
                ? endTick
                : Math.max(differing.lastTick(), unsettled.all().lastTags().headTick(clock));
        var ours = new TickSpan(clock, differing.afterTick(), Math.min(lastTick, endTick));
        return new Fork.Own(differing, ours, endTick, spared, List.of(), holder, mayCostStore && isOwn);
    }

    /** These ticks have {@link DoubtfulWrites}. A depot is asked for any other value under their tags, which would prove a fork. */
    public void noteTraceless(TickSpan span, Peer peer) {
        if (isAbleDepot(peer)) {
            disputes.beginContest(peer, new Disputes.Contest(forkAt(span, new TickSet(), peer.name(), false), false));
        }
    }

    /** As {@link #found}, but the peer is first asked for the values that the copies would destroy. */
    public void contest(Fork.Own fork, Peer peer) {
        if (links.getOrDefault(peer, false)) {
            oweComparison(peer);
            disputes.beginContest(peer, new Disputes.Contest(fork, true));
        } else {
            found(fork);
        }
    }

    public void found(Fork fork) {
        Invariant.require(open == null, "%s is found while another is open", fork);
        open = fork instanceof Fork.Own own ? own.withOurs(uncopiedPartOf(own)) : fork;
        if (fork instanceof Fork.Own own && own.holder() != null) {
            // Before the copies are logged. After a crash they would make the originals look delivered and replaced.
            noteLacked(own);
            save();
        }
        if (fork instanceof Fork.Own own && isNew(own)) {
            env.report(new ReplicaEvent.ForkFound());
        }
        env.changed();
    }

    /**
     * For when the replica waits for nothing else, and a peer has all its writes.
     *
     * @param cutLog says whether all that is logged so far has left the log, from which a new store would be filled
     */
    public void review(BooleanSupplier cutLog) {
        if (!lacksWrites() && disputes.isEmpty()) {
            reissued = ClockMap.EMPTY;
            // Outside a scope, no record shows that a write has been copied.
            copied = copied.where(
                    last -> !env.store().scope().held().isAll() && new MadeWrites(env).madeTick(last.clock()) > 0);
            if (disputingTrains.isEmpty()) {
                new SetEnds(env).clear();
            }
            save();
        } else if (wantsNewStore() && cutLog.getAsBoolean() && env.storeHealth().damage() == null) {
            if (!overlaps(env.outbox().lastTags(), lacked)) {
                env.storeHealth()
                        .note(new StoreDamagedException("it lacks writes whose tags this replica has used twice"));
            } else if (!overlaps(unsettled.all().lastTags(), lacked)) {
                // They would wait for the later parcels of their segment, and fill the new store with the fork again.
                ClockMap forks = lacked;
                Runnable discard = () -> env.outbox()
                        .discard(entry -> entry.parcel()
                                .lastTags()
                                .where(last -> forks.headTick(last.clock()) == 0)
                                .isEmpty());
                env.runRetryable(Lane.COMMIT, "dropping a fork's parcels", discard, _ -> {});
            }
        }
    }

    /** Otherwise this replica's own set has been copied already. */
    boolean isNew(Fork.Own fork) {
        return !uncopiedPartOf(fork)
                .through(env.logged().tickOf(fork.ours().clock()))
                .isEmpty();
    }

    public boolean hasCopied(long clock) {
        return copied.headTick(clock) > 0;
    }

    /** @param isEnough see {@link ForkCopies#isEnough} */
    void noteReissued(Fork fork, boolean isEnough) {
        open = null;
        switch (fork) {
            case Fork.Repair repair -> repair.done().accept(isEnough);
            case Fork.Own own -> {
                TickSpan differing = own.differing();
                evidence.close(differing.clock());

                long copiedTick = Math.min(own.ours().lastTick(), env.logged().tickOf(differing.clock()));
                copied = copied.union(ClockMap.of(List.of(new Tag(differing.clock(), copiedTick))));
                if (own.holder() == null || wantsNewStore()) {
                    reissued = reissued.union(ClockMap.of(List.of(new Tag(differing.clock(), differing.lastTick()))));
                }
                if (!isEnough && own.mayCostStore()) {
                    noteLacked(own);
                }
            }
        }
        save();
    }

    private TickSpan uncopiedPartOf(Fork.Own fork) {
        TickSpan ours = fork.ours();
        return ours.after(Math.max(ours.afterTick(), copied.headTick(ours.clock())))
                .through(new SetEnds(env).endTick(fork.differing()));
    }

    private void noteLacked(Fork.Own own) {
        TickSpan differing = own.differing();
        long clock = differing.clock();
        // Until the first copies, the clock was only suspected as a whole.
        long knownTick = hasCopied(clock) && lacked.headTick(clock) > 0 ? lacked.headTick(clock) : Long.MAX_VALUE;
        lacked = lacked.where(first -> first.clock() != clock)
                .union(ClockMap.of(List.of(new Tag(clock, Math.min(knownTick, differing.afterTick() + 1)))));
        mayCostStore |= own.mayCostStore();
        holder = Objects.requireNonNullElse(own.holder(), holder);
    }

    private boolean isAbleDepot(Peer peer) {
        return peer.role() == Role.DEPOT && links.getOrDefault(peer, false);
    }

    private boolean cannotRepair() {
        Set<Boolean> sources = links.entrySet().stream()
                .filter(link -> !toRepairWith(link.getKey()).isEmpty())
                .map(Map.Entry::getValue)
                .collect(Collectors.toSet());
        return sources.isEmpty() ? !env.isDepot() && hasNoDepot() : !sources.contains(true);
    }

    private static boolean overlaps(ClockMap kept, ClockMap clocks) {
        return clocks.heads().stream().anyMatch(head -> kept.headTick(head.clock()) > 0);
    }

    private void save() {
        mayCostStore &= !lacked.isEmpty();
        var out = new ByteWriter();
        new FieldWriter(out)
                .value(REISSUED, reissued::writeTo)
                .value(COPIED, copied::writeTo)
                .value(LACKED, lacked::writeTo)
                .value(MAY_BE_SHADOWED, field -> field.bool(mayBeShadowed))
                .flag(MAY_COST_STORE, mayCostStore)
                .values(OWED, owedTo, (name, to) -> to.string(name))
                .value(PARKED, parkedRivals::writeTo)
                .value(HOLDER, field -> field.string(holder));
        boolean isNeeded =
                !copied.isEmpty() || !lacked.isEmpty() || mayBeShadowed || !owedTo.isEmpty() || !parkedRivals.isEmpty();
        if (isNeeded || env.outbox().root().get(KEY) != null) {
            env.outbox().root().stage(KEY, isNeeded ? out.toBytes() : null);
        }
    }
}
