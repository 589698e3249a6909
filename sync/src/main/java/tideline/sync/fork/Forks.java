package tideline.sync.fork;

import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tideline.base.Invariant;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.FieldReader;
import tideline.base.bytes.FieldWriter;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.clock.TickSet;
import tideline.record.block.Block;
import tideline.store.api.StoreDamagedException;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;
import tideline.sync.metadata.SavedForks;
import tideline.sync.model.ReplicaEvent;

/**
 * A machine that is reverted together with its memory uses tags again, and that second set of writes is a <em>fork</em>.
 * No replica takes two writes with one tag, so the writer {@linkplain ForkCopies reissues} both sets under new clocks. If its
 * peer can no longer give it the first set, or copies cannot make the two alike, it replaces its store as well. On the loop.
 *
 * <pre>
 * (none)    -> open       a comparison has found other writes under some of this replica's tags
 * open      -> reissued   the copies are logged. This is saved, since a second copy could undo a delete of the first.
 * reissued  -> open       a caller showed the fork without the first set, and a depot has now been asked for that set
 * reissued  -> (none)     a peer has confirmed the clock's writes, and the store has been replaced if it had to be</pre>
 *
 * <p>An open fork is not saved. Nothing is confirmed meanwhile, so after a crash the next comparison finds it again.
 */
public final class Forks {
    private static final String KEY = "forks";
    private static final int REISSUED = 1;
    private static final int LACKED = 2;
    private static final int MAY_BE_SHADOWED = 3;
    private static final int UNVERIFIED = 4;
    private static final int CONFIRMED_BEFORE = 5;

    /**
     * @param differing ticks that name other writes at the peer. All of this replica's from there on are copied.
     * @param theirs copies of what stands of the peer's writes, under tags that mean nothing
     * @param lacksTheirs whether the peer could not give all of those
     * @param mayCostStore false if the peer is a caller, who may be a thief
     * @param untraced see {@link ShadowedWrites#findUntraced}
     * @param awaitsNewStore whether a new store will bring the peer's writes, so that only {@linkplain ForkCopies those at risk} are copied
     */
    public record Fork(
            TickSpan differing,
            List<Block> theirs,
            boolean lacksTheirs,
            boolean mayCostStore,
            TickSet untraced,
            boolean awaitsNewStore) {
        public Fork(TickSpan differing, List<Block> theirs, boolean lacksTheirs, boolean mayCostStore) {
            this(differing, theirs, lacksTheirs, mayCostStore, new TickSet(), false);
        }

        /** Such a fork names no ticks. The commit lane looks for its writes again, since clients may have replaced some. */
        public boolean isShadowed() {
            return differing.isEmpty();
        }

        /** Whether {@link #theirs} may be a thief's. */
        public boolean isOnCallersWord(Environment env) {
            return !mayCostStore && !isShadowed() && isOwn(env);
        }

        /** If not, two depots have found it among their {@link ParallelDeliveries}, and only the differing ticks are copied. */
        public boolean isOwn(Environment env) {
            return env.name().equals(env.lineage().writerOf(differing.clock()));
        }
    }

    private final Environment env;
    private final TickIndexer indexer;
    private final ParallelDeliveries parallel;
    private final ComparisonTurns turns;
    private @Nullable Fork open;

    /** For each forked clock, the last tick whose other write has been dealt with. */
    private ClockMap reissued = ClockMap.EMPTY;

    /** Likewise, the last whose other write this store lacks. */
    private ClockMap lacked = ClockMap.EMPTY;

    /** Likewise, the first whose other write a caller claims to hold but could not give, and that no depot has been asked about. */
    private ClockMap unverified = ClockMap.EMPTY;

    /** From a start with own writes that only the outbox has, until they are known not to be {@link ShadowedWrites}. */
    private boolean mayBeShadowed;

    /** Own writes that a peer had confirmed before that start. Since then, a peer may have confirmed mere tags. */
    private ClockMap confirmedBefore;

    private boolean isSeekingShadowed;

