package tideline.sync.model;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The whole fleet, as one depot knows it.
 *
 * @param depot the one that answers
 * @param unreportedDepots those that it gets no news from, because they are down, cut off from it, or too old
 * @param replicas in order of name
 */
public record FleetView(String depot, List<String> unreportedDepots, List<Member> replicas) {
    /**
     * If it is not linked, the other fields are as last heard.
     *
     * @param version of its release, or null if it has not said
     * @param linkVersion of the protocol, on its present or last link
     * @param uncertain whether it is a train that was linked until its depot became unreported, and so may still be
     * @param depot where a train is or was linked. For a depot, its own name.
     * @param follows the neighbour that a train gets its writes from
     * @param missingWrites what it has yet to be sent. Null if a neighbour sends them, since no depot can count those.
     * @param secondsUntilSnapshot roughly, until the log no longer covers its gap; 0 if already so, and null if linked
     */
    public record Member(
            String name,
            Role role,
            @Nullable String version,
            int linkVersion,
            boolean linked,
            boolean uncertain,
            String depot,
            @Nullable String follows,
            ReplicaState state,
            long lastSeenSeconds,
            long unsentWrites,
            @Nullable Long missingWrites,
            @Nullable Long secondsUntilSnapshot) {}

    /** What came of asking that a replica be taken off the list. */
    public enum Retirement {
        RETIRED,
        NOT_LISTED,
        STILL_LINKED
    }

    public List<ReplicaStatus.Absent> absent() {
        return replicas.stream()
                .filter(member -> !member.linked())
                .map(member -> new ReplicaStatus.Absent(
                        member.name(),
                        member.role(),
                        member.linkVersion(),
                        member.lastSeenSeconds(),
                        Objects.requireNonNull(member.secondsUntilSnapshot())))
                .toList();
    }
}
