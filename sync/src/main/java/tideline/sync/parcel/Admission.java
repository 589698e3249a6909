package tideline.sync.parcel;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.TickSet;
import tideline.log.outbox.Parcel;
import tideline.record.Merge;
import tideline.record.block.Block;
import tideline.sync.commit.GroupCommitter;
import tideline.sync.commit.RemoteBatch;
import tideline.sync.commit.Removals;
import tideline.sync.custody.Confirmations;
import tideline.sync.custody.ParkedParcels;
import tideline.sync.custody.ParkedParcels.Parked;
import tideline.sync.fork.Forks;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.parcel.AdmissionPass.Admissible;
import tideline.sync.refill.CopyFinder;
import tideline.sync.wire.ParcelMessage.Unsettled;

/**
 * Logs parked parcels once the log holds their needs, a few megabytes at a time. A blind parcel waits until the store
 * shows its needs, and is logged with its {@link Removals}. On the loop.
 *
 * <pre>
 * Waiting -> Reading    there are parked parcels, and they or the log have changed
 * Reading -> Logging    the pass has found some that can be admitted
 * Reading -> Waiting    it has found none
 * Logging -> Waiting    the last of them is logged or refused</pre>
 */
public final class Admission {
    /** Between passes that find nothing. A backlog moves the log all the time. */
    private static final long REST_MILLIS = 100;

    /** A parcel that the log refuses is never dropped, since a reverted machine refuses its own until it changes clocks. */
    private static final long RETRY_REFUSED_MILLIS = 10_000;

    /** A depot that is short of cores can take seconds over one pass. One that takes longer may have a full or stalled disk. */
    private static final long LONGEST_PASS_MILLIS = 5_000;

    private static final int READS_IN_A_PASS = 4;

    private sealed interface Phase {}

    /** @param judged the log's map at the last pass, or null if there is more to look at in any case */
    private record Waiting(@Nullable ClockMap judged, long untilMillis) implements Phase {}

    private record Reading() implements Phase {}

    /** Each is the origin of its own deliveries, so that a refusal stops only those that may need the refused parcel. */
    private static final class Logging implements Phase, RemoteBatch.Origin {
        boolean hasRefusal;
        int deliveries;

        @Override
        public boolean isClosed() {
            return false;
        }

        @Override
        public boolean isFromPeer() {
            return true;
        }
    }

    private final Environment env;
    private final GroupCommitter committer;
    private final Confirmations confirmations;
    private final Forks forks;
    private final CopyFinder copies;
    private final ParkedParcels parked;
    private Phase phase = new Waiting(null, Long.MIN_VALUE);
    private long judgedRevision;
    private ClockMap judgedReadable = ClockMap.EMPTY;
    private TickSet blocked = new TickSet();
    private long busyUntilMillis = Long.MIN_VALUE;

    public Admission(
            Environment env,
            GroupCommitter committer,
            Confirmations confirmations,
            ParkedParcels parked,
            Forks forks,
            CopyFinder copies) {
        this.env = env;
        this.committer = committer;
        this.confirmations = confirmations;
        this.parked = parked;
        this.forks = forks;
        this.copies = copies;
    }

    /** The parked writes that the last whole pass could not admit, however many others it did. */
    TickSet blocked() {
        return blocked;
    }

    /** The parked writes that only wait their turn. Every depot that was sent them would do the same work again. */
    TickSet queued() {
        return env.nowMillis() < busyUntilMillis ? parked.writes().minus(blocked) : new TickSet();
    }

    public void advance() {
        if (parked.isEmpty() || forks.open() != null) {
            return;
        }
        if (phase instanceof Waiting(ClockMap judged, long untilMillis)
                && env.nowMillis() >= untilMillis
                && (judgedRevision != parked.revision()
                        || !env.newest().equals(judged)
                        || !env.store().applied().equals(judgedReadable))) {
            pass();
        }
    }

    private void pass() {
        phase = new Reading();
        busyUntilMillis = env.nowMillis() + LONGEST_PASS_MILLIS;
        judgedRevision = parked.revision();
        // The store first, so that it has nothing beyond the log but a snapshot.
        judgedReadable = env.store().applied();
        ClockMap judged = env.newest();
        CausalContext readable = env.causalContext(judgedReadable.headsIn(env.logged()));
        CausalContext held = env.causalContext(judged);
        TickSet writes = parked.writes();
        List<Parked> candidates = parked.dueAt(env.nowMillis());
        var pass = new AdmissionPass(
                env.outbox(),
                this::mayAdmit,
                held,
                readable,
                (long) READS_IN_A_PASS * env.tuning().readBytes());
        env.loop().offload(Lane.BULK, () -> pass.run(candidates), result -> {
            if (result.isWhole()) {
                blocked = writes.minus(held).minus(readable);
            }
            if (result.admissible().isEmpty() && result.blind().isEmpty()) {
                phase = new Waiting(judged, env.nowMillis() + REST_MILLIS);
                env.loop().schedule(REST_MILLIS, env::changed);
            } else {
                log(result.admissible(), result.blind(), !result.isWhole());
            }
        });
    }

    /** A scoped train cannot tell what a blind write replaces outside its scope, so it leaves that to a depot. No depot has
     * a parcel that was freed here, and a value that it fails to replace only stays as a conflict. From any thread.
     */
    private boolean mayAdmit(Parcel parcel) {
        return !(env.isScoped() && parcel.isBlind() && !parcel.lacksNeeds())
                || parcel.blocks().stream()
                        .flatMap(block -> block.writes().stream())
                        .allMatch(write -> write.merge() == Merge.LATEST
                                || env.store().scope().contains(write.key()));
    }

    private void log(List<Admissible> admissible, List<Admissible> blind, boolean hasMore) {
        var logging = new Logging();
        logging.deliveries = admissible.size() + (blind.isEmpty() ? 0 : 1);
        phase = logging;
        for (Admissible next : admissible) {
            committer.deliver(new RemoteBatch(
                    logging,
                    next.parcel().blocks(),
                    Unsettled.NONE,
                    hasMore,
                    outcome -> conclude(logging, next, outcome)));
        }
        if (!blind.isEmpty()) {
            List<Parcel> parcels = blind.stream().map(Admissible::parcel).toList();
            List<Block> blocks =
                    parcels.stream().flatMap(parcel -> parcel.blocks().stream()).toList();
            committer.deliverBlind(
                    new RemoteBatch(
                            logging,
                            blocks,
                            Unsettled.NONE,
                            false,
                            outcome -> conclude(logging, blind.getFirst(), outcome)),
                    Removals.of(parcels, env, copies::copiesOf));
        }
    }

    private void conclude(Logging logging, Admissible admitted, RemoteBatch.Outcome outcome) {
        if (--logging.deliveries == 0) {
            phase = new Waiting(null, Long.MIN_VALUE);
        }
        switch (outcome) {
            case RemoteBatch.Logged(List<Block> fresh, long duplicates, long _) -> {
                env.counters().countReceived(fresh, duplicates);
                confirmations.admitted(confirmations.ownPartOf(fresh));
            }
            case RemoteBatch.Rejected(String reason) -> {
                busyUntilMillis = Long.MIN_VALUE;
                if (!logging.hasRefusal) {
                    logging.hasRefusal = true;
                    admitted.parked().putOffUntil(env.nowMillis() + RETRY_REFUSED_MILLIS);
                    env.report(new ReplicaEvent.Refused("a parked parcel", reason));
                }
            }
        }
    }
}
