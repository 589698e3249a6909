package tideline.sync.refill;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.TickSet;
import tideline.clock.WallTime;
import tideline.sync.commit.Confirmations;
import tideline.sync.commit.LostWrites;
import tideline.sync.commit.OutboxWriter;
import tideline.sync.host.Environment;
import tideline.sync.host.FeatureLevel;
import tideline.sync.host.Lane;
import tideline.sync.model.ReplicaEvent;

/**
 * Carries out an operator's word that the writes which the replica lacks are gone for good. On the loop.
 *
 * <ol>
 *   <li>The logs in {@code salvage/} are abandoned, so that no original comes back beside its copy.
 *   <li>The parked blind writes are outlined, for the {@link LateRemovals} that are due if the operator was wrong.
 *   <li>The parked parcels are {@linkplain ParcelRescue freed} from what is gone.
 *   <li>The shown map is lowered to what the log holds. Nothing else ever lowers it.
 * </ol>
 *
 * After a crash before the last step the replica is still restoring, and the operator says it again.
 */
public final class LossAcceptance {
    private static final long RETRY_MILLIS = 1_000;

    private record Outcome(ParcelRescue.Result rescued, ClockMap former) {}

    private final Environment env;
    private final OutboxWriter outbox;
    private final LostWrites lost;
    private final SetAsideLogs setAside;
    private final Confirmations confirmations;
    private final LateRemovals lateRemovals;
    private int underWay;
    private List<String> lastRescue = List.of();

    public LossAcceptance(
            Environment env,
            OutboxWriter outbox,
            LostWrites lost,
            SetAsideLogs setAside,
            Confirmations confirmations,
            LateRemovals lateRemovals) {
        this.lateRemovals = lateRemovals;
        this.env = env;
        this.outbox = outbox;
        this.lost = lost;
        this.setAside = setAside;
        this.confirmations = confirmations;
    }

    public boolean isUnderWay() {
        return underWay > 0;
    }

    /** What the last acceptance has given up for the parked writes, in words, once it is over. */
    public List<String> lastRescue() {
        return lastRescue;
    }

    /**
     * Returns what else is being given up, in words. It goes on until the disk has had room.
     *
     * @param finishedWriters those that have nothing more to deliver or to reissue
     */
    public List<String> accept(boolean isForced, List<String> finishedWriters) {
        // The write that opened a clock, and named its writer, may be among those that are lost.
        LongPredicate isOrphaned = clock -> isForced
                || (env.lineage().writerOf(clock) instanceof String writer
                        ? finishedWriters.contains(writer)
                        : finishedWriters.stream().anyMatch(name -> Clock.isBound(clock, name)));
        lastRescue = List.of();
        List<String> givenUp = new ArrayList<>();
        if (!lost.lost().isEmpty()) {
            givenUp.add("at least %d of the writes that this disk held before it was damaged"
                    .formatted(Math.max(1, env.causalContext(env.newest()).countMissing(lost.lost()))));
        }
        givenUp.forEach(what -> env.report(new ReplicaEvent.LossAccepted(what)));
        if (!givenUp.isEmpty() || !confirmations.parked().writes().isEmpty()) {
            underWay++;
            long outboxEnd = env.outbox().end();
            setAside.abandon(arePrinted -> rescue(isOrphaned, outboxEnd, arePrinted));
        }
        return givenUp;
    }

    private static List<String> inWords(ParcelRescue.Result result) {
        List<String> words = new ArrayList<>();
        long shown = result.freed() + result.reissued().writeCount();
        if (shown > 0) {
            words.add("what %d saved writes were waiting for, so that those can be shown".formatted(shown));
        }
        if (result.left() > 0) {
            words.add(
                    ("nothing for %d parked writes of other writers, which stay hidden. Run this on each of those writers, or"
                                    + " retire it, and then on one depot; or else add --force")
                            .formatted(result.left()));
        }
        for (String train : result.suspects()) {
            words.add(
                    ("nothing for the writes of %s that remove unknown values, which stay hidden with all that follow them. If it"
                                    + " was not stolen, run `tideline accept-loss --trust %s` here")
                            .formatted(train, train));
        }
        return words;
    }

    private void rescue(LongPredicate isOrphaned, long outboxEnd, boolean arePrinted) {
        long chance = env.host().random().nextLong() ^ env.loop().wallMillis();
        WallTime now = env.fleetTime()
                .stampTime(env.outbox()::highestStamp)
                .allowingSubstamps(FeatureLevel.reached(env) >= FeatureLevel.ORIGINS);
        TickSet parked = confirmations.parked().writes();
        Supplier<Outcome> work = () -> {
            outbox.catchUp();
            ClockMap former = lateRemovals.saveOutlines(lost.lost(), now);
            ParcelRescue.Result result = new ParcelRescue(env, isOrphaned, outboxEnd, arePrinted, chance)
                    .run(parked, parked.minus(confirmations.parked().withoutLoggedElsewhere(parked)));
            confirmations.forgetDiscarded(result.discarded());
            env.outbox().lowerShown(env.newest());
            lost.giveUp(result.own());
            return new Outcome(result, former);
        };
        env.offloadRetryable(Lane.COMMIT, "accepting the loss", work, done -> {
            if (done.orElse(null) instanceof Outcome(ParcelRescue.Result result, ClockMap former)) {
                lateRemovals.await(former);
                lastRescue = inWords(result);
                underWay--;
                env.report(new ReplicaEvent.ParcelsRescued(
                        result.freed(), result.reissued().writeCount(), result.left()));
                env.changed();
            } else {
                env.loop().schedule(RETRY_MILLIS, () -> rescue(isOrphaned, outboxEnd, arePrinted));
            }
        });
    }
}
