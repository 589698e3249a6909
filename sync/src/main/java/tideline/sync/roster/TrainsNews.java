package tideline.sync.roster;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import tideline.sync.model.Role;
import tideline.sync.wire.DialledAddress;
import tideline.sync.wire.Listing;
import tideline.sync.wire.Member;

/**
 * What a replica believes of the roster from one train, which may have been stolen. The train speaks for itself. Of any other
 * member it can carry what that member or a depot has signed. Without a signature it shows at most that the member exists,
 * which can lengthen a roll call and cannot shorten one.
 */
public final class TrainsNews {
    /** More than a yard has trains. The rest add themselves when they reach a depot. */
    private static final int MOST_NEW_NAMES = 256;

    /** Far beyond any wall clock. An entry with the highest sequence could never be retired. */
    private static final long HIGHEST_SEQUENCE = Member.MOST / 2;

    private final Roster roster;
    private final String self;
    private final String train;
    private int newNames;

    public TrainsNews(Roster roster, String self, String train) {
        this.roster = roster;
        this.self = self;
        this.train = train;
    }

    /** @param isOnlySource whether no depot can tell this replica of the other depots and of retirements */
    public Optional<Listing> credible(Listing news, boolean isOnlySource) {
        String name = news.name();
        Listing known = roster.listingOf(name);
        boolean takesAll = isOnlySource || name.equals(self);
        if (!takesAll
                && !name.equals(train)
                && (known.current().stream().anyMatch(Member::isDepot)
                        || (!roster.knows(name) && ++newNames > MOST_NEW_NAMES))) {
            return Optional.empty();
        }
        // Only what would change the roster is worth verifying.
        List<Member> merged = known.merge(news).disks();
        List<Member> disks = news.disks().stream()
                .filter(disk -> merged.contains(disk) && (takesAll || !disk.isDepot()))
                .filter(disk -> disk.sequence() <= HIGHEST_SEQUENCE || disk.sequence() <= known.sequence() + 1)
                .flatMap(disk -> name.equals(train)
                                || known.disks().contains(disk)
                                || roster.signatures().isGenuine(name, disk)
                        ? Stream.of(disk)
                        : Stream.of(standInFor(disk, known)).filter(_ -> !news.isRetired(disk)))
                .toList();
        boolean retires = takesAll
                && news.retiredAt() > known.retiredAt()
                && roster.signatures().hasGenuineRetirement(news);
        return disks.isEmpty() && !retires ? Optional.empty() : Optional.of((retires ? news : known).with(disks));
    }

    /**
     * An honest train has such entries too: those of the previous release, and those from before a change of authority. Where two
     * trains disagree, the member is asked if either would have it asked.
     */
    private static Member standInFor(Member unproven, Listing known) {
        List<Member> claims = Stream.concat(
                        Stream.of(unproven), known.disks().stream().filter(Member::isStandIn))
                .toList();
        boolean usesDepots =
                claims.stream().anyMatch(each -> !each.addresses().stream().allMatch(DialledAddress::isNeighbour));
        boolean agree = claims.stream().allMatch(each -> each.certificate().equals(unproven.certificate()));
        Role role = claims.stream().anyMatch(Member::isDepot) ? Role.DEPOT : Role.TRAIN;
        return Member.standIn(role, 0, 0, agree ? unproven.certificate() : "", usesDepots);
    }
}