    public Forks(Environment env, ClockMap confirmed, SavedForks inMetadata) {
        this.env = env;
        indexer = new TickIndexer(env);
        parallel = new ParallelDeliveries(env);
        turns = new ComparisonTurns(env);
        confirmedBefore = confirmed;
        mayBeShadowed = env.outbox().lastTags().heads().stream()
                .anyMatch(last -> env.outbox().mayBeWrittenBy(env.name(), last.clock())
                        && !env.logged().covers(last));
        if (env.outbox().root().get(KEY) instanceof byte[] bytes) {
            var saved = new FieldReader(new ByteReader(bytes));
            reissued = saved.value(REISSUED, ClockMap::readFrom);
            lacked = saved.value(LACKED, ClockMap::readFrom);
            if (saved.value(MAY_BE_SHADOWED, ByteReader::bool)) {
                mayBeShadowed = true;
                confirmedBefore =
                        saved.optional(CONFIRMED_BEFORE, ClockMap::readFrom).orElse(confirmed);
            }
            unverified = saved.optional(UNVERIFIED, ClockMap::readFrom).orElse(ClockMap.EMPTY);
        } else {
            reissued = inMetadata.reissued();
            lacked = inMetadata.lacked();
            // A backup may have been restored under another name.
            unverified = inMetadata.unverified().writtenBy(env.name(), env.lineage());
        }
        // The log was cut, so it is set aside with the store. The store alone would not tell, since a crash sets it
        // back.
        save(reissued, lacked.headsIn(env.logged()));
    }

    public SavedForks saved() {
        return new SavedForks(reissued, lacked, unverified);
    }

    /** For the questions of all peers. */
    public TickIndexer indexer() {
        return indexer;
    }

    public ParallelDeliveries parallel() {
        return parallel;
    }

    public ComparisonTurns turns() {
        return turns;
    }

    /** Whether the store may lack one of the two sets, and will get it. */
    public boolean isRepairing() {
        return open != null
                || wantsNewStore()
                || mayBeShadowed
                || (hasUnverified() && !env.settings().peers().isEmpty());
    }

    /** Null unless one is waiting to be reissued. A peer's writes must wait too, or they could remove what has to be copied. */
    public @Nullable Fork open() {
        return open;
    }

    /** The last tick of a clock that need not be compared again, or 0. */
    public long reissuedTick(long clock) {
        return reissued.headTick(clock);
    }

    public boolean hasUnverified() {
        return !unverified.isEmpty();
    }

    /** The reissued ticks that must still be compared with a depot, since a caller's word never costs this replica its store. */
    public List<TickSpan> unverified() {
        return unverified.heads().stream()
                .map(first -> new TickSpan(first.clock(), first.tick() - 1, reissuedTick(first.clock())))
                .toList();
    }

    /** A depot has answered for the ticks of a clock up to this one. */
    public void noteVerified(Tag last) {
        if (unverified.headTick(last.clock()) > 0) {
            unverified = last.tick() < reissuedTick(last.clock())
                    ? unverified.union(ClockMap.of(List.of(new Tag(last.clock(), last.tick() + 1))))
                    : unverified.where(first -> first.clock() != last.clock());
            save(reissued, lacked);
        }
    }

    /** Whether the outbox must keep this replica's own parcels, though their tags are settled. */
    public boolean needsOwnParcels() {
        return mayBeShadowed;
    }

    /** Whether the store is to be replaced as soon as the outbox has released the fork. */
    public boolean wantsNewStore() {
        return !lacked.isEmpty();
    }

    /** Whether a peer would take the second set under tags whose first set only a new store will bring. It would never get the first. */
    public boolean wouldSpreadTo(Supplier<CausalContext> heldByPeer) {
        if (open != null && open.mayCostStore() && open.lacksTheirs()) {
            return !heldByPeer
                    .get()
                    .covers(open.differing().clock(), open.differing().lastTick());
        }
        return wantsNewStore() && !heldByPeer.get().covers(lacked);
    }

