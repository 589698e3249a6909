package tideline.server.api.mirror;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.record.range.RangeSet;
import tideline.server.api.call.BlockingReplica;
import tideline.server.api.call.Call;
import tideline.server.api.call.GivenUpWrites;
import tideline.server.http.Problem;

/** Decides whether a client's copy is an earlier state of this replica's records, and waits if it is a later one. Thread-safe. */
final class CheckpointCheck {
    private static final Duration RECHECK = Duration.ofSeconds(1);

    /** A peer's word that it has a write may be on its way still, when a client comes from that peer. */
    private static final Duration CONFIRMING = Duration.ofSeconds(2);

    private final BlockingReplica replica;
    private final Lineage lineage;
    private final String name;
    private final HeadWrites headWrites;
    private final GivenUpWrites givenUp;

    CheckpointCheck(BlockingReplica replica, String name, HeadWrites headWrites, GivenUpWrites givenUp) {
        this.replica = replica;
        this.lineage = replica.storage().lineage();
        this.name = name;
        this.headWrites = headWrites;
        this.givenUp = givenUp;
    }

    /**
     * False if the client must start again.
     *
     * @throws Problem if the replica is still behind the checkpoint at the call's timeout
     */
    boolean canResume(SyncCheckpoint checkpoint, RangeSet ranges, Call call) throws IOException {
        // Also for another scope, whose new copy would otherwise take the client back in time.
        return awaitShown(checkpoint.map(), call)
                && checkpoint.scope() == SyncCheckpoint.scopeOf(ranges)
                && !mayBeForked(checkpoint, ranges, call);
    }

    private boolean awaitShown(ClockMap map, Call call) throws IOException {
        long deadlineNanos = System.nanoTime() + call.timeout().toNanos();
        for (ClockMap missing = notShown(map); !missing.isEmpty(); missing = notShown(missing)) {
            if (givenUp.among(missing.heads()).containsAll(missing.heads())) {
                return false;
            }
            long leftNanos = deadlineNanos - System.nanoTime();
            if (leftNanos <= 0 || replica.isStopping()) {
                throw Problem.unavailable(
                        "This replica is behind that checkpoint. Wait longer, or ask another replica."
                                + " If the writes that it lacks are lost for good, retire their writer, or sync with no checkpoint.");
            }
            Duration wait = Duration.ofNanos(Math.min(leftNanos, RECHECK.toNanos()));
            replica.awaitReadable(missing.heads().getFirst(), wait, call.request()::clientHasGone);
            call.request().requireClient();
            call.authorisation().require();
        }
        return true;
    }

    private ClockMap notShown(ClockMap map) {
        var shown = new CausalContext(lineage, replica.storage().store().applied());
        return map.where(head -> !shown.covers(head));
    }

    /**
     * Any writer may have been reverted, which the fingerprints show. So may this replica, if the checkpoint names a write of
     * its own that has no fingerprint, and that no peer has confirmed.
     */
    private boolean mayBeForked(SyncCheckpoint checkpoint, RangeSet ranges, Call call) throws IOException {
        ClockMap own = checkpoint.map().writtenBy(name, lineage);
        // This process still holds whatever it had of other writers, unless it was itself reverted.
        ClockMap compared = checkpoint.issuer() == headWrites.issuer() ? own : checkpoint.map();
        short[] here = headWrites.of(compared).fingerprints(ranges);
        List<Tag> unproved = new ArrayList<>(own.heads());
        for (int i = 0, at = 0; i < here.length; i++) {
            while (checkpoint.map().clock(at) != compared.clock(i)) {
                at++;
            }
            short there = checkpoint.fingerprints()[at];
            if (here[i] != HeadWrites.Hashes.UNKNOWN && there != HeadWrites.Hashes.UNKNOWN) {
                if (here[i] != there) {
                    return true;
                }
                unproved.remove(new Tag(compared.clock(i), compared.tick(i)));
            }
        }
        CausalContext settled = headWrites.outOfReach();
        settled.add(replica.confirmed());
        for (Tag write : unproved) {
            if (!settled.covers(write) && !replica.awaitOnPeer(write, CONFIRMING, call.request())) {
                return true;
            }
        }
        return false;
    }
}
