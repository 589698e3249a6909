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
import tideline.server.http.Problem;

/** Decides whether a client's copy is an earlier state of this replica's records, and waits if it is a later one. Thread-safe. */
final class CheckpointCheck {
    private static final Duration RECHECK = Duration.ofSeconds(1);

    /** A peer's word that it has a write may be on its way still, when a client comes from that peer. */
    private static final Duration CONFIRMING = Duration.ofSeconds(2);

    private final BlockingReplica replica;
    private final Lineage lineage;
    private final String name;
    private final LastWrites lastWrites;
    private final GivenUpWrites givenUp;

    CheckpointCheck(BlockingReplica replica, String name, LastWrites lastWrites) {
        this.replica = replica;
        this.lineage = replica.storage().lineage();
        this.name = name;
        this.lastWrites = lastWrites;
        this.givenUp = new GivenUpWrites(replica, name);
    }

    /**
     * False if the client must start again.
     *
     * @throws Problem if the replica is still behind the checkpoint at the call's timeout
     */
    boolean canResume(SyncCheckpoint checkpoint, RangeSet ranges, Call call) throws IOException {
        return checkpoint.scope() == SyncCheckpoint.scopeOf(ranges)
                && awaitShown(checkpoint.map(), call)
                && !mayBeForked(checkpoint, ranges, call);
    }

    private boolean awaitShown(ClockMap map, Call call) throws IOException {
        long deadlineNanos = System.nanoTime() + call.timeout().toNanos();
        for (ClockMap missing = notShown(map); !missing.isEmpty(); missing = notShown(missing)) {
            if (givenUp.includeAll(missing)) {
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
     * The issuer of the checkpoint may have been reverted, which its fingerprints show. So may this replica, if another has
     * shown a tag under which this one has a write that no peer has confirmed.
     */
    private boolean mayBeForked(SyncCheckpoint checkpoint, RangeSet ranges, Call call) throws IOException {
        List<Tag> unproved =
                new ArrayList<>(checkpoint.map().writtenBy(name, lineage).heads());
        for (SyncCheckpoint.Fingerprint theirs : checkpoint.fingerprints()) {
            if (lastWrites
                    .find(theirs.tag())
                    .filter(own -> !own.fingerprint(ranges).equals(theirs))
                    .isPresent()) {
                return true;
            }
            unproved.remove(theirs.tag());
        }
        if (checkpoint.isFromScopedReplica()) {
            // It confirms none of the writes that it shows.
            return false;
        }
        var settled =
                new CausalContext(lineage, replica.storage().log().extent().oldest());
        settled.add(replica.confirmed());
        for (Tag own : unproved) {
            if (!settled.covers(own) && !replica.awaitOnPeer(own, CONFIRMING, call.request())) {
                return true;
            }
        }
        return false;
    }
}