    /** For when a damaged replica shows all that it had shown. */
    public void seekShadowed() {
        if (mayBeShadowed && !isSeekingShadowed && open == null) {
            isSeekingShadowed = true;
            ClockMap confirmed = confirmedBefore;
            env.offloadRetryable(Lane.BULK, "checking parked writes", () -> findShadowed(confirmed), outcome -> {
                isSeekingShadowed = false;
                if (outcome.isPresent() && open == null) {
                    outcome.get().ifPresentOrElse(this::found, this::noteNoneShadowed);
                }
            });
        }
    }

    /** Blocks. */
    private Optional<Fork> findShadowed(ClockMap confirmed) {
        TickSet untraced = ShadowedWrites.findUntraced(env, confirmed);
        ShadowedWrites shadowed = ShadowedWrites.find(env, untraced);
        return shadowed.copies().isEmpty()
                ? Optional.empty()
                : Optional.of(new Fork(new TickSpan(shadowed.clock(), 0, 0), List.of(), false, false, untraced, false));
    }

    public void found(Fork fork) {
        Invariant.require(open == null, "%s is found while another is open", fork);
        open = fork;
        if (reissuedTick(fork.differing().clock()) == 0) {
            env.report(new ReplicaEvent.ForkFound());
        }
        env.changed();
    }

    /**
     * For when the replica is otherwise current, and a peer has all its writes.
     *
     * @param cutLog says whether all that is logged so far has left the log, from which a new store would be filled
     */
    public void review(BooleanSupplier cutLog) {
        if (lacked.isEmpty()) {
            if (!reissued.isEmpty() && unverified.isEmpty()) {
                save(ClockMap.EMPTY, ClockMap.EMPTY);
            }
        } else if (cutLog.getAsBoolean()
                && !hasParcelsOf(lacked)
                && env.storeHealth().damage() == null) {
            env.storeHealth().note(new StoreDamagedException("it lacks writes whose tags this replica has used twice"));
        }
    }

    /** @param leavesTrace see {@link ForkCopies#leavesTrace} */
    public void noteReissued(Fork fork, boolean leavesTrace) {
        open = null;
        if (fork.isShadowed()) {
            noteNoneShadowed();
            return;
        }
        if (!fork.isOwn(env)) {
            return;
        }
        TickSpan differing = fork.differing();
        ClockMap last = ClockMap.of(List.of(new Tag(differing.clock(), differing.lastTick())));
        boolean needsNewStore = fork.mayCostStore() && (fork.lacksTheirs() || leavesTrace);
        if (!fork.mayCostStore() && fork.lacksTheirs() && unverified.headTick(differing.clock()) == 0) {
            unverified = unverified.union(ClockMap.of(List.of(new Tag(differing.clock(), differing.afterTick() + 1))));
        }
        save(reissued.union(last), needsNewStore ? lacked.union(last) : lacked);
        if (fork.mayCostStore() && differing.afterTick() < unverified.headTick(differing.clock())) {
            noteVerified(new Tag(differing.clock(), differing.lastTick()));
        }
    }

    private void noteNoneShadowed() {
        mayBeShadowed = false;
        save(reissued, lacked);
    }

    private boolean hasParcelsOf(ClockMap clocks) {
        ClockMap kept = env.outbox().lastTags();
        return clocks.heads().stream().anyMatch(head -> kept.headTick(head.clock()) > 0);
    }

    private void save(ClockMap nowReissued, ClockMap nowLacked) {
        reissued = nowReissued;
        lacked = nowLacked;
        var out = new ByteWriter();
        new FieldWriter(out)
                .value(REISSUED, reissued::writeTo)
                .value(LACKED, lacked::writeTo)
                .value(MAY_BE_SHADOWED, field -> field.bool(mayBeShadowed))
                .value(UNVERIFIED, unverified::writeTo)
                .value(CONFIRMED_BEFORE, confirmedBefore::writeTo);
        boolean isNeeded = !reissued.isEmpty() || mayBeShadowed;
        if (isNeeded || env.outbox().root().get(KEY) != null) {
            env.outbox().root().stage(KEY, isNeeded ? out.toBytes() : null);
        }
    }
}
