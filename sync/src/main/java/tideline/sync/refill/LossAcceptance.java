package tideline.sync.refill;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import tideline.sync.commit.Confirmations;
import tideline.sync.commit.LostWrites;
import tideline.sync.commit.OutboxWriter;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;
import tideline.sync.model.ReplicaEvent;

/**
 * Carries out an operator's word that the writes which the replica lacks are gone for good. On the loop.
 *
 * <ol>
 *   <li>The logs in {@code salvage/} are abandoned, so that no original comes back beside its copy.
 *   <li>The parked parcels are {@linkplain ParcelRescue freed} from what is gone.
 *   <li>The shown map is lowered to what the log holds. Nothing else ever lowers it.
 * </ol>
 *
 * After a crash before the last step the replica is still restoring, and the operator says it again.
 */
public final class LossAcceptance {
    private static final long RETRY_MILLIS = 1_000;

    private final Environment env;
    private final OutboxWriter outbox;
    private final LostWrites lost;
    private final SetAsideLogs setAside;
    private final Confirmations confirmations;
    private int underWay;

    public LossAcceptance(
            Environment env, OutboxWriter outbox, LostWrites lost, SetAsideLogs setAside, Confirmations confirmations) {
        this.env = env;
        this.outbox = outbox;
        this.lost = lost;
        this.setAside = setAside;
        this.confirmations = confirmations;
    }

    public boolean isUnderWay() {
        return underWay > 0;
    }

    /** Returns what is being given up, in words. It goes on until the disk has had room. */
    public List<String> accept(boolean isForced) {
        List<String> givenUp = new ArrayList<>();
        if (!lost.lost().isEmpty()) {
            givenUp.add("at least %d of the writes that this disk held before it was damaged"
                    .formatted(Math.max(1, env.causalContext(env.newest()).countMissing(lost.lost()))));
        }
        long parkedWrites = confirmations.parked().writes().writeCount();
        if (parkedWrites > 0) {
            givenUp.add("what %d saved writes were waiting for, so that those can be shown".formatted(parkedWrites));
        }
        givenUp.forEach(what -> env.report(new ReplicaEvent.LossAccepted(what)));
        if (!givenUp.isEmpty()) {
            underWay++;
            setAside.abandon(arePrinted -> rescue(isForced, arePrinted));
        }
        return givenUp;
    }

    private void rescue(boolean isForced, boolean arePrinted) {
        long chance = env.host().random().nextLong() ^ env.loop().wallMillis();
        Supplier<ParcelRescue.Result> work = () -> {
            outbox.catchUp();
            ParcelRescue.Result result = new ParcelRescue(env, isForced, arePrinted, chance).run();
            confirmations.forgetDiscarded(result.reissued());
            env.outbox().lowerShown(env.newest());
            lost.giveUp(result.own());
            return result;
        };
        env.offloadRetryable(Lane.COMMIT, "accepting the loss", work, done -> {
            if (done.orElse(null) instanceof ParcelRescue.Result result) {
                underWay--;
                env.report(new ReplicaEvent.ParcelsRescued(
                        result.freed(), result.reissued().writeCount(), result.left()));
                env.changed();
            } else {
                env.loop().schedule(RETRY_MILLIS, () -> rescue(isForced, arePrinted));
            }
        });
    }
}
