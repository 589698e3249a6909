package tideline.server.api.call;

import java.io.IOException;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tideline.clock.CausalContext;
import tideline.clock.Clock;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.sync.model.FleetView;
import tideline.sync.model.ReplicaState;

/**
 * Tells writes that will never arrive from writes that are late. A writer holds its own writes unless it has lost them, so
 * they are given up once the writer is retired, or is current and has nothing more to send. A wrong yes costs a client a
 * reset to an earlier state, or a removal that misses its value. A wrong no costs it a wait. Thread-safe.
 */
public final class GivenUpWrites {
    /** Longer than it takes the fleet's view to show that a train has left, or for what it had sent to arrive. */
    private static final long NEWS_NANOS = TimeUnit.SECONDS.toNanos(20);

    private static final int MOST_REMEMBERED = 4_096;

    /** @param finished on a depot, those that are current and have nothing to send */
    private record Members(Set<String> retired, Set<String> finished, long atNanos) {}

    private final BlockingReplica replica;
    private final Lineage lineage;
    private final String name;
    private final SequencedMap<Tag, Long> overdueSinceNanos = new LinkedHashMap<>();
    private @Nullable Members members;

    public GivenUpWrites(BlockingReplica replica, String name) {
        this.replica = replica;
        this.lineage = replica.storage().lineage();
        this.name = name;
    }

    /** @param missing writes that this replica does not show */
    public Set<Tag> among(List<Tag> missing) throws IOException {
        Set<Tag> givenUp = new HashSet<>();
        if (missing.isEmpty() || replica.state() != ReplicaState.CURRENT) {
            return givenUp;
        }
        var logged = new CausalContext(lineage, replica.storage().log().extent().newest());
        Members members = members();
        for (Tag write : missing) {
            if (!logged.covers(write) && isGivenUp(write, members)) {
                givenUp.add(write);
            }
        }
        return givenUp;
    }

    private boolean isGivenUp(Tag write, Members members) {
        if (isBy(write, Set.of(name)) || isBy(write, members.retired())) {
            return true;
        }
        if (!isBy(write, members.finished())) {
            forget(write);
            return false;
        }
        return isLongOverdue(write);
    }

    /** The fleet's view is made on the loop, so a crowd of waiting clients shares one a second. */
    private synchronized Members members() throws IOException {
        if (members == null || System.nanoTime() - members.atNanos() > TimeUnit.SECONDS.toNanos(1)) {
            Set<String> finished = replica.fleetView().stream()
                    .flatMap(fleet -> fleet.replicas().stream())
                    .filter(each -> each.linked() && each.state() == ReplicaState.CURRENT && each.unsentWrites() == 0)
                    .map(FleetView.Member::name)
                    .collect(Collectors.toSet());
            members = new Members(Set.copyOf(replica.retiredMembers()), finished, System.nanoTime());
        }
        return members;
    }

    /** The write that opened a clock, and named its writer, may be among those that are lost. */
    private boolean isBy(Tag write, Set<String> writers) {
        return lineage.writerOf(write.clock()) instanceof String writer
                ? writers.contains(writer)
                : writers.stream().anyMatch(writer -> Clock.isBound(write.clock(), writer));
    }

    private synchronized void forget(Tag write) {
        overdueSinceNanos.remove(write);
    }

    private synchronized boolean isLongOverdue(Tag write) {
        if (overdueSinceNanos.size() > MOST_REMEMBERED) {
            overdueSinceNanos.pollFirstEntry();
        }
        return System.nanoTime() - overdueSinceNanos.computeIfAbsent(write, _ -> System.nanoTime()) > NEWS_NANOS;
    }
}
