package tideline.sync.extension;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import tideline.clock.ClockMap;
import tideline.sync.host.Lane;
import tideline.sync.model.ReplicaState;

/** What an {@link Extension} may ask of its replica. On the loop. */
public interface ReplicaFacts {
    /** A process of a depot that is in reach, and that of the linked depot with which the way to it starts. */
    record Route(String depot, long instance, long firstHop) {}

    ReplicaState state();

    /** The writes that clients can read. */
    ClockMap readable();

    /** The last writes that the log or the outbox has, including those that are parked. */
    ClockMap held();

    /** Those of the outbox that this replica made. */
    ClockMap ownWrites();

    boolean areSettled(ClockMap writes);

    boolean isOnlyDepot();

    /** The names of the members that are not retired, sorted. */
    List<String> members();

    /** Those of them that are depots. */
    List<String> depots();

    /** Grows whenever a depot's entry in the roster changes, as it does at each start. */
    long depotsRevision();

    /** Whether the roster has this name, retired or not. */
    boolean isListed(String name);

    /** They include the way to this depot itself. Empty on a train. */
    List<Route> routesToDepots();

    /** On all links, since the start. */
    long sentBytes();

    /** Runs work that may find the disk full or damaged. That is reported, and {@code then} is given nothing. */
    <T> void offloadRetryable(Lane lane, String name, Supplier<T> work, Consumer<Optional<T>> then);
}
