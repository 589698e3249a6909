package tideline.sync.state;

import tideline.sync.custody.Confirmations;
import tideline.sync.roster.Roster;
import tideline.sync.wire.Listing;

/** Takes back what a member has confirmed to a depot, once that member is retired. */
final class Retirements {
    private final Roster roster;
    private final Confirmations confirmations;
    private final Roster.Source nobody = new Roster.Source();
    private long revisionSeen;

    Retirements(Roster roster, Confirmations confirmations) {
        this.roster = roster;
        this.confirmations = confirmations;
        revisionSeen = roster.revision();
        // The retirement may have been saved without its effect.
        if (roster.isRetired(confirmations.confirmer())) {
            confirmations.forgetRetired(confirmations.confirmer());
        }
    }

    void review() {
        if (revisionSeen != roster.revision()) {
            roster.changedAfter(revisionSeen, nobody).stream()
                    .filter(Listing::isRetired)
                    .forEach(listing -> confirmations.forgetRetired(listing.name()));
            revisionSeen = roster.revision();
        }
    }
}
