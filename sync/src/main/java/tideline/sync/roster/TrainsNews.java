package tideline.sync.roster;

import static java.util.stream.Collectors.toSet;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import tideline.sync.wire.Answer;
import tideline.sync.wire.Listing;
import tideline.sync.wire.Member;

/**
 * What a replica believes of the roster from one train, which may have been stolen. A train carries its neighbours'
 * entries and answers, but it retires nobody and does not speak for depots. Where certificates prove names, a depot also
 * does not let it speak for a train that lists a depot, since that train can speak for itself.
 */
public final class TrainsNews {
    /** More than a yard has trains. The rest add themselves when they reach a depot. */
    private static final int MOST_NEW_NAMES = 256;

    /** Far beyond any wall clock. An entry with the highest sequence or generation could never be retired or outbid. */
    static final long HIGHEST_COUNT = Member.MOST / 2;

    private final Roster roster;
    private final String train;
    private final boolean wantsFirstHand;
    private int newNames;

    /** @param wantsFirstHand whether this is a depot, and certificates prove names */
    public TrainsNews(Roster roster, String train, boolean wantsFirstHand) {
        this.wantsFirstHand = wantsFirstHand;
        this.roster = roster;
        this.train = train;
    }

    public Optional<Listing> credible(Listing news) {
        Listing known = roster.listingOf(news.name());
        List<Member> disks = news.disks().stream()
                .filter(disk -> !disk.isDepot()
                        && (disk.sequence() <= HIGHEST_COUNT || disk.sequence() <= known.sequence() + 1))
                .toList();
        boolean isOfAnother = !news.name().equals(train);
        if (disks.isEmpty()
                || (isOfAnother && (known.current().stream().anyMatch(Member::isDepot) || speaksForItself(known)))
                || (isOfAnother && !roster.knows(news.name()) && ++newNames > MOST_NEW_NAMES)) {
            return Optional.empty();
        }
        return Optional.of(new Listing(news.name(), disks, known.retiredAt()));
    }

    public List<Answer> credible(List<Answer> answers) {
        Stream<Member> depots = roster.depotNames().stream().flatMap(name -> roster.disksOf(name).stream());
        Stream<Member> trains = roster.all().stream()
                .filter(listing -> speaksForItself(listing) && !listing.name().equals(train))
                .flatMap(listing -> listing.disks().stream());
        Set<Long> others = Stream.concat(depots, trains).map(Member::disk).collect(toSet());
        return answers.stream().filter(answer -> !others.contains(answer.by())).toList();
    }

    private boolean speaksForItself(Listing member) {
        return wantsFirstHand && member.disks().stream().anyMatch(disk -> disk.mayMeetAny() && !member.isRetired(disk));
    }
}
