package tideline.sync.trust;

import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;
import tideline.sync.custody.UnsettledWrites;
import tideline.sync.host.Environment;
import tideline.sync.host.FeatureLevel;
import tideline.sync.roster.OwnEntry;
import tideline.sync.roster.Roster;
import tideline.sync.wire.Listing;
import tideline.sync.wire.Member;

/**
 * Works out when a mixed fleet may begin to demand signatures.
 *
 * <p>In a mixed fleet neighbours take each other's writes unsigned. A train that still carried such writes when the depots
 * began to demand signatures could deliver neither those nor its own later ones. So it goes first:
 *
 * <ol>
 *   <li>Once its roster shows that every member is upgraded, it demands signatures of its neighbours.
 *   <li>Once all that it held at that moment is settled, it says that it supports the level.
 *   <li>Once every member says so, a depot raises the level.
 * </ol>
 */
final class LevelReview {
    private final Environment env;
    private final UnsettledWrites unsettled;

    /** On a depot that is level, the members that do not yet support the level. Null on any other replica. */
    private @Nullable List<String> awaited;

    /** What a train held when it began to demand signatures. Null until then. */
    private @Nullable ClockMap heldUnsigned;

    LevelReview(Environment env, UnsettledWrites unsettled) {
        this.env = env;
        this.unsettled = unsettled;
    }

    /** @param isCautious whether the replica demands signatures in any case, because it has yet to hear of any level */
    void review(Roster roster, OwnEntry own, boolean isCautious) {
        if (env.signatures() != null && env.settings().hasNeighbours()) {
            boolean demands = isCautious
                    || (own.isLevel()
                            && membersWith(roster, disk -> !canSign(disk)).isEmpty());
            heldUnsigned = !demands ? null : heldUnsigned != null ? heldUnsigned : env.newest();
            boolean isReady = heldUnsigned != null && unsettled.areAllSettled(heldUnsigned);
            own.supportFeatureLevel(isReady ? FeatureLevel.supported(env) : FeatureLevel.MIXED);
        } else {
            own.supportFeatureLevel(FeatureLevel.supported(env));
        }
        if (env.isDepot() && own.isLevel()) {
            List<String> outdated = membersWith(roster, disk -> !canSign(disk));
            // The others are only waiting for those.
            awaited = outdated.isEmpty()
                    ? membersWith(roster, disk -> disk.featureLevel() < FeatureLevel.SIGNED)
                    : outdated;
        }
    }

    @Nullable
    List<String> awaited() {
        return awaited;
    }

    boolean demandsSignatures() {
        return heldUnsigned != null;
    }

    private static List<String> membersWith(Roster roster, Predicate<Member> test) {
        return roster.members().stream()
                .map(Listing::name)
                .filter(name -> roster.disksOf(name).stream().anyMatch(test))
                .toList();
    }

    private static boolean canSign(Member disk) {
        return disk.isDepot() ? disk.featureLevel() >= FeatureLevel.SIGNED : !disk.isStandIn();
    }
}
