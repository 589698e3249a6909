package tideline.sync.commit;

import java.util.ArrayList;
import java.util.List;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.clock.CausalContext;
import tideline.clock.Tag;
import tideline.sync.host.Environment;
import tideline.sync.host.FeatureLevel;

/**
 * This replica's clocks that a clean stop has closed, in a fleet where a thief can still forge snapshots. Peers may hold ticks
 * of an earlier run that this disk lacks, because it may have been rolled back. But an image of a stopped replica has all that
 * its clocks ever wrote, so a claim beyond the end of a closed clock is forged. They are kept in the outbox's root, which
 * outlives damage to the log and the store, and is in no backup. Thread-safe.
 */
public final class ClosedClocks {
    private static final String KEY = "closed-clocks";

    /** These fit in the spare room of the root. */
    private static final int MOST_REMEMBERED = 64;

    /** @param revocations their digest as the clock's run began */
    private record Closed(Tag last, long revocations) {
        void writeTo(ByteWriter out) {
            out.fixedLong(last.clock()).varLong(last.tick()).fixedLong(revocations);
        }

        static Closed readFrom(ByteReader in) {
            return new Closed(new Tag(in.fixedLong(), in.varLong()), in.fixedLong());
        }
    }

    private final Environment env;
    private final long revocationsAtStart;

    /** Oldest first. */
    private final List<Closed> earlier;

    ClosedClocks(Environment env) {
        this.env = env;
        revocationsAtStart = env.host().revocations().digest();
        earlier = env.outbox().root().get(KEY) instanceof byte[] saved
                ? new ByteReader(saved).list(Closed::readFrom)
                : List.of();
    }

    /** Whether a snapshot may have been forged during this run, by a thief who has since been revoked. */
    public boolean suspectsThisRun() {
        return mayMeetForgeries() && isAnyRevokedSince(revocationsAtStart);
    }

    /**
     * The last tags of the closed clocks of which these writes claim more, oldest first. A machine that was reverted with its
     * memory can close a clock too early, so this also takes a revocation since that clock's run began.
     */
    public List<Tag> overclaimedBy(CausalContext claimed) {
        return earlier.stream()
                .filter(closed -> isAnyRevokedSince(closed.revocations))
                .map(Closed::last)
                .filter(last -> claimed.covers(last.clock(), last.tick() + 1))
                .toList();
    }

    /** Stages the clocks of this run. On the commit lane, so that no commit is using one. */
    public void noteStop() {
        if (!mayMeetForgeries()) {
            return;
        }
        env.reviewRunningClock();
        List<Closed> all = new ArrayList<>(earlier);
        env.runningClock().closeAll().forEach(last -> all.add(new Closed(last, revocationsAtStart)));
        if (all.size() > earlier.size()) {
            var out = new ByteWriter();
            out.list(all.subList(Math.max(0, all.size() - MOST_REMEMBERED), all.size()), Closed::writeTo);
            env.outbox().root().stage(KEY, out.toBytes());
        }
    }

    private boolean mayMeetForgeries() {
        return env.signatures() != null && FeatureLevel.reached(env) < FeatureLevel.SIGNED;
    }

    private boolean isAnyRevokedSince(long digest) {
        return env.host().revocations().digest() != digest;
    }
}
