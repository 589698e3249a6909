package tideline.sync.refill;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.base.disk.DiskFullException;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.clock.TickSet;
import tideline.sync.commit.TrackedMap;
import tideline.sync.custody.Confirmations;
import tideline.sync.custody.LostWrites;
import tideline.sync.custody.OutboxWriter;
import tideline.sync.custody.ParkedParcels;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;
import tideline.sync.link.Session;
import tideline.sync.model.EndableWaits;
import tideline.sync.model.LossOutcome;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.model.Wait;
import tideline.sync.state.StateMemory;

/**
 * Carries out an operator's word that the writes which the replica lacks are gone for good. On the loop.
 *
 * <ol>
 *   <li>Whatever the linked peers hold is {@linkplain LastFetch fetched}, and what lies beyond them is {@linkplain Gatherings
 *       gathered}, in rounds until each of the {@link PossibleHolders} has been heard.
 *   <li>Whatever can follow that is taken back from {@code salvage/}.
 *   <li>Once all that is readable, the roll call and the targets are given up.
 *   <li>The logs in {@code salvage/} are abandoned, so that no original comes back beside its copy.
 *   <li>The parked parcels are {@linkplain ParcelRescue freed} from what is gone.
 *   <li>The shown map is lowered to what the log holds. Nothing else ever lowers it.
 * </ol>
 *
 * The operator can do without a member for the first three steps, which a returning write undoes. A copy cannot be undone,
 * so the rest waits for every member that is not retired.
 *
 * <p>After a crash before the last step the replica is still restoring, and the operator says it again.
 */
public final class LossAcceptance {
    private static final long RETRY_MILLIS = 1_000;

    /** Each round asks the whole fleet, and a train may stay away for days. */
    private static final long LONGEST_PAUSE_MILLIS = 30_000;

    /** Between looks for retirements, since each goes through the roster. */
    private static final long REVIEW_MILLIS = 1_000;

    private static final int MOST_LISTED = 20;

    private static final class Command {
        final LastFetch fetch;
        final PossibleHolders holders;
        final TickSet parked;
        final boolean isForced;
        final Set<String> without;
        final boolean needsRescue;

        /** Null once they have been ended. */
        @Nullable
        Runnable endWaits;

        /** Whether some round has ended without all the members. */
        boolean wasHeldUp;

        /** Whether the last round has left no member that its next step waits for. */
        boolean isCleared;

        long pauseMillis = RETRY_MILLIS;

        /** Null unless it is between two rounds. */
        @Nullable
        Long nextRoundMillis;

        Command(
                LastFetch fetch,
                PossibleHolders holders,
                TickSet parked,
                boolean isForced,
                Set<String> without,
                boolean needsRescue) {
            this.fetch = fetch;
            this.holders = holders;
            this.parked = parked;
            this.isForced = isForced;
            this.without = without;
            this.needsRescue = needsRescue;
        }
    }

    private final Environment env;
    private final OutboxWriter outbox;
    private final LostWrites lost;
    private final SetAsideLogs setAside;
    private final Confirmations confirmations;
    private final ParkedParcels parkedParcels;
    private final CopyFinder copies;
    private final LateRemovals late;
    private final TrackedMap readable;
    private final Gatherings gatherings;
    private final StateMemory memory;
    private @Nullable Command waiting;
    private int underWay;
    private long reviewMillis;
    private volatile List<String> unheard = List.of();

    /** This replica's own writes as the last command left them, with its copies. */
    private ClockMap rescued = ClockMap.EMPTY;

    /** When the peers had delivered, or the greatest long. */
    private long deliveredMillis = Long.MAX_VALUE;

    /** The log's map once {@code salvage/} had delivered too, which readers have yet to see. */
    private @Nullable ClockMap fetched;

    public LossAcceptance(
            Environment env,
            OutboxWriter outbox,
            LostWrites lost,
            SetAsideLogs setAside,
            Confirmations confirmations,
            ParkedParcels parkedParcels,
            CopyFinder copies,
            LateRemovals late,
            TrackedMap readable,
            Gatherings gatherings,
            StateMemory memory) {
        this.memory = memory;
        this.gatherings = gatherings;
        this.readable = readable;
        this.env = env;
        this.outbox = outbox;
        this.lost = lost;
        this.setAside = setAside;
        this.confirmations = confirmations;
        this.parkedParcels = parkedParcels;
        this.copies = copies;
        this.late = late;
    }

