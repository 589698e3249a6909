package tideline.sync.state;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import tideline.sync.host.Environment;
import tideline.sync.model.Wait;
import tideline.sync.roster.Roster;
import tideline.sync.state.Surroundings.LinkedPeer;

/**
 * The depots that this replica is linked to, which it saves as each link begins and ends. A disk that stops taking writes
 * cannot save the targets that come after that, but it still shows whom to ask again. So a replica that finds such a record at
 * its start is not {@code current} until those depots are in reach or retired.
 *
 * <p>The record is a list of groups, and any one depot of a group will do. A train has a group for each depot. A depot has one
 * for all, since each of its peers either hears the holder of a target or is told of it. So a dead depot holds up no other.
 */
public final class LinkRecord {
    private final Environment env;
    private final Roster roster;
    private final DepotBoots boots;

    /** The groups that earlier boots have left, without the depots that are retired. */
    private List<List<String>> awaited;

    private List<String> linked = List.of();
    private List<List<String>> groups;
    private long revision;

    LinkRecord(Environment env, Roster roster, DepotBoots boots, List<List<String>> saved) {
        this.env = env;
        this.roster = roster;
        this.boots = boots;
        awaited = saved;
        groups = saved;
    }

    /** As they must be saved. */
    public List<List<String>> groups() {
        return groups;
    }

    /** The depots that earlier boots were linked to, and that have yet to be found. */
    public List<String> awaitedDepots() {
        return awaited.stream().flatMap(List::stream).distinct().toList();
    }

    /** Grows with each change, which must then be saved at once. */
    long revision() {
        return revision;
    }

    void review(List<String> names, List<? extends LinkedPeer> depots) {
        if (awaited.isEmpty() && names.equals(linked)) {
            return;
        }
        linked = names;
        awaited = awaited.stream()
                .map(group -> group.stream()
                        .filter(name -> !roster.isNoLongerDepot(name))
                        .toList())
                .filter(group -> !group.isEmpty() && group.stream().noneMatch(name -> isInReach(name, depots)))
                .toList();
        regroup();
    }

    /** For an operator who has accepted the loss of whatever those depots hold. */
    void giveUp() {
        awaited = List.of();
        regroup();
    }

    /** A replica that has no link to a depot is offline in any case, and that says more. */
    void list(List<Pending> waits) {
        if (!linked.isEmpty()) {
            awaitedDepots()
                    .forEach(name -> waits.add(Pending.behind(Pending.ALREADY, () -> Wait.forEarlierLink(name))));
        }
    }

    private boolean isInReach(String name, List<? extends LinkedPeer> depots) {
        return env.isDepot()
                ? boots.isInReach(name)
                : depots.stream()
                        .anyMatch(depot -> depot.state().isBriefed()
                                && (depot.name().equals(name) || depot.state().reaches(name)));
    }

    private void regroup() {
        List<String> names = linked.stream().distinct().sorted().toList();
        List<List<String>> present = new ArrayList<>();
        if (!env.isDepot()) {
            names.forEach(name -> present.add(List.of(name)));
        } else if (!names.isEmpty()) {
            present.add(names);
        }
        List<List<String>> now =
                Stream.concat(awaited.stream(), present.stream()).distinct().toList();
        if (!now.equals(groups)) {
            groups = now;
            revision++;
            env.changed();
        }
    }
}
