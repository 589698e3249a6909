package tideline.sync.refill;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.base.disk.DiskFullException;
import tideline.clock.ClockMap;
import tideline.clock.TickSet;
import tideline.sync.commit.Confirmations;
import tideline.sync.commit.LostWrites;
import tideline.sync.commit.OutboxWriter;
import tideline.sync.commit.TrackedMap;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;
import tideline.sync.link.Session;
import tideline.sync.model.EndableWaits;
import tideline.sync.model.ReplicaEvent;

/**
 * Carries out an operator's word that the writes which the replica lacks are gone for good. On the loop.
 *
 * <ol>
 *   <li>Whatever the linked peers hold is {@linkplain LastFetch fetched}, and what lies beyond them is {@linkplain Gatherings gathered}.
 *   <li>Whatever can follow that is taken back from {@code salvage/}.
 *   <li>Once all that is readable, the roll call and the targets are given up.
 *   <li>The logs in {@code salvage/} are abandoned, so that no original comes back beside its copy.
 *   <li>The parked parcels are {@linkplain ParcelRescue freed} from what is gone.
 *   <li>The shown map is lowered to what the log holds. Nothing else ever lowers it.
 * </ol>
 *
 * After a crash before the last step the replica is still restoring, and the operator says it again.
 */
public final class LossAcceptance {
    private static final long RETRY_MILLIS = 1_000;

    private record Command(LastFetch fetch, TickSet parked, boolean isForced, boolean needsRescue, Runnable endWaits) {}

    private final Environment env;
    private final OutboxWriter outbox;
    private final LostWrites lost;
    private final SetAsideLogs setAside;
    private final Confirmations confirmations;
    private final CopyFinder copies;
    private final LateRemovals late;
    private final TrackedMap readable;
    private final Gatherings gatherings;
    private @Nullable Command waiting;
    private int underWay;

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
            CopyFinder copies,
            LateRemovals late,
            TrackedMap readable,
            Gatherings gatherings) {
        this.gatherings = gatherings;
        this.readable = readable;
        this.env = env;
        this.outbox = outbox;
        this.lost = lost;
        this.setAside = setAside;
        this.confirmations = confirmations;
        this.copies = copies;
        this.late = late;
    }

    public boolean isUnderWay() {
        return waiting != null || underWay > 0;
    }

    /**
     * Returns what is being given up, in words. It goes on until the peers have delivered and the disk has had room. It takes
     * the place of an earlier command that is still waiting for a peer, and waits for that peer too.
     */
    public List<String> accept(
            boolean isForced, List<Session> linked, Predicate<String> isRetired, EndableWaits waits) {
        TickSet parked = confirmations.parked().writes();
        var fetch = new LastFetch(env, parked, confirmations.parked().arrivedMillis(), linked, isRetired);
        if (waiting instanceof Command earlier) {
            fetch.takeOver(earlier.fetch, linked);
        }
        String proviso = fetch.holders().isEmpty()
                ? ""
                : ", but only once it has fetched what these peers hold: " + String.join(", ", fetch.holders());
        List<String> ofDamage = describe(parked.writeCount());
        List<String> givenUp = Stream.concat(ofDamage.stream(), waits.described().stream())
                .map(what -> what + proviso)
                .toList();
        givenUp.forEach(what -> env.report(new ReplicaEvent.LossAccepted(what)));
        if (givenUp.isEmpty()) {
            waits.end().run();
        } else {
            gatherings.begin();
        }
        waiting = givenUp.isEmpty() ? null : new Command(fetch, parked, isForced, !ofDamage.isEmpty(), waits.end());
        fetched = null;
        deliveredMillis = Long.MAX_VALUE;
        advance(() -> linked);
        return givenUp;
    }

    public void advance(Supplier<List<Session>> linked) {
        gatherings.advance(linked, isUnderWay() || !env.logged().covers(rescued));
        if (waiting instanceof Command command) {
            command.fetch.review(linked.get());
            if (!command.fetch.holders().isEmpty() || gatherings.isOwnOpen()) {
                fetched = null;
                deliveredMillis = Long.MAX_VALUE;
                return;
            }
            deliveredMillis = Math.min(deliveredMillis, env.nowMillis());
            if (!setAside.isDoneAsOf(deliveredMillis)) {
                return;
            }
            fetched = fetched == null ? env.newest() : fetched;
            if (fetched.heads().stream().allMatch(readable::covers)) {
                waiting = null;
                giveUp(command);
            }
        }
    }

    private void giveUp(Command command) {
        if (command.needsRescue) {
            underWay++;
            setAside.abandon(() -> rescue(command));
        }
        command.endWaits.run();
    }

    private List<String> describe(long parkedWrites) {
        List<String> givenUp = new ArrayList<>();
        if (!lost.lost().isEmpty()) {
            givenUp.add("at least %d of the writes that this disk held before it was damaged"
                    .formatted(Math.max(1, env.causalContext(env.newest()).countMissing(lost.lost()))));
        }
        if (parkedWrites > 0) {
            givenUp.add("what %d saved writes were waiting for, so that those can be shown".formatted(parkedWrites));
        }
        return givenUp;
    }

    private void rescue(Command command) {
        long chance = env.host().random().nextLong() ^ env.loop().wallMillis();
        Supplier<ParcelRescue.Result> work = () -> {
            outbox.catchUp();
            var rescue = new ParcelRescue(env, command.parked, command.isForced, chance);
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
