package tideline.server.api.call;

import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tideline.clock.CausalContext;
import tideline.clock.Clock;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.sync.model.FleetView;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.ReplicaStatus;
import tideline.sync.model.Role;

/**
 * Tells writes that will never arrive from writes that are late. A writer holds its own writes unless it has lost them, so
 * they are given up once the writer is retired, or stays current and has once had nothing more to send. A wrong yes costs a client a
 * reset to an earlier state, or a removal that misses its value. A wrong no costs it a wait. Thread-safe.
 */
public final class GivenUpWrites {
    private static final int MOST_REMEMBERED = 4_096;

    /**
     * @param present those that are known to be linked and current
     * @param finished those of them that have nothing to send
     */
    private record Members(Set<String> retired, Set<String> present, Set<String> finished, long atNanos) {}

    private final BlockingReplica replica;
    private final Lineage lineage;
    private final String name;
    private final SequencedMap<Tag, OverdueWrite> overdue = new LinkedHashMap<>();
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
        if (!isBy(write, members.present())) {
            forget(write);
            return false;
        }
        return isLongOverdue(write, isBy(write, members.finished()));
    }

    /** The fleet's view is made on the loop, so a crowd of waiting clients shares one a second. */
    private synchronized Members members() throws IOException {
        if (members == null || System.nanoTime() - members.atNanos() > TimeUnit.SECONDS.toNanos(1)) {
            Map<String, Long> unsent = unsentOfPresentMembers();
            Set<String> finished = new HashSet<>(unsent.keySet());
            finished.removeIf(member -> unsent.getOrDefault(member, 0L) > 0);
            members = new Members(Set.copyOf(replica.retiredMembers()), unsent.keySet(), finished, System.nanoTime());
        }
        return members;
    }

    /** A train has no view of the fleet. But while it is current, its depot has nothing more for it. */
    private Map<String, Long> unsentOfPresentMembers() throws IOException {
        Map<String, Long> unsent = new HashMap<>();
        if (replica.fleetView().orElse(null) instanceof FleetView fleet) {
            fleet.replicas().stream()
                    .filter(each -> each.linked() && each.state() == ReplicaState.CURRENT)
                    .forEach(each -> unsent.put(each.name(), each.unsentWrites()));
        } else {
            ReplicaStatus status = replica.status();
            status.links().stream()
                    .filter(link -> link.role() == Role.DEPOT && link.peer().equals(status.source()))
                    .forEach(link -> unsent.put(link.peer(), 0L));
        }
        return unsent;
    }

    /** The write that opened a clock, and named its writer, may be among those that are lost. */
    private boolean isBy(Tag write, Set<String> writers) {
        return lineage.writerOf(write.clock()) instanceof String writer
                ? writers.contains(writer)
                : writers.stream().anyMatch(writer -> Clock.isBound(write.clock(), writer));
    }

    private synchronized void forget(Tag write) {
        overdue.remove(write);
    }

    private synchronized boolean isLongOverdue(Tag write, boolean hasWriterFinished) {
        if (overdue.size() > MOST_REMEMBERED) {
            overdue.pollFirstEntry();
        }
        long nowNanos = System.nanoTime();
        return overdue.computeIfAbsent(write, _ -> new OverdueWrite(nowNanos)).isLost(hasWriterFinished, nowNanos);
    }
}
