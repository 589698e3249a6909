package tideline.sync.trust;

import java.util.List;
import tideline.sync.host.FeatureLevel;
import tideline.sync.roster.Roster;

/** Which members keep the fleet from using {@link FeatureLevel#SPARING}. */
final class SparingReview {
    private long revision = -1;
    private List<String> awaited = List.of();
    private boolean hasOlderBuild;

    void review(Roster roster) {
        if (revision != roster.revision()) {
            revision = roster.revision();
            awaited = LevelReview.membersWith(roster, disk -> disk.featureLevel() < FeatureLevel.SPARING);
            hasOlderBuild = awaited.stream()
                    .flatMap(name -> roster.listingOf(name).current().stream())
                    .anyMatch(disk -> disk.isStandIn() || disk.featureLevel() == FeatureLevel.SIGNED);
        }
    }

    /** The members that have yet to say that they support the level. */
    List<String> awaited() {
        return awaited;
    }

    /**
     * Whether one of those certainly runs an older build, which may have joined after the level rose. A new train of this
     * build supports no level until it has heard of one, so that alone says nothing.
     */
    boolean hasOlderBuild() {
        return hasOlderBuild;
    }
}