    public boolean isUnderWay() {
        return waiting != null || underWay > 0;
    }

    /** The members that hold a command up, sorted. From any thread, as is the next. */
    public List<String> unheard() {
        return unheard;
    }

    public List<Wait> waits() {
        List<String> names = unheard;
        return names.stream()
                .limit(MOST_LISTED)
                .map(name -> Wait.forUnheard(name, names.size()))
                .toList();
    }

    /**
     * The command goes on until the members have delivered and the disk has had room. It takes the place of an earlier one
     * that is still waiting, and keeps the members that that one has heard.
     *
     * @param without the members whose writes the operator will do without until they return
     */
    public LossOutcome accept(boolean isForced, Set<String> without, List<Session> linked) {
        if (without.stream().sorted().filter(name -> !isKnown(name)).findFirst().orElse(null) instanceof String name) {
            return new LossOutcome.UnknownMember(name);
        }
        if (!isForced && setAside.holdUnprintedWrites()) {
            return new LossOutcome.SalvageUnprinted();
        }
        // A member that has been heard has said nothing of the writes that were parked later, so the two go together.
        Command heldUp = waiting instanceof Command earlier && earlier.wasHeldUp ? earlier : null;
        TickSet parked = heldUp == null ? parkedParcels.writes() : heldUp.parked;
        var fetch = new LastFetch(
                env,
                parked,
                parkedParcels.arrivedMillis(),
                linked,
                name -> without.contains(name) || memory.roster().isRetired(name));
        if (waiting instanceof Command earlier) {
            fetch.takeOver(earlier.fetch, linked);
        }
        String proviso = fetch.holders().isEmpty()
                ? ""
                : ", but only once it has fetched what these peers hold: " + String.join(", ", fetch.holders());
        EndableWaits waits = memory.endableWaits();
        List<String> ofDamage = describe(parked.writeCount());
        List<String> givenUp = Stream.concat(ofDamage.stream(), waits.described().stream())
                .map(what -> what + proviso)
                .toList();
        givenUp.forEach(what -> env.report(new ReplicaEvent.LossAccepted(what)));
        if (givenUp.isEmpty()) {
            waits.end().run();
            waiting = null;
        } else {
            var holders = heldUp == null ? new PossibleHolders(env.name(), memory) : heldUp.holders;
            var command = new Command(fetch, holders, parked, isForced, without, !ofDamage.isEmpty());
            command.endWaits = waits.end();
            command.wasHeldUp = heldUp != null;
            waiting = command;
            gatherings.begin();
        }
        unheard = List.of();
        startFetchingAfresh();
        advance(() -> linked);
        return new LossOutcome.Begun(givenUp);
    }

    public void advance(Supplier<List<Session>> linked) {
        boolean isTakingTurn = underWay > 0 || (waiting != null && waiting.nextRoundMillis == null);
        gatherings.advance(linked, isTakingTurn || !env.logged().covers(rescued), heard -> {
            if (waiting instanceof Command command) {
                command.holders.add(heard);
            }
        });
        if (!(waiting instanceof Command command)) {
            return;
        }
        if (command.nextRoundMillis instanceof Long millis) {
            resumeIfDue(command, millis);
            return;
        }
        command.fetch.review(linked.get());
        if (gatherings.isOwnOpen()) {
            command.isCleared = false;
            startFetchingAfresh();
        } else if (!command.isCleared && !blockersOf(command).isEmpty()) {
            pause(command);
        } else {
            command.isCleared = true;
            unheard = List.of();
            if (!command.fetch.holders().isEmpty()) {
                startFetchingAfresh();
            } else if (isAllReadable()) {
                giveUp(command);
            }
        }
    }

    private boolean isKnown(String name) {
        return memory.roster().knows(name)
                || memory.roster().isAnybodysContact(name)
                || memory.unrecordedPeers().contains(name);
    }

    /** The members that its next step waits for. */
    private List<String> blockersOf(Command command) {
        Set<String> all = command.holders.unheard();
        if (command.endWaits == null || all.isEmpty()) {
            return List.copyOf(all);
        }
        Predicate<String> hasAnswered = memory.answeredRollCall();
        return all.stream()
                .filter(name -> !command.without.contains(name) && !hasAnswered.test(name))
                .toList();
    }

