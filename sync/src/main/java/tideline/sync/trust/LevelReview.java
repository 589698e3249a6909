package tideline.sync.trust;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;
import tideline.sync.custody.UnsettledWrites;
import tideline.sync.host.Environment;
import tideline.sync.host.FeatureLevel;
import tideline.sync.link.Session;
import tideline.sync.roster.OwnEntry;
import tideline.sync.roster.Roster;
import tideline.sync.wire.Listing;
import tideline.sync.wire.Member;

/**
 * Works out when a mixed fleet may begin to demand signatures.
 *
 * <p>In a mixed fleet a train takes writes unsigned, from its neighbours and from depots that cannot sign. A train that still
 * carried such writes when the depots began to demand signatures could deliver neither those nor its own later ones. So every
 * train goes first:
 *
 * <ol>
 *   <li>Once every member that could give it writes can sign, it demands signatures.
 *   <li>Once it has handed on all that it held at that moment, it says that it supports the level.
 *   <li>Once every member says so, a depot raises the level.
 * </ol>
 *
 * <p>A writer that the roster lacks counts as a member that cannot sign. An old train that lists no depot is known in no
 * other way.
 */
final class LevelReview {
    /** What a train held when it began to demand signatures, and where its log then ended. */
    private record Held(ClockMap writes, long logEnd) {}

    private final Environment env;
    private final UnsettledWrites unsettled;
    private final List<Session> links;

    /** On a depot that is level, the members that do not yet support the level. Null on any other replica. */
    private @Nullable List<String> awaited;

    /** Null unless this is a train that demands signatures. */
    private @Nullable Held heldUnsigned;

    private boolean hasHandedOn;

    /** @param links a live view, which on a train has all its links */
    LevelReview(Environment env, UnsettledWrites unsettled, List<Session> links) {
        this.env = env;
        this.unsettled = unsettled;
        this.links = links;
    }

    /** @param isCautious whether the replica demands signatures in any case, because it has yet to hear of any level */
    void review(Roster roster, OwnEntry own, boolean isCautious) {
        if (env.signatures() != null && !env.isDepot()) {
            reviewTrain(roster, isCautious || (own.isLevel() && canAllSourcesSign(roster)));
            own.supportFeatureLevel(hasHandedOn ? FeatureLevel.supported(env) : FeatureLevel.MIXED);
        } else {
            own.supportFeatureLevel(FeatureLevel.supported(env));
        }
        if (env.isDepot() && own.isLevel()) {
            List<String> outdated = outdated(roster);
            // The others are only waiting for those.
            awaited = outdated.isEmpty() ? membersWith(roster, disk -> !supportsLevel(disk)) : outdated;
        }
    }

    @Nullable
    List<String> awaited() {
        return awaited;
    }

    boolean demandsSignatures() {
        return heldUnsigned != null;
    }

    private void reviewTrain(Roster roster, boolean demands) {
        if (!demands) {
            heldUnsigned = null;
            hasHandedOn = false;
            return;
        }
        if (heldUnsigned == null) {
            heldUnsigned = new Held(env.newest(), env.log().extent().end());
        }
        hasHandedOn = hasHandedOn || isHandedOn(heldUnsigned, roster);
    }

    /**
     * Writes that came from the previous release have no parcels, and so pass for settled. Only a peer's word shows that they
     * have left. That peer must support the level itself, which a neighbour does only once it has handed them on in turn.
     */
    private boolean isHandedOn(Held held, Roster roster) {
        if (env.settings().hasNeighbours() && !unsettled.areAllSettled(held.writes())) {
            return false;
        }
        boolean areAllOwn = held.writes().writtenBy(env.name(), env.lineage()).equals(held.writes());
        return areAllOwn
                || links.stream()
                        .filter(peer -> roster.disksOf(peer.name()).stream().anyMatch(LevelReview::supportsLevel))
                        .anyMatch(peer -> peer.outbound().isConfirmedThrough(held.logEnd())
                                || peer.heldByPeer().covers(held.writes()));
    }

    private boolean canAllSourcesSign(Roster roster) {
        return env.settings().hasNeighbours()
                ? outdated(roster).isEmpty()
                : membersWith(roster, disk -> disk.isDepot() && !canSign(disk)).isEmpty();
    }

    private List<String> outdated(Roster roster) {
        Stream<String> unlisted = env.lineage().writers().stream().filter(writer -> !roster.knows(writer));
        return Stream.concat(membersWith(roster, disk -> !canSign(disk)).stream(), unlisted)
                .sorted()
                .toList();
    }

    static List<String> membersWith(Roster roster, Predicate<Member> test) {
        return roster.all().stream()
                .filter(listing -> listing.current().stream().anyMatch(test))
                .map(Listing::name)
                .toList();
    }

    private static boolean canSign(Member disk) {
        return disk.isDepot() ? supportsLevel(disk) : !disk.isStandIn();
    }

    private static boolean supportsLevel(Member disk) {
        return disk.featureLevel() >= FeatureLevel.SIGNED;
    }
}
