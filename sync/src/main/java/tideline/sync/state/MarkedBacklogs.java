package tideline.sync.state;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import tideline.sync.host.Environment;
import tideline.sync.metadata.Marks;
import tideline.sync.roster.PeerDepots;
import tideline.sync.roster.Roster;
import tideline.sync.state.Surroundings.LinkedPeer;
import tideline.sync.wire.Listing;
import tideline.sync.wire.Member;
import tideline.sync.wire.Message.Heartbeat;

/**
 * The backlogs of which the last run could save only {@link Marks}. Nobody knows their writes, so each lasts until its
 * holder is in reach again, and can give an ordinary target, or is retired.
 */
public final class MarkedBacklogs {
    /** Stands for a holder that the roster has yet to list. */
    private static final String UNKNOWN = "unknown-depot";

    /** By then, no link that had died before this run began is still reported as up. */
    private static final long STALE_REPORTS_MILLIS = 2 * Heartbeat.SILENCE_MILLIS;

    private final Environment env;
    private final Roster roster;
    private final PeerDepots depots;
    private final long startMillis;
    private final long startWallMillis;
    private final Set<String> ended = new HashSet<>();
    private Marks marks;
    private List<String> holders = List.of();

    MarkedBacklogs(Environment env, Roster roster, PeerDepots depots, Marks marks) {
        this.env = env;
        this.roster = roster;
        this.depots = depots;
        this.marks = marks;
        startMillis = env.nowMillis();
        startWallMillis = env.loop().wallMillis();
    }

    boolean isEmpty() {
        return marks.equals(Marks.NONE);
    }

    Marks marks() {
        return marks;
    }

    public List<String> holders() {
        return holders;
    }

    public void end(String holder) {
        ended.add(holder);
    }

    void review(Surroundings around) {
        if (isEmpty()) {
            return;
        }
        List<String> named = roster.all().stream()
                .filter(each -> each.disks().stream().anyMatch(Member::isDepot))
                .map(Listing::name)
                .filter(name -> !name.equals(env.name()) && marks.mayName(name))
                .toList();
        List<String> awaited = new ArrayList<>(named);
        if (marks.nameMoreThan(named)) {
            awaited.add(UNKNOWN);
        }
        awaited.stream().filter(name -> isOver(name, around)).forEach(ended::add);
        awaited.removeAll(ended);
        holders = List.copyOf(awaited);
        marks = holders.isEmpty() ? Marks.NONE : marks;
    }

    void giveUp() {
        marks = Marks.NONE;
        holders = List.of();
    }

    private boolean isOver(String holder, Surroundings around) {
        return roster.listingOf(holder).retiredAt() > startWallMillis
                || around.depots().stream()
                        .anyMatch(depot -> depot.heard().hasDeliveredAny() && leadsTo(holder, depot));
    }

    private boolean leadsTo(String holder, LinkedPeer depot) {
        return depot.name().equals(holder)
                || (depot.heardMillis() - startMillis >= STALE_REPORTS_MILLIS
                        && depot.state().isBriefed()
                        && (env.isDepot() ? depots.inReach().contains(holder) : hasPassedOn(holder, depot)));
    }

    /** A train is sent its depot's targets only after a while, so it must have caught up before it forgets. */
    private boolean hasPassedOn(String holder, LinkedPeer depot) {
        return depot.state().reaches(holder)
                && !depot.heard().hasLags()
                && depot.heard().dueMillis(depot.heardMillis()) > env.nowMillis();
    }
}