    private void pause(Command command) {
        boolean isNews = unheard.isEmpty();
        unheard = blockersOf(command);
        if (isNews) {
            waits().stream().limit(1).forEach(wait -> env.report(new ReplicaEvent.Waiting(wait)));
        }
        command.wasHeldUp = true;
        command.isCleared = false;
        command.nextRoundMillis = env.nowMillis() + command.pauseMillis;
        command.pauseMillis = Math.min(LONGEST_PAUSE_MILLIS, 2 * command.pauseMillis);
        reviewMillis = env.nowMillis() + REVIEW_MILLIS;
        startFetchingAfresh();
    }

    /** Even if the last member has been retired, it takes another round, in which commands on other replicas take turns. */
    private void resumeIfDue(Command command, long nextRoundMillis) {
        if (env.nowMillis() >= reviewMillis) {
            reviewMillis = env.nowMillis() + REVIEW_MILLIS;
            unheard = blockersOf(command);
        }
        if (unheard.isEmpty() || env.nowMillis() >= nextRoundMillis) {
            command.nextRoundMillis = null;
            gatherings.begin();
        }
    }

    private void startFetchingAfresh() {
        fetched = null;
        deliveredMillis = Long.MAX_VALUE;
    }

    private boolean isAllReadable() {
        deliveredMillis = Math.min(deliveredMillis, env.nowMillis());
        if (!setAside.isDoneAsOf(deliveredMillis)) {
            return false;
        }
        fetched = fetched == null ? env.newest() : fetched;
        return fetched.heads().stream().allMatch(readable::covers);
    }

    private void giveUp(Command command) {
        Runnable endWaits = command.endWaits;
        command.endWaits = null;
        boolean areAllHeard = command.holders.unheard().isEmpty();
        if (!areAllHeard
                && !describe(command.parked.minus(env.logged()).writeCount()).isEmpty()) {
            pause(command);
        } else {
            waiting = null;
            if (areAllHeard && command.needsRescue) {
                underWay++;
                setAside.abandon(() -> rescue(command));
            }
        }
        if (endWaits != null) {
            endWaits.run();
        }
    }

    private List<String> describe(long parkedWrites) {
        List<String> givenUp = new ArrayList<>();
        if (!lost.lost().isEmpty()) {
            givenUp.add("at least %d of the writes that this disk held before it was damaged"
                    .formatted(Math.max(1, env.causalContext(env.newest()).countMissing(lost.lost()))));
        }
        if (givenUp.isEmpty() && setAside.mayStillGiveWritesBack()) {
            givenUp.add("what the writes in salvage/ were waiting for, so that those can be imported");
        }
        if (parkedWrites > 0) {
            givenUp.add("what %d saved writes were waiting for, so that those can be shown".formatted(parkedWrites));
        }
        return givenUp;
    }

    private void rescue(Command command) {
        long chance = env.host().random().nextLong() ^ env.loop().wallMillis();
        // No import may copy a parked write, and a second command could no longer tie it to the writes that replaced
        // it.
        boolean awaitsImport = setAside.awaitedChore().isPresent();
        Predicate<Tag> isForced =
                awaitsImport && !command.isForced ? setAside.abandonedWrites() : _ -> command.isForced;
        Supplier<ParcelRescue.Result> work = () -> {
            outbox.catchUp();
            var rescue = new ParcelRescue(env, command.parked, isForced, chance);
            ParcelRescue.Result result;
            try {
                result = rescue.run(copies, late);
            } catch (DiskFullException full) {
                confirmations.forgetDiscarded(rescue.made());
                throw full;
            }
            confirmations.forgetDiscarded(result.reissued());
            env.outbox().lowerShown(env.newest());
            lost.giveUp(result.own());
            return result;
        };
        env.offloadRetryable(Lane.COMMIT, "accepting the loss", work, done -> {
            if (done.orElse(null) instanceof ParcelRescue.Result result) {
                underWay--;
                rescued = result.own();
                late.watchNewDebts();
                env.report(new ReplicaEvent.ParcelsRescued(
                        result.freed(), result.reissued().writeCount(), result.left()));
                env.changed();
            } else {
                env.loop().schedule(RETRY_MILLIS, () -> rescue(command));
            }
        });
    }
}
